package org.seqshard.index.suffix;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Probe;

/** Expands look-ups into reads of a run's buckets, and lets a sweep rule out what it can. */
final class RunSeek {
  /** The reads push the probes out of the cache, so they are fetched this many at a time. */
  private static final int WAVE_LOOKUPS = 64;

  /** A sweep covers the keys that share this many bases, as nearly every seed's keys do. */
  private static final int SWEEP_BASES = 4;

  private final RunLayout layout;
  private final Sweep sweep;
  private final BucketReads reads;
  private final long[] plain;

  RunSeek(
      Run run,
      int lookups,
      @Nullable NearMisses doubted,
      Cancellation cancellation,
      LongConsumer sink) {
    this.layout = run.layout();
    this.sweep = new Sweep(run);
    this.reads = new BucketReads(run, lookups, doubted, cancellation, sink);
    this.plain = new long[Math.min(WAVE_LOOKUPS, lookups)];
  }

  /** Takes sorted look-ups, and the probe of each. */
  void seek(long[] lookups, Probe[] probes) {
    for (int from = 0, to = 0; from < lookups.length; from = to) {
      int prefix = sweepPrefix(lookups[from]);
      while (to < lookups.length && sweepPrefix(lookups[to]) == prefix) {
        to++;
      }
      int shift = 2 * (layout.depth() - SWEEP_BASES);
      sweep.cover(layout.clip(prefix << shift), layout.clip((prefix + 1) << shift), to - from);
      for (int wave = from; wave < to; wave += plain.length) {
        addWave(lookups, probes, wave, Math.min(plain.length, to - wave));
      }
    }
    reads.finish();
  }

  private static int sweepPrefix(long lookup) {
    return (int) (Lookup.firstKey(lookup) >>> (Entry.KEY_BITS - 2 * SWEEP_BASES));
  }

  private void addWave(long[] lookups, Probe[] probes, int from, int size) {
    for (int i = 0; i < size; i++) {
      plain[i] = probes[from + i].plainPlaces();
    }
    for (int i = 0; i < size; i++) {
      add(new SeedMatcher(layout, lookups[from + i], probes[from + i], plain[i]));
    }
  }

  private void add(SeedMatcher matcher) {
    int bases = Math.min(Lookup.prefixBases(matcher.lookup), layout.depth());
    expand(matcher, matcher.firstBucket(bases, layout.depth()), matcher.nextFork(bases, 0), 0);
  }

  /**
   * Queues the buckets that the seed allows below a prefix. It goes from fork to fork: the places
   * where more than one base is allowed.
   *
   * @param bucket the prefix, which ends at the fork, and then the probe's own letters
   */
  private void expand(SeedMatcher matcher, int bucket, int fork, int mismatches) {
    for (int place = fork; ; place = matcher.nextFork(place + 1, mismatches)) {
      int shift = 2 * (layout.depth() - place);
      int first = layout.clip(bucket & -1 << shift);
      int end = layout.clip((bucket & -1 << shift) + (1 << shift));
      if (first >= end) {
        return;
      }
      int spare = matcher.seed.allowedThrough(place) - mismatches;
      if (spare >= matcher.bucketBases - place) {
        read(matcher, first, end, mismatches);
        return;
      }
      int set = matcher.set(place);
      int own = bucket >>> (shift - 2) & 3;
      for (int others = (spare > 0 ? 15 : set) ^ 1 << own; others != 0; others &= others - 1) {
        int base = Integer.numberOfTrailingZeros(others);
        int other = bucket ^ (base ^ own) << (shift - 2);
        int more = mismatches + (~set >>> base & 1);
        int next = matcher.nextFork(place + 1, more);
        if (next < layout.depth()) {
          expand(matcher, other, next, more);
        } else {
          addOne(matcher, other - layout.firstBucket(), more);
        }
      }
    }
  }

  private void addOne(SeedMatcher matcher, int bucket, int mismatches) {
    if (0 <= bucket && bucket < layout.buckets()) {
      read(matcher, bucket, bucket + 1, mismatches);
    }
  }

  private void read(SeedMatcher matcher, int first, int end, int mismatches) {
    if (!sweep.rulesOut(matcher.first, first, end, mismatches)) {
      reads.add(matcher, first, end, mismatches);
    }
  }
}
