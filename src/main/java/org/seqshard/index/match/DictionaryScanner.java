package org.seqshard.index.match;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.marks.Marks;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.TextIndex;

/** Finds candidates by reading a range's dictionaries, but for the text that marks rule out. */
final class DictionaryScanner {
  private static final int FLUSH_CANDIDATES = 1 << 16;

  private final List<int[]> sieves;
  private final int maxMismatches;
  private final Expander expander;
  private final StripSieve sieve = new StripSieve();

  /** For each strip in the sieve, its first place as a candidate. */
  private final long[] places = new long[StripSieve.STRIPS];

  private final long[] words = new long[Marks.WORD_BASES / Bases.WINDOW + 1];
  private final LongArrayList found = new LongArrayList();

  DictionaryScanner(List<Pattern> patterns, Expander expander) {
    this.sieves = patterns.stream().map(pattern -> StripSieve.letters(pattern.probe())).toList();
    this.maxMismatches = patterns.isEmpty() ? 0 : patterns.getFirst().probe().maxMismatches();
    this.expander = expander;
  }

  void scan(TextIndex text, Verdicts verdicts, Cancellation cancellation) {
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      FamilyVerdicts family = verdicts.family(key);
      if (family == null) {
        continue;
      }
      Dictionary dictionary = text.family(key).dictionary();
      int end = Math.min(family.possibleEnd(), dictionary.length());
      for (int start = 0; start < end; start += Marks.WORD_BASES) {
        cancellation.check();
        addStrips(key, dictionary, start, family.possibleCells(start));
      }
    }
    sift();
    flush();
  }

  /** A strip is two cells. */
  private void addStrips(int key, Dictionary dictionary, int start, long cells) {
    if (cells != 0) {
      dictionary.copyWords(start / Bases.WINDOW, words);
    }
    for (long strips = (cells | cells >>> 1) & Bases.LOW_BITS; strips != 0; strips &= strips - 1) {
      int word = Long.numberOfTrailingZeros(strips);
      int offset = start + word * Bases.WINDOW;
      if (offset >= dictionary.length()) {
        return;
      }
      places[sieve.size()] = Candidate.of(key, offset, 0);
      sieve.add(words[word], words[word + 1], words[word + 2]);
      if (sieve.size() == StripSieve.STRIPS) {
        sift();
      }
    }
  }

  private void sift() {
    for (int pattern = 0; pattern < sieves.size(); pattern++) {
      long[] failed = sieve.sift(sieves.get(pattern), maxMismatches);
      for (int strip = 0; strip < sieve.size(); strip++) {
        for (long fits = ~failed[strip]; fits != 0; fits &= fits - 1) {
          found.add(
              places[strip] + Candidate.of(0, 63 - Long.numberOfTrailingZeros(fits), pattern));
        }
      }
      if (found.size() >= FLUSH_CANDIDATES) {
        flush();
      }
    }
    sieve.clear();
  }

  private void flush() {
    Arrays.sort(found.buffer, 0, found.size());
    expander.expand(found.buffer, 0, found.size());
    found.elementsCount = 0;
  }
}
