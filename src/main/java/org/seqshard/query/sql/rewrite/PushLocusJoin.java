package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.query.sql.scan.FitSpec;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.wire.Field;

/** Makes one scan of an inner join of two scans on a locus predicate. */
record PushLocusJoin(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    RelNode pushed =
        operator instanceof Join join && join.getJoinType() == JoinRelType.INNER
            ? pairs(join)
            : null;
    return pushed == null ? operator : pushed;
  }

  /** The join's pairs, as if it were an inner join; null if one scan cannot give them. */
  @Nullable RelNode pairs(Join join) {
    ScanView left = ScanView.of(join.getLeft());
    ScanView right = ScanView.of(join.getRight());
    if (left == null
        || right == null
        || left.spec().join() != null
        || right.spec().join() != null) {
      return null;
    }
    // Shards look regions up for each hit, so hits go on the scan's left.
    boolean swap = !left.spec().left().matches() && right.spec().left().matches();
    int leftColumns = left.spec().columns().size();
    List<ScanColumn> columns = Rels.concat(onSide(left, swap), onSide(right, !swap));
    var crossed = new ScanRel(join.getCluster(), left.spec().withColumns(columns));
    var view =
        new ScanView(
            crossed,
            Rels.concat(left.conjuncts(), RexUtil.shift(right.conjuncts(), leftColumns)),
            Rels.concat(left.projects(), RexUtil.shift(right.projects(), leftColumns)));
    List<RexNode> conditions =
        new ArrayList<>(view.inline(Rels.conjuncts(join, join.getCondition())));
    conditions.removeIf(condition -> isImplied(view, condition));
    for (RexNode condition : List.copyOf(conditions)) {
      FitSpec fit = fit(view, condition);
      if (fit != null) {
        conditions.remove(condition);
        var second = new ScanSpec.Join((swap ? left : right).spec().left(), fit);
        var scan =
            new ScanRel(
                join.getCluster(),
                new ScanSpec((swap ? right : left).spec().left(), second, columns));
        return new ScanView(scan, view.conjuncts(), view.projects())
            .where(conditions)
            .toOperators();
      }
    }
    return null;
  }

  /** How the scan's left row must lie to its right row, if the condition says just that. */
  private @Nullable FitSpec fit(ScanView view, RexNode condition) {
    LocusCall call = LocusCall.of(condition);
    if (call != null
        && view.column(call.a()) instanceof ScanColumn.Locus a
        && view.column(call.b()) instanceof ScanColumn.Locus b
        && a.right() != b.right()) {
      FitSpec fit = new ConditionReader(view, slots).fit(call);
      return fit != null && a.right() ? fit.mirrored() : fit;
    }
    return null;
  }

  /** Loci that fit have the same sample and chrom. */
  private static boolean isImplied(ScanView view, RexNode condition) {
    return condition instanceof RexCall equals
        && equals.isA(SqlKind.EQUALS)
        && view.column(equals.getOperands().get(0)) instanceof ScanColumn.Plain a
        && (a.is(Field.SAMPLE) || a.is(Field.CHROM))
        && view.column(equals.getOperands().get(1)) instanceof ScanColumn.Plain b
        && b.is(a.field());
  }

  private static List<ScanColumn> onSide(ScanView view, boolean right) {
    return view.spec().columns().stream().map(column -> right ? column.onRight() : column).toList();
  }
}
