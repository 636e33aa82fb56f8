package org.seqshard.index.suffix;

import org.seqshard.index.dna.Probe;

/** Expands look-ups into reads of a run's buckets, without touching its file. */
final class RunSeek {
  /** The reads push the probes out of the cache, so they are fetched this many at a time. */
  private static final int WAVE_LOOKUPS = 64;

  private final RunLayout layout;
  private final BucketReads reads;

  RunSeek(RunLayout layout, BucketReads reads) {
    this.layout = layout;
    this.reads = reads;
  }

  void seek(long[] lookups, Probe[] probes) {
    long[] plain = new long[Math.min(WAVE_LOOKUPS, lookups.length)];
    for (int wave = 0; wave < lookups.length; wave += plain.length) {
      int size = Math.min(plain.length, lookups.length - wave);
      for (int i = 0; i < size; i++) {
        plain[i] = probes[wave + i].plainPlaces();
      }
      for (int i = 0; i < size; i++) {
        add(new SeedMatcher(layout, lookups[wave + i], probes[wave + i], plain[i]));
      }
    }
    reads.finish();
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
      int low = (bucket & -1 << shift) - layout.firstBucket();
      int first = Math.max(low, 0);
      int end = Math.min(low + (1 << shift), layout.buckets());
      if (first >= end) {
        return;
      }
      int spare = matcher.seed.allowedThrough(place) - mismatches;
      if (spare >= matcher.bucketBases - place) {
        reads.add(matcher, first, end, mismatches);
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
      reads.add(matcher, bucket, bucket + 1, mismatches);
    }
  }
}
