package org.seqshard.index.regions;

import java.util.Comparator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.FieldBytes;
import org.seqshard.wire.Field;

/** Works out the {@link FarRegions} of each bin of one contig. Bins count in order of position. */
final class FarRegionsBuilder {
  private record Neighbour(long start, long end, byte @Nullable [] name) {
    @Nullable String text() {
      return (String) FieldBytes.decode(Field.NAME, name);
    }

    int nameBytes() {
      return name == null ? 0 : name.length;
    }
  }

  private static final Comparator<Neighbour> TIES =
      Comparator.comparingLong(Neighbour::start)
          .thenComparingLong(Neighbour::end)
          .thenComparing(Neighbour::text, NearestRegion.NAME_ORDER);

  // Both for each bin, by Beyond.slot.
  private final @Nullable Neighbour[] nearest;

  /** The highest start before the halo, or the lowest end after it. */
  private final long[] extremes;

  private final LongConsumer nameBytes;

  /** Tells the consumer of each change in the bytes that all bins' names take together. */
  FarRegionsBuilder(int bins, LongConsumer nameBytes) {
    this.nearest = new Neighbour[bins * FarRegions.NAMES];
    this.extremes = new long[nearest.length];
    this.nameBytes = nameBytes;
  }

  /** Notes a region that is copied into the bins from first to last. */
  void add(StoredRegion region, int first, int last) {
    var neighbour = new Neighbour(region.start(), region.end(), region.name());
    int before = (last + 1) * FarRegions.NAMES + FarRegions.slot(region.strand(), false);
    if (before < nearest.length) {
      offer(before, false, neighbour, region.start());
    }
    if (first > 0) {
      int after = (first - 1) * FarRegions.NAMES + FarRegions.slot(region.strand(), true);
      offer(after, true, neighbour, region.end());
    }
  }

  /** Passes what each bin knows on to the bins further away. Call it after the last add. */
  void spread() {
    for (int strand = 0; strand < FarRegions.STRANDS; strand++) {
      int at = FarRegions.slot(strand, false);
      for (; at + FarRegions.NAMES < nearest.length; at += FarRegions.NAMES) {
        offer(at + FarRegions.NAMES, false, nearest[at], extremes[at]);
      }
      at = nearest.length - FarRegions.NAMES + FarRegions.slot(strand, true);
      for (; at >= FarRegions.NAMES; at -= FarRegions.NAMES) {
        offer(at - FarRegions.NAMES, true, nearest[at], extremes[at]);
      }
    }
  }

  private void offer(int at, boolean after, @Nullable Neighbour offered, long extreme) {
    if (offered == null) {
      return;
    }
    Neighbour held = nearest[at];
    if (held == null || (after ? extreme < extremes[at] : extreme > extremes[at])) {
      extremes[at] = extreme;
    }
    if (held == null || isNearer(offered, held, after)) {
      nearest[at] = offered;
      nameBytes.accept(offered.nameBytes() - (held == null ? 0 : held.nameBytes()));
    }
  }

  private static boolean isNearer(Neighbour a, Neighbour b, boolean after) {
    return (after || a.end == b.end) ? TIES.compare(a, b) < 0 : a.end > b.end;
  }

  /** For a bin whose halo runs from haloStart to haloEnd, both included. */
  FarRegions of(int bin, long haloStart, long haloEnd) {
    long[] numbers = new long[FarRegions.NUMBERS];
    byte[] @Nullable [] names = new byte[FarRegions.NAMES][];
    for (int strand = 0; strand < FarRegions.STRANDS; strand++) {
      int to = strand * FarRegions.PER_STRAND;
      int slot = FarRegions.slot(strand, false);
      Neighbour before = nearest[bin * FarRegions.NAMES + slot];
      if (before != null) {
        long lastStart = extremes[bin * FarRegions.NAMES + slot];
        numbers[to + FarRegions.GAP_BEFORE] = haloStart - before.end;
        numbers[to + FarRegions.LAST_START_TO_LAST_END] = before.end - lastStart;
        numbers[to + FarRegions.NEAREST_START_TO_LAST_START] = lastStart - before.start;
        names[slot] = before.name;
      }
      slot = FarRegions.slot(strand, true);
      Neighbour after = nearest[bin * FarRegions.NAMES + slot];
      if (after != null) {
        long firstEnd = extremes[bin * FarRegions.NAMES + slot];
        numbers[to + FarRegions.GAP_AFTER] = after.start - haloEnd;
        numbers[to + FarRegions.FIRST_START_TO_FIRST_END] = firstEnd - after.start;
        numbers[to + FarRegions.FIRST_END_TO_NEAREST_END] = after.end - firstEnd;
        names[slot] = after.name;
      }
    }
    return new FarRegions(numbers, names);
  }
}
