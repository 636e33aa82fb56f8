package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.plan.hep.HepRelVertex;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.query.sql.scan.TriedRel;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Field;

/** A column of an operator, to be followed down for as long as its values pass unchanged. */
record Lineage(RelNode operator, int column) {
  /**
   * Of an expression that stands in the operator; none unless it merely reads an input's column.
   */
  static List<Lineage> read(RelNode operator, RexNode expression) {
    return switch (expression) {
      case RexInputRef ref -> List.of(ofInputs(operator, ref.getIndex()));
      case RexCall cast when cast.isA(SqlKind.CAST) && keepsText(cast) ->
          read(operator, cast.getOperands().getFirst());
      default -> List.of();
    };
  }

  /** A cast to VARCHAR(3), say, may cut it. */
  private static boolean keepsText(RexCall cast) {
    return !Types.isText(cast.getType()) || RexUtil.isLosslessCast(cast);
  }

  static Lineage ofInputs(RelNode operator, int column) {
    int leftColumns = operator.getInput(0).getRowType().getFieldCount();
    return operator instanceof BiRel pair && column >= leftColumns
        ? new Lineage(pair.getRight(), column - leftColumns)
        : new Lineage(operator.getInput(0), column);
  }

  /** Where the values come from, one step down; none for a table, or a computed column. */
  List<Lineage> sources() {
    return switch (operator) {
      case Project project -> read(project, project.getProjects().get(column));
      case HepRelVertex vertex -> List.of(new Lineage(vertex.getCurrentRel(), column));
      case Filter _, Sort _, OnceRel _, Join _, Correlate _ -> List.of(ofInputs(operator, column));
      case TriedRel tried when column < Rels.width(tried.getInput()) ->
          List.of(ofInputs(tried, column));
      case Aggregate groups when column < groups.getGroupCount() ->
          List.of(ofInputs(groups, groups.getGroupSet().nth(column)));
      case SetOp set -> set.getInputs().stream().map(input -> new Lineage(input, column)).toList();
      default -> List.of();
    };
  }

  /** Whether some of the values come from a column that passes the test. */
  boolean sometimes(Predicate<Lineage> test) {
    return test.test(this) || sources().stream().anyMatch(source -> source.sometimes(test));
  }

  boolean always(Predicate<Lineage> test) {
    List<Lineage> sources = sources();
    return test.test(this)
        || (!sources.isEmpty() && sources.stream().allMatch(source -> source.always(test)));
  }

  boolean comesFrom(Field field) {
    return sometimes(origin -> origin.isScanned(field));
  }

  boolean isScanned(Field field) {
    return operator instanceof ScanRel scan && scan.spec().columns().get(column).is(field);
  }

  boolean isSample() {
    return isScanned(Field.SAMPLE)
        || (operator instanceof SmallTableRel
            && operator.getRowType().getFieldNames().get(column).equals("sample"));
  }
}
