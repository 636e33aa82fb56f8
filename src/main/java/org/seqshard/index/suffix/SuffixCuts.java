package org.seqshard.index.suffix;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Bound;

/** Chooses where to cut the suffix array into ranges of equal size. */
public final class SuffixCuts {
  /** The array runs from this cut up to {@link #END}. */
  public static final Bound START = Bound.getDefaultInstance();

  public static final Bound END = Bound.newBuilder().setKey(1L << Entry.KEY_BITS).build();

  static final Comparator<Bound> ORDER =
      Comparator.comparingLong(Bound::getKey).thenComparingLong(Bound::getTie);

  private static final int MEDIAN_SAMPLES = 1024;
  private static final int SAMPLES_A_RANGE = 64;

  private SuffixCuts() {}

  /** Every {@code step}-th entry of a run. Samples taken with one step can be pooled. */
  public static List<Bound> sample(StoredFile file, long step) {
    var run = new Run(file);
    var rows = new RunRows(run);
    List<Bound> samples = new ArrayList<>();
    // Runs have much the same spread of keys, so from one start their samples would fall in clumps.
    long first = Math.floorMod(file.ref().getName().hashCode(), step);
    for (long row = first; row < run.entries(); row += step) {
      samples.add(rows.bound((int) row));
    }
    return samples;
  }

  /** Enough samples of one of the runs of a new section, to cut it into ranges of this size. */
  public static List<Bound> sampleForRanges(StoredFile file, long rangeBytes) {
    long entries = Math.min(SuffixRuns.entries(file), SuffixRuns.entriesIn(rangeBytes));
    return sample(file, Math.max(1, entries / SAMPLES_A_RANGE));
  }

  /**
   * Up to {@code parts - 1} ascending cuts that divide the samples evenly, each above the lowest
   * sample, so that no part is empty.
   */
  public static List<Bound> cuts(List<Bound> samples, int parts) {
    List<Bound> sorted = samples.stream().distinct().sorted(ORDER).toList();
    return IntStream.range(1, parts)
        .map(part -> (int) ((long) part * sorted.size() / parts))
        .filter(index -> index > 0)
        .distinct()
        .mapToObj(sorted::get)
        .toList();
  }

  /** The cut that halves these runs, unless they hold fewer than two entries. */
  public static Optional<Bound> median(List<StoredFile> files) {
    long entries = files.stream().mapToLong(SuffixRuns::entries).sum();
    long step = Math.max(1, entries / MEDIAN_SAMPLES);
    List<Bound> samples = files.stream().flatMap(file -> sample(file, step).stream()).toList();
    return cuts(samples, 2).stream().findFirst();
  }
}
