package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import java.util.function.IntToLongFunction;
import org.seqshard.index.dna.Bases;

/**
 * Letters that a bin has in place of some of the dictionary's: a substitution, an indel, or several
 * of these that lie close together.
 *
 * <p>Its <i>starts</i> are those whose windows it changes: the 31 before it and one for each of its
 * letters. They count on from the offsets before it, so an edit that adds more than it removes
 * shares its last offsets with the plain starts that follow.
 *
 * @param letters packed like a window, followed by A
 */
public record Edit(int offset, int removed, int added, long letters) {
  /** The most bases removed, or added. An edit adds at most 31 more than it removes. */
  static final int MAX_BASES = WINDOW;

  /** The plain bases before an edit that its windows hold. */
  public static final int CONTEXT = WINDOW - 1;

  /** The length of an array for {@link #text}. */
  public static final int TEXT_WORDS = Bases.words(2 * CONTEXT + MAX_BASES);

  boolean isSubstitution() {
    return removed == 1 && added == 1;
  }

  /** Whether the bases after it move. */
  public boolean shifts() {
    return removed != added;
  }

  public int firstStart() {
    return offset - CONTEXT;
  }

  /** The offset after its last start. */
  public int endStart() {
    return offset + added;
  }

  /** The offset at which the dictionary's text goes on. */
  public int resume() {
    return offset + removed;
  }

  /** The offset by which {@link Cover} knows one of its starts. Inserted letters have none. */
  public int anchor(int start) {
    return Math.min(start, resume() - 1);
  }

  /** The window at one of its starts, where the dictionary has the plain one. */
  public long window(int start, long plain, IntToLongFunction dictionary) {
    int before = offset - start;
    long window =
        before > 0
            ? Packing.prefix(plain, before) | letters >>> (2 * before)
            : letters << (-2 * before);
    int after = before + added;
    if (after >= WINDOW) {
      return window;
    }
    return window
        | (shifts()
            ? dictionary.applyAsLong(resume()) >>> (2 * after)
            : plain & -1L >>> (2 * after));
  }

  /** A window with another base at one place. */
  public static long substitute(long window, int place, long base) {
    int shift = 2 * (WINDOW - 1 - place);
    return (window & ~(3L << shift)) | base << shift;
  }

  /** Writes the text of its starts, given the dictionary's windows at the first and at its end. */
  public void text(long before, long after, long[] target) {
    target[0] = Packing.prefix(before, CONTEXT);
    target[1] = 0;
    target[2] = 0;
    Packing.put(target, CONTEXT, letters);
    Packing.put(target, CONTEXT + added, Packing.prefix(after, CONTEXT));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Edit edit
        && offset == edit.offset
        && letters == edit.letters
        && removed == edit.removed
        && added == edit.added;
  }

  @Override
  public int hashCode() {
    return (offset * 33 + removed) * 33 + added + Long.hashCode(letters);
  }
}
