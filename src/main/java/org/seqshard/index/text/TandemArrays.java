package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

/**
 * Finds the text of a tandem array, such as a satellite, where an earlier bin had the same copy.
 * Any other copy matches too, but would cost every bin an edit for each of their differences, so
 * new copies are better appended. The right one is found by the windows that hold those
 * differences, since they are rare.
 */
final class TandemArrays {
  // How far a copy is looked for, how many entries a window that leads to it may have, and for
  // how many starts it must then hold, with how many starts an edit.
  static final int WINDOWS = 16 * WINDOW;
  private static final int RARE_ENTRIES = 4;
  private static final int TRIAL_STARTS = 64 * WINDOW;
  private static final int STARTS_AN_EDIT = 8 * WINDOW;

  private final GrowingDictionary dictionary;
  private final BaseRun run;

  /** The offset of the longest match of the last search that ran to its piece's end, or -1. */
  private int shortPiece;

  TandemArrays(GrowingDictionary dictionary, BaseRun run) {
    this.dictionary = dictionary;
    this.run = run;
  }

  /**
   * The offset at which the dictionary has the copy that starts at a position, or -1.
   *
   * @param expected the offset to try first
   */
  int ownCopy(int position, int expected) {
    int found = findCopy(position, expected);
    if (found >= 0) {
      return found;
    }
    // A short piece fits many copies, so it counts only if it bridges a gap in the right one.
    int bridge = shortPiece;
    int starts = run.matchingStarts(position, bridge);
    boolean bridges =
        starts > 0
            && (position + starts == run.end()
                || findCopy(position + starts, expected + starts) >= 0);
    return bridges ? bridge : -1;
  }

  private int findCopy(int position, int expected) {
    shortPiece = -1;
    if (leadsOn(position, expected)) {
      return expected;
    }
    for (int ahead = 0, longest = 0; ahead < Math.min(WINDOWS, run.end() - position); ahead++) {
      int entry = dictionary.firstEntry(run.window(position + ahead));
      int tries = ahead == 0 ? Tiler.MAX_ENTRIES_TRIED : isRare(entry) ? RARE_ENTRIES : 0;
      for (; entry != 0 && tries-- > 0; entry = dictionary.nextEntry(entry)) {
        int offset = dictionary.offset(entry) - ahead;
        int starts = run.matchingStarts(position, offset);
        if (starts > 0 && leadsOn(position, offset)) {
          return offset;
        }
        if (starts > longest && !dictionary.isFree(offset + starts)) {
          longest = starts;
          shortPiece = offset;
        }
      }
    }
    return -1;
  }

  private boolean isRare(int firstEntry) {
    int entry = firstEntry;
    for (int passed = 0; passed < RARE_ENTRIES && entry != 0; passed++) {
      entry = dictionary.nextEntry(entry);
    }
    return entry == 0;
  }

  /** Whether the text follows the dictionary with few edits: far, or to the end of either. */
  boolean leadsOn(int from, int firstOffset) {
    if (!dictionary.isFree(firstOffset) || differsOften(from, firstOffset)) {
      return false;
    }
    int position = from;
    int offset = firstOffset;
    for (int spent = 0; spent <= 2 + (position - from) / STARTS_AN_EDIT; spent++) {
      int starts = run.matchingStarts(position, offset);
      position += starts;
      offset += starts;
      if (starts == 0) {
        return false;
      } else if (position >= Math.min(from + TRIAL_STARTS, run.end() - Edit.CONTEXT)) {
        return true;
      } else if (!dictionary.isFree(offset)) {
        return position - from >= STARTS_AN_EDIT * (spent + 1);
      }
      Edit edit = run.editAt(position + Edit.CONTEXT, offset + Edit.CONTEXT);
      if (edit == null) {
        return position - from >= TRIAL_STARTS / 2;
      }
      position += Edit.CONTEXT + edit.added();
      offset = edit.resume();
    }
    return false;
  }

  /** Rules out most other copies of an array at a word's cost for 32 bases, up to any indel. */
  private boolean differsOften(int position, int offset) {
    int differing = 0;
    int most = Math.min(TRIAL_STARTS, run.end() - position - WINDOW);
    for (int done = 0; done < most && dictionary.isFree(offset + done); done += WINDOW) {
      long difference = dictionary.window(offset + done) ^ run.window(position + done);
      if (Long.bitCount(difference) > WINDOW / 4) {
        return false;
      }
      differing += difference == 0 ? 0 : 1;
      if (differing > 3 + done / STARTS_AN_EDIT) {
        return true;
      }
    }
    return false;
  }
}
