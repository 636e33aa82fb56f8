package org.seqshard.index.match;

import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bases;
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

  /** See {@link Verdicts#byStrand}. */
  boolean byStrand() {
    return verdicts.byStrand();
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
   * For the bins that own a match.
   *
   * @param anchor the offset, or for a start in inserted letters that of the start before them
   * @param offset of its first letter, PAM included
   */
  Verdict judge(int anchor, int offset, Pattern pattern, int mismatches, Strand strand) {
    // Marks know no inserted starts, but do know the window at the start before them.
    if (anchor < offset
        && offset + pattern.sets().length > anchor + Bases.WINDOW
        && marks.length > 0) {
      return verdicts.unknown();
    }
    return verdicts.judge(marks, anchor, offset, pattern, mismatches, strand);
  }
}
