package org.seqshard.index.suffix;

import java.util.List;
import java.util.function.LongConsumer;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Probe;

/** The seeds that find a probe, and what they are expected to cost. Immutable. */
public final class SeedPlan {
  /** Degenerate letters multiply a seed's look-ups up to this; the shard expands the rest. */
  private static final int MAX_SEED_LOOKUPS = 8;

  private final List<Seed> seeds;
  private final int slack;
  private final double costNanos;
  private final double candidates;

  SeedPlan(List<Seed> seeds, int slack, double costNanos, double candidates) {
    this.seeds = seeds;
    this.slack = slack;
    this.candidates = candidates;
    this.costNanos = costNanos;
  }

  /**
   * The CPU time of the seek and of handling its candidates, on text without repeats. A scan costs
   * about a nanosecond for each base of dictionary.
   */
  public double costNanos() {
    return costNanos;
  }

  /** How many it is expected to find by chance. */
  public double candidates() {
    return candidates;
  }

  /** Gives the {@link Lookup}s for the probe that was planned, which has this pattern number. */
  public void lookups(Probe probe, int pattern, LongConsumer sink) {
    long letters = probe.lowestBases();
    long degenerate = probe.plainPlaces() ^ Bases.LOW_BITS;
    for (Seed seed : seeds) {
      int exactBases = Integer.numberOfTrailingZeros(seed.laterParts());
      int bases =
          Math.min(Math.min(exactBases, probe.length() - seed.start()), Lookup.MAX_PREFIX_BASES);
      int dropped = Long.SIZE - 2 * bases;
      if (degenerate << (2 * seed.start()) >>> dropped == 0) {
        sink.accept(
            Lookup.of(pattern, slack, seed, letters << (2 * seed.start()) >>> dropped, bases));
      } else {
        new Prefixes(probe, pattern, slack, seed, bases, sink).extend(0, 0, 1);
      }
    }
  }

  private record Prefixes(
      Probe probe, int pattern, int slack, Seed seed, int maxBases, LongConsumer sink) {
    void extend(long prefix, int bases, int lookups) {
      for (; bases < maxBases; bases++) {
        int set = probe.set(seed.start() + bases);
        int choices = Integer.bitCount(set);
        if (choices * lookups > MAX_SEED_LOOKUPS) {
          break;
        }
        lookups *= choices;
        for (int others = set & (set - 1); others != 0; others &= others - 1) {
          extend(prefix << 2 | Integer.numberOfTrailingZeros(others), bases + 1, lookups);
        }
        prefix = prefix << 2 | Integer.numberOfTrailingZeros(set);
      }
      sink.accept(Lookup.of(pattern, slack, seed, prefix, bases));
    }
  }
}
