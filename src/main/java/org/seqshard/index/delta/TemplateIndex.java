package org.seqshard.index.delta;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntIntHashMap;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Palindromes;

/**
 * Finds where in a template some text comes from, by the first place of some 32-mers. A repeat's is
 * kept too, since a diploid assembly has nothing else. Thread-safe.
 */
public final class TemplateIndex {
  static final long NOWHERE = -1;

  /** Past this length the 32-mers are thinned, which keeps the table within 64 MiB. */
  private static final long DENSE_BASES = 1 << 30;

  private static final int ABSENT = -1;

  final Template template;
  private final int highestKey;
  private final IntIntHashMap words = new IntIntHashMap();

  public TemplateIndex(Template template) {
    this.template = template;
    this.highestKey = (int) (Integer.MAX_VALUE / (template.length() / DENSE_BASES + 1));
    long end = (template.length() - Template.MARGIN) / WINDOW - 1;
    for (int word = Template.MARGIN / WINDOW; word < end; word++) {
      long first = template.word(word);
      long second = template.word(word + 1L);
      for (long found = starts(first, second); found != 0; found &= found - 1) {
        int key =
            key(Bases.join(first, second, WINDOW - 1 - Long.numberOfTrailingZeros(found) / 2));
        if (key <= highestKey) {
          words.putIfAbsent(key, word);
        }
      }
    }
  }

  public long templateBytes() {
    return template.length() / 4;
  }

  /** Where in the first word those 32-mers start that are worth looking for. */
  static long starts(long first, long second) {
    return Palindromes.starts(first, second, Palindromes.MOST_PAIRS);
  }

  private static int key(long window) {
    return (int) (BitMixer.mix64(Math.min(window, Bases.reverseComplement(window))) >>> 33);
  }

  /** The position of a 32-mer, on either strand, or {@link #NOWHERE}. */
  long find(long window) {
    int key = key(window);
    long word = key <= highestKey ? words.getOrDefault(key, ABSENT) : ABSENT;
    long reverse = Bases.reverseComplement(window);
    for (long at = word * WINDOW; word != ABSENT && at < (word + 1) * WINDOW; at++) {
      long there = template.window(at);
      if (there == window || there == reverse) {
        return there == window ? at : template.mirror(at);
      }
    }
    return NOWHERE;
  }
}
