package org.seqshard.query.sql.run;

import org.seqshard.common.columns.RowSource;

/** Operators made ready to run. Immutable, and shared by the queries of a shape. */
public interface Program {
  /** The execution closes what this opens. */
  RowSource open(Execution execution);
}
