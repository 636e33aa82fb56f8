package org.seqshard.index.suffix;

import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.TextIndex;

/**
 * The letters that edits put at each base of a bin range's dictionaries, and which may so mend a
 * <i>near miss</i>: a window with one mismatch too many. A base has a bit for each letter. All
 * share one ring of bits, so it errs only by naming too many. Immutable.
 */
final class EditedBases {
  /** 8 MB. */
  private static final int MAX_WORDS = 1 << 20;

  /** Scatters the families' first bits. */
  private static final int SPREAD = 0x9E37_79B9;

  /** A power of two of them. */
  private final long[] words;

  EditedBases(TextIndex text, long bases) {
    words = new long[Integer.highestOneBit(Math.clamp(2 * bases / Long.SIZE, 1, MAX_WORDS))];
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      FamilyText family = text.family(key);
      Dictionary dictionary = family.dictionary();
      for (Block block : family.blocks()) {
        add(key, dictionary, block.edits());
      }
    }
  }

  private void add(int key, Dictionary dictionary, EditTable edits) {
    for (int i = 0; i < edits.size(); i++) {
      long entry = edits.entry(i);
      if (EditTable.isSubstitution(entry)) {
        set(key, edits.offset(entry), (int) (edits.edit(entry).letters() >>> (Long.SIZE - 2)));
      } else {
        addEnds(key, dictionary, edits.edit(entry));
      }
    }
  }

  /** An edit's first and last windows have no entries, while they differ in one base at most. */
  private void addEnds(int key, Dictionary dictionary, Edit edit) {
    int first = edit.firstStart();
    int last = Math.min(edit.endStart() - 1, edit.resume());
    while (first <= last && addIfNearPlain(key, dictionary, edit, first)) {
      first++;
    }
    while (first <= last && addIfNearPlain(key, dictionary, edit, last)) {
      last--;
    }
  }

  private boolean addIfNearPlain(int key, Dictionary dictionary, Edit edit, int start) {
    long plain = dictionary.window(start);
    long window = edit.window(start, plain, dictionary::window);
    long difference = window ^ plain;
    int bases = Long.bitCount((difference | difference >>> 1) & Bases.LOW_BITS);
    if (bases == 1) {
      int place = Long.numberOfLeadingZeros(difference) / 2;
      set(key, start + place, (int) (window >>> (Long.SIZE - 2 - 2 * place)) & 3);
    }
    return bases <= 1;
  }

  private void set(int key, int offset, int letter) {
    int bit = firstBit(key, offset) + letter;
    words[word(bit)] |= 1L << bit;
  }

  /** Loads the bits of some candidates into the cache, all at once. Keep the result. */
  long touch(long[] candidates, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += words[word(firstBit(Candidate.key(candidates[i]), Candidate.offset(candidates[i])))];
    }
    return sum;
  }

  /**
   * Whether some edit has a letter that the probe wants at one of some places.
   *
   * @param places in the window at the offset, each as the low bit of its base
   */
  boolean mends(int key, int offset, Probe probe, long places) {
    int wanted = 0;
    for (long rest = places; rest != 0; rest &= rest - 1) {
      int place = Bases.WINDOW - 1 - Long.numberOfTrailingZeros(rest) / 2;
      int bit = firstBit(key, offset + place);
      wanted |= (int) (words[word(bit)] >>> bit) & probe.set(place);
    }
    return wanted != 0;
  }

  private static int firstBit(int key, int offset) {
    return 4 * (key * SPREAD + offset);
  }

  private int word(int bit) {
    return bit >>> 6 & (words.length - 1);
  }

  int bytes() {
    return words.length * Long.BYTES;
  }
}
