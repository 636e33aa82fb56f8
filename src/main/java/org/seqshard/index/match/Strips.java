package org.seqshard.index.match;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;

/**
 * As many strips of text as a sieve takes, each with up to 64 starts. A strip is the dictionary's,
 * or the text that an edit makes. Bitmaps of starts or bases have the first in the top bit.
 */
final class Strips {
  private static final int RARELY_NEAR_LETTERS = 8;

  private final StripSieve sieve = new StripSieve();

  /** Each strip's first start, as a candidate. */
  private final long[] places = new long[StripSieve.STRIPS];

  /** The starts that are wanted of an edit's strip. All of the dictionary's are, so it has -1. */
  private final long[] starts = new long[StripSieve.STRIPS];

  // The bases for which some bin has another: a strip's own, and the next ones.
  private final long[] substituted = new long[StripSieve.STRIPS];
  private final long[] substitutedNext = new long[StripSieve.STRIPS];

  private long anySubstituted;

  // What unchangedFor gave last, and for how many bases.
  private final long[] unchanged = new long[StripSieve.STRIPS];
  private int unchangedBases;

  boolean isFull() {
    return sieve.size() == StripSieve.STRIPS;
  }

  void clear() {
    sieve.clear();
    anySubstituted = 0;
    unchangedBases = 0;
  }

  /** Adds the dictionary's text from a word of an array on, with its substituted bases. */
  void addPlain(long place, long[] text, int word, long changed, long changedNext) {
    anySubstituted |= changed | changedNext;
    add(place, text, word, -1, changed, changedNext);
  }

  /** Adds some starts of an edit's text, which has at most 63. */
  void addEdited(long place, long[] text, long wantedStarts) {
    add(place, text, 0, wantedStarts, 0, 0);
  }

  private void add(long place, long[] text, int word, long wanted, long changed, long changedNext) {
    int strip = sieve.size();
    places[strip] = place;
    starts[strip] = wanted;
    substituted[strip] = changed;
    substitutedNext[strip] = changedNext;
    sieve.add(text[word], text[word + 1], text[word + 2]);
  }

  /** Adds a candidate wherever a pattern's probe fits, or a substitution may make it fit. */
  void find(Probe probe, int pattern, LongArrayList found) {
    int slack = anySubstituted == 0 ? 0 : 1;
    int allowed = probe.maxMismatches() + slack;
    long[] failed = sieve.sift(StripSieve.letters(probe, allowed), allowed);
    // A longer probe seldom comes so near by chance.
    if (slack > 0 && probe.length() < 2 * allowed + RARELY_NEAR_LETTERS) {
      sieve.failAtLimit(unchangedFor(probe.length()));
    }
    // A probe that starts earlier ends before the edit.
    long reachingEdit = -1L >>> (Bases.WINDOW - probe.length());
    for (int strip = 0; strip < sieve.size(); strip++) {
      long fits = ~failed[strip];
      if (fits == 0) {
        continue;
      }
      fits &= starts[strip] == -1 ? -1 : starts[strip] & reachingEdit;
      for (; fits != 0; fits &= fits - 1) {
        int start = 63 - Long.numberOfTrailingZeros(fits);
        if (mayMatch(probe, strip, start)) {
          found.add(places[strip] + Candidate.of(0, start, pattern));
        }
      }
    }
  }

  /** For each strip, the starts within so many bases of which none is substituted. */
  private long[] unchangedFor(int bases) {
    if (bases != unchangedBases) {
      unchangedBases = bases;
      Arrays.fill(unchanged, -1);
      for (int place = 0; place < bases; place++) {
        clearChangedAt(place);
      }
    }
    return unchanged;
  }

  private void clearChangedAt(int place) {
    int rest = 63 - place;
    for (int i = 0; i < unchanged.length; i++) {
      unchanged[i] &= ~(substituted[i] << place | substitutedNext[i] >>> 1 >>> rest);
    }
  }

  private boolean mayMatch(Probe probe, int strip, int start) {
    long wrong = probe.mismatchBits(sieve.window(strip, start));
    int excess = Long.bitCount(wrong) - probe.maxMismatches();
    if (excess != 1) {
      return excess <= 0;
    }
    long changed = substituted[strip] << start | substitutedNext[strip] >>> 1 >>> ~start;
    return (Long.compress(wrong, Bases.LOW_BITS) & changed >>> Bases.WINDOW) != 0;
  }
}
