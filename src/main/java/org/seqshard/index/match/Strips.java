package org.seqshard.index.match;

import com.carrotsearch.hppc.LongArrayList;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;

/**
 * As many strips of text as a sieve takes, each with up to 64 starts. A strip is the dictionary's,
 * or the text that an edit makes. Bitmaps of starts or bases have the first in the top bit.
 */
final class Strips {
  private static final int WORDS = 3;

  private final StripSieve sieve = new StripSieve();

  /** Each strip's first start, as a candidate. */
  private final long[] places = new long[StripSieve.STRIPS];

  private final long[] words = new long[WORDS * StripSieve.STRIPS];
  private final long[] starts = new long[StripSieve.STRIPS];
  private final boolean[] edited = new boolean[StripSieve.STRIPS];

  /** Two words for each strip: the bases for which some bin has another. */
  private final long[] substituted = new long[2 * StripSieve.STRIPS];

  private boolean anySubstituted;

  boolean isFull() {
    return sieve.size() == StripSieve.STRIPS;
  }

  void clear() {
    sieve.clear();
    anySubstituted = false;
  }

  /** Adds the dictionary's text from a word of an array on, with its substituted bases. */
  void addPlain(long place, long[] text, int word, long changed, long changedAfter) {
    substituted[2 * sieve.size()] = changed;
    substituted[2 * sieve.size() + 1] = changedAfter;
    anySubstituted |= (changed | changedAfter) != 0;
    add(place, text, word, -1, false);
  }

  /** Adds some starts of an edit's text. */
  void addEdited(long place, long[] text, long wantedStarts) {
    add(place, text, 0, wantedStarts, true);
  }

  private void add(long place, long[] text, int word, long wantedStarts, boolean isEdited) {
    int strip = sieve.size();
    places[strip] = place;
    starts[strip] = wantedStarts;
    edited[strip] = isEdited;
    for (int i = 0; i < WORDS; i++) {
      words[WORDS * strip + i] = text[word + i];
    }
    sieve.add(text[word], text[word + 1], text[word + 2]);
  }

  /** Adds a candidate wherever a pattern's probe fits, or a substitution may make it fit. */
  void find(Probe probe, int pattern, LongArrayList found) {
    int allowed = probe.maxMismatches() + (anySubstituted ? 1 : 0);
    long[] failed = sieve.sift(StripSieve.letters(probe, allowed), allowed);
    // A probe that starts earlier ends before the edit.
    long reachingEdit = -1L >>> (Bases.WINDOW - probe.length());
    for (int strip = 0; strip < sieve.size(); strip++) {
      long fits = ~failed[strip] & starts[strip] & (edited[strip] ? reachingEdit : -1);
      for (; fits != 0; fits &= fits - 1) {
        int start = 63 - Long.numberOfTrailingZeros(fits);
        if (mayMatch(probe, strip, start)) {
          found.add(places[strip] + Candidate.of(0, start, pattern));
        }
      }
    }
  }

  private boolean mayMatch(Probe probe, int strip, int start) {
    int word = WORDS * strip + start / Bases.WINDOW;
    long wrong = probe.mismatchBits(Bases.join(words[word], words[word + 1], start % Bases.WINDOW));
    int excess = Long.bitCount(wrong) - probe.maxMismatches();
    if (excess != 1 || edited[strip]) {
      return excess <= 0;
    }
    long changed = substituted[2 * strip] << start | substituted[2 * strip + 1] >>> 1 >>> ~start;
    return (Long.compress(wrong, Bases.LOW_BITS) & changed >>> Bases.WINDOW) != 0;
  }
}
