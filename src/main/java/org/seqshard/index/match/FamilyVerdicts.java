package org.seqshard.index.match;

import org.seqshard.common.Strand;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.marks.Marks;

/** A scan's {@link Verdicts} in one family. Any number may be in use at once, on one thread. */
final class FamilyVerdicts {
  private final Verdicts verdicts;
  private final Marks[] marks;
  private final int[] required;
  private final int possibleEnd;

  FamilyVerdicts(Verdicts verdicts, Marks[] marks, int[] required, int possibleEnd) {
    this.verdicts = verdicts;
    this.marks = marks;
    this.required = required;
    this.possibleEnd = possibleEnd;
  }

  boolean readsMarks() {
    return marks.length > 0;
  }

  /** See {@link Verdicts#byStrand}. */
  boolean byStrand() {
    return verdicts.byStrand();
  }

  /** See {@link Verdicts#unknown}. */
  Verdict unknown() {
    return verdicts.unknown();
  }

  /** No row starts at this offset, or after it. */
  int possibleEnd() {
    return possibleEnd;
  }

  /** False if no row starts at this offset. */
  boolean possible(int offset) {
    for (int track : required) {
      if (!marks[track].touched(offset)) {
        return false;
      }
    }
    return true;
  }

  /** Of the 64 cells in the word that has an offset, those in which a row may start. */
  long possibleCells(int offset) {
    long cells = -1;
    for (int track : required) {
      cells &= marks[track].touchedCells(offset);
    }
    return cells;
  }

  /**
   * For the bins that own a match which lies in the window at an anchor.
   *
   * @param offset of its first letter, PAM included, counting on from the anchor
   */
  Verdict judge(int anchor, int offset, Pattern pattern, int mismatches, Strand strand) {
    return verdicts.judge(marks, anchor, offset, pattern, mismatches, strand);
  }
}
