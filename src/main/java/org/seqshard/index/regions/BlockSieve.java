package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  private final @Nullable Set<String> names;
  private final int longestNameBytes;

  BlockSieve(Filter filter) {
    this.extent = Extent.of(filter);
    this.limitsPlaces = !extent.equals(EVERYWHERE);
    this.chroms = Conjuncts.allowed(filter, Field.CHROM).map(Set::copyOf).orElse(null);
    this.names = Conjuncts.allowed(filter, Field.NAME).map(Set::copyOf).orElse(null);
    this.longestNameBytes =
        names == null ? 0 : names.stream().mapToInt(n -> n.getBytes(UTF_8).length).max().orElse(0);
  }

  private boolean liesOutside(Block block) {
    Extent limits = extent.forLengthsUpTo(block.length.most());
    PackedColumn binStart = block.bins().start;
    return limits.maxStart() < binStart.least() + block.startInBin.least()
        || limits.minStart() > binStart.most() + block.startInBin.most();
  }

  boolean rejects(Block block) {
    return (limitsPlaces && liesOutside(block))
        || (chroms != null && !block.bins().chroms.hasAny(chroms, Integer.MAX_VALUE))
        || (names != null && !block.pool.hasAny(names, longestNameBytes));
  }
}
