package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;

/**
 * All that a count needs of some starts of a family, decoded to the heap from all its blocks: the
 * dictionary's bases, the samples that follow them, and the edits with their carriers. Every bin
 * that has one of these starts has them all, and owns any short match there. Immutable.
 */
public final class Excerpt {
  /** An excerpt lies within one <i>cell</i> of so many offsets. */
  static final int CELL = 128;

  private static final int HEADER_BYTES = 96;
  private static final int STEP = CELL / Long.BYTES;

  // An edit's entry, from the low bits: where its carriers end, its letters, the bases that it adds
  // and removes, and its offset less the origin. A substitution has its base for letters, and any
  // other edit their index among the words.
  static final int END_BITS = 20;
  static final int LETTER_BITS = 20;
  static final int LENGTH_BITS = 6;
  static final int ADDED_SHIFT = END_BITS + LETTER_BITS;
  static final int REMOVED_SHIFT = ADDED_SHIFT + LENGTH_BITS;
  static final int OFFSET_SHIFT = REMOVED_SHIFT + LENGTH_BITS;

  /** The words that have every window which an edit under the cell's starts can go on with. */
  static final int DICTIONARY_WORDS = CELL / WINDOW + 3;

  final int from;
  final int to;

  /** The cell's next. */
  final @Nullable Excerpt next;

  /** A byte for each step of the cell, from the low one on: its {@link #firstEdit}. */
  private final long firstEdits;

  private final long[] words;

  /** The first is no edit, but says where the samples that follow the dictionary end. */
  private final long[] entries;

  private final int[] samples;

  /** With no entries, it only says that its starts must be settled in their blocks. */
  Excerpt(int from, int to, long[] words, long[] entries, int[] samples, @Nullable Excerpt next) {
    this.from = from;
    this.to = to;
    this.words = words;
    this.entries = entries;
    this.samples = samples;
    this.next = next;
    long firsts = 0;
    for (int step = 0, edit = 1; step < Long.BYTES; step++) {
      while (edit < Math.min(0xff, entries.length) && reach(edit) <= (from & -CELL) + step * STEP) {
        edit++;
      }
      firsts |= (long) edit << (Byte.SIZE * step);
    }
    this.firstEdits = firsts;
  }

  /** What entries count offsets from. Edits that begin before the cell may reach into it. */
  static int origin(int offset) {
    return (offset & -CELL) - WINDOW;
  }

  public boolean isUsable() {
    return entries.length > 0;
  }

  public boolean has(int offset) {
    return offset >= from && offset < to;
  }

  long bytes() {
    return HEADER_BYTES
        + (long) Long.BYTES * (words.length + entries.length)
        + (long) Integer.BYTES * samples.length;
  }

  /** Loads what a count at an offset reads first. The result means nothing, but must be used. */
  public long touch(int offset) {
    int edit = Math.min(firstEdit(offset) + 2, entries.length - 1);
    return words[0] + entries[0] + entries[edit] + (samples.length == 0 ? 0 : samples[0]);
  }

  /** The dictionary's. */
  public long window(int offset) {
    return Bases.window(words, offset - (from & -CELL));
  }

  /** Edits are numbered from 1 up to this, in order of offset. */
  public int endEdit() {
    return entries.length;
  }

  /** No edit before this one has a start at an offset, or removes it. */
  public int firstEdit(int offset) {
    return (int) (firstEdits >>> (Byte.SIZE * (offset % CELL / STEP))) & 0xff;
  }

  public int offset(int edit) {
    return origin(from) + (int) (entries[edit] >>> OFFSET_SHIFT);
  }

  /** From this offset on, an edit has no starts and removes nothing. */
  public int reach(int edit) {
    return offset(edit)
        + Math.max(field(edit, REMOVED_SHIFT, LENGTH_BITS), field(edit, ADDED_SHIFT, LENGTH_BITS));
  }

  public boolean isSubstitution(int edit) {
    return field(edit, ADDED_SHIFT, 2 * LENGTH_BITS) == (1 << LENGTH_BITS | 1);
  }

  /** The base that a substitution has. */
  public int base(int edit) {
    return field(edit, END_BITS, 2);
  }

  /** Of any but a substitution. */
  public Edit edit(int edit) {
    return new Edit(
        offset(edit),
        field(edit, REMOVED_SHIFT, LENGTH_BITS),
        field(edit, ADDED_SHIFT, LENGTH_BITS),
        words[field(edit, END_BITS, LETTER_BITS)]);
  }

  private int field(int edit, int shift, int bits) {
    return (int) (entries[edit] >>> shift) & ((1 << bits) - 1);
  }

  /** Holds {@link SampleSteps}. The caller must not change it. */
  public int[] samples() {
    return samples;
  }

  /** Where an edit's carriers start among the {@link #samples}; for 0, those of the dictionary. */
  public int samplesStart(int edit) {
    return edit == 0 ? 0 : samplesEnd(edit - 1);
  }

  public int samplesEnd(int edit) {
    return field(edit, 0, END_BITS);
  }
}
