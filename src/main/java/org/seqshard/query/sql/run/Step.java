package org.seqshard.query.sql.run;

import org.apache.calcite.DataContext;
import org.apache.calcite.linq4j.Enumerable;
import org.jspecify.annotations.Nullable;

/** An operator of ours among Calcite's. Public because generated code calls it. */
public interface Step {
  /** The input is empty for a leaf. */
  Enumerable<@Nullable Object> rows(Execution execution, Enumerable<@Nullable Object> input);

  default Enumerable<@Nullable Object> bind(DataContext root, Enumerable<@Nullable Object> input) {
    return rows(Context.execution(root), input);
  }
}
