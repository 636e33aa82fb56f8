package org.seqshard.common.columns;

import java.util.List;

/** Some rows of a result, column by column. A batch may have rows and no columns. */
public record RowBatch(int rows, List<Column> columns) {
  /** The rows that a producer of a long result puts in one batch. */
  public static final int USUAL_ROWS = 4096;
}
