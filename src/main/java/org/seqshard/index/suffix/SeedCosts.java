package org.seqshard.index.suffix;

import java.util.Arrays;
import org.seqshard.index.dna.Probe;

/**
 * What seeds cost on an array of random text. Equal for probes that differ only in which bases they
 * name, so it is also the key that plans are cached by.
 *
 * @param excluded for each place, in two bits, how many bases are a mismatch there
 */
record SeedCosts(int length, int maxMismatches, long excluded, SeekTarget target) {
  /** Two cache misses that overlap with others, and their checks. */
  private static final double READ_NANOS = 80;

  /** Its share of a line, and of the two further misses of the one in a hundred that passes. */
  private static final double ENTRY_NANOS = 6;

  /** Sending, sorting and checking it. */
  private static final double CANDIDATE_NANOS = 300;

  /** Both ends of a call to another node. */
  private static final double CALL_NANOS = 300_000;

  /** A visit of 5 µs to each range of 10 million entries that a seed's exact part spans. */
  private static final double SPANNED_ENTRY_NANOS = 0.0005;

  /** About what a range of the usual size holds. */
  private static final double RANGE_ENTRIES = 15e6;

  /** With more ranges than this, each further one that a seed spans is mostly a further call. */
  private static final int SPREAD_RANGES = 16;

  /**
   * The time of a seed, with the handling of its candidates.
   *
   * @param spanned the entries whose keys start with its exact part
   */
  record Cost(double nanos, double candidates, double spanned) {}

  static SeedCosts of(Probe probe, SeekTarget target) {
    return new SeedCosts(
        probe.length(), probe.maxMismatches() + target.slack(), probe.excluded(), target);
  }

  /** What a choice of seeds should keep low. */
  double weight(Seed seed) {
    Cost cost = cost(seed);
    double calls = Math.min(1, cost.candidates) + (isSpread() ? cost.spanned / RANGE_ENTRIES : 0);
    return cost.nanos + (target.callsForChance() ? calls * CALL_NANOS : 0);
  }

  private boolean isSpread() {
    return target.entries() > SPREAD_RANGES * RANGE_ENTRIES;
  }

  Cost cost(Seed seed) {
    long entries = target.entries();
    int rightBases = Math.min(length - seed.start(), Entry.KEY_BASES);
    int readBases = Math.min(rightBases, RunLayout.depthOfArray(entries));
    int exactBases = Math.min(Integer.numberOfTrailingZeros(seed.laterParts()), readBases);
    // The share of all entries that are still in play, by their mismatches so far.
    double[] shares = new double[maxMismatches + 1];
    shares[0] = 1;
    double nanos = 0;
    double spanned = 0;
    for (int bases = 1; bases <= rightBases; bases++) {
      compare(shares, seed.start() + bases - 1, seed.allowedThrough(bases - 1));
      if (bases == exactBases) {
        spanned = sum(shares) * entries;
        nanos += spanned * SPANNED_ENTRY_NANOS;
      }
      if (bases == readBases) {
        nanos += sum(shares) * (Math.scalb(READ_NANOS, 2 * bases) + entries * ENTRY_NANOS);
      }
    }
    for (int place = Math.max(0, seed.start() - Entry.LEFT_BASES); place < seed.start(); place++) {
      compare(shares, place, maxMismatches);
    }
    double candidates = sum(shares) * entries;
    return new Cost(nanos + candidates * CANDIDATE_NANOS, candidates, spanned);
  }

  private void compare(double[] shares, int place, int allowed) {
    double differing = (excluded >>> (62 - 2 * place) & 3) / 4.0;
    for (int mismatches = allowed; mismatches > 0; mismatches--) {
      shares[mismatches] =
          shares[mismatches] * (1 - differing) + shares[mismatches - 1] * differing;
    }
    shares[0] *= 1 - differing;
  }

  private static double sum(double[] shares) {
    return Arrays.stream(shares).sum();
  }
}
