package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.KEY_BITS;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Probe;

/** A look-up joined with its probe, for one run: decides which entries are its candidates. */
final class SeedMatcher {
  final long lookup;
  final Seed seed;

  /** The sieve that stops more entries, and the other. */
  final Sieve first;

  final Sieve second;

  /** The seed's bases that choose a bucket. */
  final int bucketBases;

  final Probe probe;
  private @Nullable EntryTest entryTest;

  /**
   * From the seed's start on: a base that each letter matches, and the low bit of all not plain.
   */
  private final long letters;

  private final long degenerate;

  SeedMatcher(RunLayout layout, long lookup, Probe probe, long plainPlaces) {
    this.lookup = lookup;
    this.probe = probe;
    int maxMismatches = probe.maxMismatches() + Lookup.slack(lookup);
    this.seed = Lookup.seed(lookup);
    this.bucketBases = Math.min(probe.length() - seed.start(), layout.depth());
    long lowest = probe.lowestBases();
    this.letters = lowest << (2 * seed.start());
    this.degenerate = (~plainPlaces & Bases.LOW_BITS) << (2 * seed.start());
    // A match that is this seed's to report has exactly the seed's mismatches from its start on.
    var left =
        new Sieve(
            true,
            RunLayout.leftSieve(leftOf(lowest)),
            RunLayout.leftSieve(leftOf(plainPlaces)),
            maxMismatches - seed.mismatches());
    var right =
        new Sieve(
            false,
            layout.rightSieve(keyOf(lowest)),
            layout.rightSieve(keyOf(plainPlaces)),
            seed.mismatches());
    // Most buckets of a seed with later parts have used up one of its mismatches.
    boolean leftFirst = left.strength() > right.strength() + (seed.laterParts() == 0 ? 0 : 2);
    this.first = leftFirst ? left : right;
    this.second = leftFirst ? right : left;
  }

  /** So many bases of the look-up's prefix, and then the probe's letters, to the run's depth. */
  int firstBucket(int bases, int depth) {
    long key = Lookup.firstKey(lookup) << (Long.SIZE - KEY_BITS) | (letters & -1L >>> (2 * bases));
    return (int) (key >>> (Long.SIZE - 2 * depth));
  }

  /** The first place from this one on that allows several bases, or else {@link #bucketBases}. */
  int nextFork(int from, int mismatches) {
    int loose = Math.max(from, seed.exactUntil(mismatches));
    int ambiguous = from + Long.numberOfLeadingZeros(degenerate << (2 * from)) / 2;
    return Math.min(Math.min(loose, ambiguous), bucketBases);
  }

  /** False if two buckets differ only beyond the probe's end. */
  boolean tellsApart(RunLayout layout, int bucket, int other) {
    int differing = (layout.firstBucket() + bucket) ^ (layout.firstBucket() + other);
    return differing >>> (2 * (layout.depth() - bucketBases)) != 0;
  }

  /** The bases that match one of the seed's, as {@link Probe#set} gives them. */
  int set(int place) {
    return probe.set(seed.start() + place);
  }

  /** Made when first needed, since most look-ups never get past their sieves. */
  EntryTest entryTest() {
    if (entryTest == null) {
      entryTest = new EntryTest(lookup, seed, probe);
    }
    return entryTest;
  }

  private long leftOf(long window) {
    return window >>> 1 >>> (63 - 2 * seed.start());
  }

  private long keyOf(long window) {
    return window << (2 * seed.start()) >>> (Long.SIZE - KEY_BITS);
  }
}
