package org.seqshard.index.suffix;

import java.util.function.LongConsumer;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;

/**
 * Passes on the near misses that an edit may mend. It asks about many at once, so that the cache
 * misses overlap. For one request, on one thread.
 */
final class NearMisses {
  private static final int BATCH = 128;

  private final EditedBases edited;
  private final LongConsumer sink;
  private final long[] candidates = new long[BATCH];
  private final long[] places = new long[BATCH];
  private final Probe[] probes = new Probe[BATCH];
  private int size;

  /** Keeps the compiler from dropping the touches. */
  @SuppressWarnings("unused")
  private long touched;

  NearMisses(EditedBases edited, LongConsumer sink) {
    this.edited = edited;
    this.sink = sink;
  }

  /** Takes the places of its mismatches, each as the low bit of its base. */
  void add(long candidate, Probe probe, long mismatches) {
    candidates[size] = candidate;
    probes[size] = probe;
    places[size] = mismatches;
    if (++size == BATCH) {
      flush();
    }
  }

  void flush() {
    touched = edited.touch(candidates, size);
    for (int i = 0; i < size; i++) {
      long candidate = candidates[i];
      if (edited.mends(
          Candidate.key(candidate), Candidate.offset(candidate), probes[i], places[i])) {
        sink.accept(candidate);
      }
    }
    size = 0;
  }
}
