package org.seqshard.index.suffix;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.store.StoredFile;

/** The runs of one suffix range, open for seeks. Cheap to open, and thread-safe. */
public final class SuffixRange {
  /** Itself as it was gathered, its sorted copy, and its probe. */
  private static final int BYTES_A_LOOKUP = 32;

  private final List<StoredFile> files;
  private final List<RunLayout> layouts;

  private SuffixRange(List<StoredFile> files) {
    this.files = files;
    this.layouts = files.stream().map(RunLayout::read).toList();
  }

  public static SuffixRange open(List<StoredFile> files) {
    return new SuffixRange(files);
  }

  /**
   * Gives the {@link Candidate}s of these {@link Lookup}s, in no useful order. The sink may throw
   * to end the seek.
   *
   * @param probes the probe of each pattern number
   */
  public void seek(
      long[] lookups, IntFunction<Probe> probes, Cancellation cancellation, LongConsumer sink) {
    seek(lookups, probes, null, cancellation, sink);
  }

  /** The same, but near misses go to their own sink, if there is one. */
  void seek(
      long[] lookups,
      IntFunction<Probe> probes,
      @Nullable NearMisses doubted,
      Cancellation cancellation,
      LongConsumer sink) {
    WorkMemory.take((long) BYTES_A_LOOKUP * lookups.length);
    // In key order, look-ups that share pages follow one another.
    long[] sorted = lookups.clone();
    Arrays.sort(sorted);
    var probeOfLookup = new Probe[sorted.length];
    Arrays.setAll(probeOfLookup, i -> probes.apply(Lookup.pattern(sorted[i])));
    for (int i = 0; i < files.size(); i++) {
      var run = new Run(files.get(i), layouts.get(i));
      WorkMemory.passing(
          () ->
              new RunSeek(run, sorted.length, doubted, cancellation, sink)
                  .seek(sorted, probeOfLookup));
    }
  }
}
