package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;

/** The text that a {@link Tiler} is at, up to a gap or its end, compared with the dictionary. */
final class BaseRun {
  private final GrowingDictionary dictionary;

  // The windows at and after a difference, in the bin and in the dictionary.
  private final long[] ownWindows = new long[Edit.MAX_BASES + 1];
  private final long[] plainWindows = new long[Edit.MAX_BASES + 1];

  private long[] text = new long[0];
  private int end;

  BaseRun(GrowingDictionary dictionary) {
    this.dictionary = dictionary;
  }

  void enter(long[] bases, int itsEnd) {
    text = bases;
    end = itsEnd;
  }

  int end() {
    return end;
  }

  int base(int position) {
    return Bases.get(text, position);
  }

  /** How many starts from a position on match without an edit, at free offsets from one on. */
  int matchingStarts(int position, int offset) {
    int left = end - position;
    if (!dictionary.isFree(offset)
        || Packing.prefix(dictionary.window(offset), left) != window(position)) {
      return 0;
    }
    // Whole words are compared while the window at their start is free, so inside the piece.
    int equal = WINDOW;
    while (equal < left && dictionary.isFree(offset + equal - (WINDOW - 1))) {
      long difference = dictionary.window(offset + equal) ^ Bases.window(text, position + equal);
      equal += Long.numberOfLeadingZeros(difference) / 2;
      if (difference != 0) {
        break;
      }
    }
    return dictionary.freeRun(offset, equal >= left ? left : equal - (WINDOW - 1));
  }

  /** A window that outruns its run is padded with A. */
  long window(int position) {
    return position >= end ? 0 : Packing.prefix(Bases.window(text, position), end - position);
  }

  /** The smallest edit at a difference after which a whole window agrees, if there is one. */
  @Nullable Edit editAt(int position, int offset) {
    int mostRemoved = dictionary.freeRun(offset - Edit.CONTEXT, WINDOW + Edit.MAX_BASES) - WINDOW;
    int mostAdded = Math.min(Edit.MAX_BASES, end - position - 1);
    for (int size = 0; mostRemoved >= 0 && size <= Edit.MAX_BASES; size++) {
      ownWindows[size] = window(position + size);
      plainWindows[size] = size <= mostRemoved ? dictionary.window(offset + size) : 0;
      if (size > 0 && size <= Math.min(mostAdded, mostRemoved) && agree(position, size, size)) {
        return edit(offset, size, size);
      }
      for (int less = size == Edit.MAX_BASES ? 1 : 0; less < size; less++) {
        if (size <= mostRemoved && less <= mostAdded && agree(position, size, less)) {
          return edit(offset, size, less);
        }
        if (size <= mostAdded && less <= mostRemoved && agree(position, less, size)) {
          return edit(offset, less, size);
        }
      }
    }
    return null;
  }

  private boolean agree(int position, int removed, int added) {
    return Packing.prefix(plainWindows[removed], end - position - added) == ownWindows[added];
  }

  private Edit edit(int offset, int removed, int added) {
    return new Edit(offset, removed, added, added == 0 ? 0 : Packing.prefix(ownWindows[0], added));
  }
}
