package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.KEY_BASES;
import static org.seqshard.index.suffix.Entry.KEY_BITS;
import static org.seqshard.index.suffix.Entry.LEFT_BASES;

import org.seqshard.index.dna.Probe;

/** Decides from a whole entry whether it can be a match that is one look-up's to report. */
final class EntryTest {
  private final Probe probe;
  private final int startBits;
  private final int maxMismatches;

  // Places in the probe: all that an entry shows, and those of them from the seed's start on.
  private final long shown;
  private final long right;

  private final int mostRight;
  private final int leastRight;

  /** The places up to the end of each of the seed's parts but the last; the first allows none. */
  private final long[] throughPart;

  private final long prefix;
  private final long prefixBits;

  EntryTest(long lookup, Seed seed, Probe probe) {
    int start = seed.start();
    int rightBases = Math.min(probe.length() - start, KEY_BASES);
    this.probe = probe;
    this.startBits = 2 * start;
    this.maxMismatches = probe.maxMismatches() + Lookup.slack(lookup);
    this.shown = places(Math.max(0, start - LEFT_BASES), start + rightBases);
    this.right = places(start, start + rightBases);
    this.mostRight = seed.mismatches();
    this.leastRight = mostRight - (probe.length() - start - rightBases);
    this.throughPart = new long[mostRight];
    for (int part = 0; part < mostRight; part++) {
      throughPart[part] = places(start, start + seed.exactUntil(part));
    }
    this.prefix = Lookup.firstKey(lookup);
    this.prefixBits = ~(prefix ^ Lookup.lastKey(lookup));
  }

  private static long places(int from, int to) {
    return -1L >>> (2 * from) & -1L << (Long.SIZE - 2 * to);
  }

  /** All ones if so, and else zero. In a repeat about half pass, so this takes no branch. */
  int accepts(long key, long left) {
    long differing = differing(key, left);
    int inRight = Long.bitCount(differing & right);
    // Negative as soon as one of the margins is.
    int margins =
        (maxMismatches - Long.bitCount(differing))
            | (mostRight - inRight)
            | (inRight - leastRight)
            | -Long.bitCount((key ^ prefix) & prefixBits);
    for (int part = 0; part < throughPart.length; part++) {
      margins |= part - Long.bitCount(differing & throughPart[part]);
    }
    return ~margins >> 31;
  }

  /** The places of an entry's mismatches if they are more than the probe allows, and else none. */
  long nearMiss(long key, long left) {
    long differing = differing(key, left);
    return Long.bitCount(differing) > probe.maxMismatches() ? differing : 0;
  }

  private long differing(long key, long left) {
    long window = left << 1 << (63 - startBits) | key << (Long.SIZE - KEY_BITS) >>> startBits;
    return probe.mismatchBits(window) & shown;
  }
}
