package org.seqshard.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlOperator;
import org.jspecify.annotations.Nullable;
import org.seqshard.sql.language.Functions;
import org.seqshard.sql.scan.Condition;
import org.seqshard.sql.scan.ScanColumn;
import org.seqshard.sql.scan.ScanRel;
import org.seqshard.sql.scan.ScanSpec;
import org.seqshard.wire.Field;

/**
 * Has a scan give the nearest region of a track with each row. That takes the scan's one join, so
 * calls that ask about another track, or on other strands, are still made row by row.
 */
record PushNearest(Slots slots) implements Rewrite {
  private static final Map<SqlOperator, ScanColumn> COLUMNS =
      Map.of(
          Functions.NEAREST, new ScanColumn.NearestLocus(),
          Functions.NEAREST_NAME, new ScanColumn.Plain(Field.NAME, true),
          Functions.DISTANCE, new ScanColumn.Plain(Field.DISTANCE, true));

  @Override
  public RelNode apply(RelNode operator) {
    ScanView view = ScanView.of(operator);
    if (view == null) {
      return operator;
    }
    var reader = new ConditionReader(view, slots);
    var toColumns =
        new RexShuttle() {
          final List<ScanColumn> columns = new ArrayList<>(view.spec().columns());
          ScanSpec.@Nullable Join join = view.spec().join();
          boolean changed;

          @Override
          public RexNode visitCall(RexCall call) {
            Condition.TrackTest test = reader.hasNearest(call);
            ScanSpec.Join wanted =
                test == null ? null : ScanSpec.Join.toNearest(test.track(), test.fit().strands());
            if (wanted == null || (join != null && !join.equals(wanted))) {
              return super.visitCall(call);
            }
            join = wanted;
            changed = true;
            ScanColumn column = Objects.requireNonNull(COLUMNS.get(call.getOperator()));
            if (!columns.contains(column)) {
              columns.add(column);
            }
            return new RexInputRef(columns.indexOf(column), call.getType());
          }
        };
    List<RexNode> conjuncts = toColumns.apply(view.conjuncts());
    List<RexNode> projects = toColumns.apply(view.projects());
    if (!toColumns.changed) {
      return operator;
    }
    var spec = new ScanSpec(view.spec().left(), toColumns.join, List.copyOf(toColumns.columns));
    return new ScanView(new ScanRel(operator.getCluster(), spec), conjuncts, projects)
        .toOperators();
  }
}
