package org.seqshard.query.sql.rewrite;

import org.apache.calcite.rel.RelNode;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.Types;

/** Has a scan give the nearest regions with each row, unless it has a join. */
record PushNearest(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    ScanView view = ScanView.of(operator);
    if (view == null || view.spec().join() != null) {
      return operator;
    }
    var reader = new ConditionReader(view, slots);
    return view.withColumnsFor(
        call -> {
          Condition.TrackTest test = reader.hasNearest(call);
          return test == null
              ? null
              : new ScanColumn.Nearest(test, Types.columnType(call.getType()).orElseThrow());
        });
  }
}
