package org.seqshard.index.suffix;

import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.TextIndex;

/**
 * The bases of a bin range's dictionaries at which an edit may mend a <i>near miss</i>: a window
 * with one mismatch too many. Families share one ring of bits, so it errs only by naming too many.
 * Immutable.
 */
final class EditedBases {
  /** 8 MB. */
  private static final int MAX_WORDS = 1 << 20;

  /** Scatters the families' first bits. */
  private static final int SPREAD = 0x9E37_79B9;

  /** A power of two of them, each with its first base in the top bit. */
  private final long[] words;

  EditedBases(TextIndex text, long bases, Cancellation cancellation) {
    words = new long[Integer.highestOneBit(Math.clamp(2 * bases / Long.SIZE, 1, MAX_WORDS))];
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      cancellation.check();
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
        set(key, edits.offset(entry));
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
    long difference = edit.window(start, plain, dictionary) ^ plain;
    int bases = Long.bitCount((difference | difference >>> 1) & Bases.LOW_BITS);
    if (bases == 1) {
      set(key, start + Long.numberOfLeadingZeros(difference) / 2);
    }
    return bases <= 1;
  }

  private void set(int key, int offset) {
    int bit = key * SPREAD + offset;
    words[word(bit)] |= Long.MIN_VALUE >>> bit;
  }

  /** Takes places in the window at an offset, each as the low bit of its base. */
  boolean hasAny(int key, int offset, long places) {
    int bit = key * SPREAD + offset;
    long edited = words[word(bit)] << bit | words[word(bit + Long.SIZE)] >>> 1 >>> ~bit;
    return (Long.compress(places, Bases.LOW_BITS) & edited >>> Bases.WINDOW) != 0;
  }

  private int word(int bit) {
    return bit >>> 6 & (words.length - 1);
  }

  int bytes() {
    return words.length * Long.BYTES;
  }
}
