package org.seqshard.query.sql.rewrite;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;

/** Turns track tests that are values rather than filters, as in CASE or GROUP BY, into flags. */
record PushTrackTests(Slots slots) implements Rewrite {
  /** Each flag doubles the scans. Further tests are made row by row. */
  private static final int MAX_FLAGS = 3;

  @Override
  public RelNode apply(RelNode operator) {
    ScanView view = ScanView.of(operator);
    if (view == null) {
      return operator;
    }
    var reader = new ConditionReader(view, slots);
    Set<ScanColumn> flags = new HashSet<>(view.spec().columns());
    flags.removeIf(column -> !(column instanceof ScanColumn.Flag));
    return view.withColumnsFor(
        call -> {
          Condition.TrackTest test = reader.trackTest(call);
          if (test == null) {
            return null;
          }
          boolean right =
              Objects.requireNonNull(view.column(call.getOperands().getFirst())).right();
          var flag = new ScanColumn.Flag(test, right);
          if (flags.size() < MAX_FLAGS) {
            flags.add(flag);
          }
          return flags.contains(flag) ? flag : null;
        });
  }
}
