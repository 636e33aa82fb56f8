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
  private final Extent extent;
  private final @Nullable Set<String> chroms;
  private final @Nullable Set<String> names;
  private final int longestNameBytes;

  BlockSieve(Filter filter) {
    this.extent = Extent.of(filter);
    this.chroms = Conjuncts.allowed(filter, Field.CHROM).map(Set::copyOf).orElse(null);
    this.names = Conjuncts.allowed(filter, Field.NAME).map(Set::copyOf).orElse(null);
    this.longestNameBytes =
        names == null ? 0 : names.stream().mapToInt(n -> n.getBytes(UTF_8).length).max().orElse(0);
  }

  boolean rejects(Block block) {
    Extent limits = extent.forLengthsUpTo(block.length.ceiling());
    return limits.maxStart() < block.binStart.least() + block.startInBin.least()
        || limits.minStart() > block.binStart.ceiling() + block.startInBin.ceiling()
        || (chroms != null && !block.isOnAny(chroms))
        || (names != null && !block.mentions(names, longestNameBytes));
  }
}
