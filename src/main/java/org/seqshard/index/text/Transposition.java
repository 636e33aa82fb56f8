package org.seqshard.index.text;

/** Turns lists of columns by row into lists of rows by column. */
final class Transposition {
  private Transposition() {}

  /**
   * Returns the rows of each column, ascending, one list after another.
   *
   * @param rowEnds where each row's list ends in {@code columns}
   * @param columnEnds zeros, which become where each column's list ends
   */
  static int[] of(int[] columns, int[] rowEnds, int[] columnEnds) {
    int[] rows = new int[rowEnds.length == 0 ? 0 : rowEnds[rowEnds.length - 1]];
    for (int i = 0; i < rows.length; i++) {
      columnEnds[columns[i]]++;
    }
    for (int column = 0, start = 0; column < columnEnds.length; column++) {
      int count = columnEnds[column];
      columnEnds[column] = start;
      start += count;
    }
    for (int row = 0, i = 0; row < rowEnds.length; row++) {
      for (; i < rowEnds[row]; i++) {
        rows[columnEnds[columns[i]]++] = row;
      }
    }
    return rows;
  }
}
