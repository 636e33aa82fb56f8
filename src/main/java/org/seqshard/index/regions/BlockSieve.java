package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.index.filter.Extent;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** Tells, without reading its regions, that none of a block's can pass a filter. */
final class BlockSieve {
  private static final Extent EVERYWHERE = Extent.of(Filter.getDefaultInstance());

  private final Extent extent;
  private final boolean limitsPlaces;
  private final @Nullable Set<String> chroms;
  private final boolean limitsNames;

  // The parts of the names.
  private final Set<String> stems = new HashSet<>();
  private final LongHashSet numbers = new LongHashSet();
  private int longestNameBytes;

  BlockSieve(Filter filter) {
    this.extent = Extent.of(filter);
    this.limitsPlaces = !extent.equals(EVERYWHERE);
    this.chroms = Conjuncts.allowed(filter, Field.CHROM).map(Set::copyOf).orElse(null);
    Optional<List<String>> names = Conjuncts.allowed(filter, Field.NAME);
    this.limitsNames = names.isPresent();
    for (String name : names.orElse(List.of())) {
      byte[] bytes = name.getBytes(UTF_8);
      var parts = NumberedName.of(bytes);
      stems.add(new String(parts.stem(), UTF_8));
      numbers.add(parts.number());
      longestNameBytes = Math.max(longestNameBytes, bytes.length);
    }
  }

  private boolean liesOutside(RegionBlock block) {
    Extent limits = extent.forLengthsUpTo(block.length.most());
    PackedColumn binStart = block.bins().start;
    return limits.maxStart() < binStart.least() + block.startInBin.least()
        || limits.minStart() > binStart.most() + block.startInBin.most();
  }

  private boolean lacksNames(RegionBlock block) {
    return block.pool.bytes() < NumberedName.END_OFFSET
        && !(block.pool.hasAny(stems, longestNameBytes) && block.hasNameNumber(numbers));
  }

  boolean rejects(RegionBlock block) {
    return (limitsPlaces && liesOutside(block))
        || (chroms != null && !block.bins().chroms.hasAny(chroms, Integer.MAX_VALUE))
        || (limitsNames && lacksNames(block));
  }
}
