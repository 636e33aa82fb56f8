package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.seqshard.index.dna.Bases;

/** Gives {@link NewText} those windows of a family's edits that its pieces would not lead to. */
final class Variants {
  private final int key;
  private final IntToLongFunction dictionary;
  private final NewText sink;
  private final long[] text = new long[Edit.TEXT_WORDS];
  private final long[] part = new long[Edit.TEXT_WORDS];

  /** The dictionary is given as its windows by offset. */
  Variants(int key, IntToLongFunction dictionary, NewText sink) {
    this.key = key;
    this.dictionary = dictionary;
    this.sink = sink;
  }

  /** Skips an edit that one of the blocks has, since it has been told of with that. */
  void addUnlessIn(List<Block> earlier, Edit edit) {
    if (sink.slack() > 0 && edit.isSubstitution()) {
      return;
    }
    for (Block block : earlier) {
      if (block.edits().contains(edit)) {
        return;
      }
    }
    int first = edit.firstStart();
    edit.text(dictionary.applyAsLong(first), dictionary.applyAsLong(edit.resume()), text);
    int from = 0;
    int to = edit.endStart() - first;
    while (from < to && isNearPlain(edit, from)) {
      from++;
    }
    while (from < to && isNearPlain(edit, to - 1)) {
      to--;
    }
    if (from < to) {
      int bases = to - from + WINDOW - 1;
      Packing.copy(text, from, bases, part);
      sink.variant(key, first + from, part, bases);
    }
  }

  private boolean isNearPlain(Edit edit, int start) {
    int offset = edit.firstStart() + start;
    long difference = Bases.window(text, start) ^ dictionary.applyAsLong(offset);
    // Later offsets may lie in a piece's last 31 bases, where no match is sought.
    return offset <= edit.resume()
        && Long.bitCount((difference | difference >>> 1) & Bases.LOW_BITS) <= sink.slack();
  }
}
