package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.FitSpec;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Side;

/**
 * Builds outer, semi and anti joins on a locus predicate from the pairs that one scan gives. A hash
 * join would hold a whole track in memory; this holds only the rows that have a partner.
 */
record SplitLocusJoin(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Join join) || join.getJoinType() == JoinRelType.INNER) {
      return operator;
    }
    RelNode pairs = new PushLocusJoin(slots).pairs(join);
    if (pairs == null) {
      return operator;
    }
    JoinRelType type = join.getJoinType();
    if (!type.projectsRight()) {
      return byPartner(join, pairs, false, type);
    }
    RelBuilder union = Rels.builder(pairs).convert(join.getRowType(), false);
    if (type.generatesNullsOnRight()) {
      union.push(lonely(join, pairs, false)).union(true);
    }
    if (type.generatesNullsOnLeft()) {
      union.push(lonely(join, pairs, true)).union(true);
    }
    return union.build();
  }

  /** One side's rows that have no partner, with nulls for the other side. */
  private static RelNode lonely(Join join, RelNode pairs, boolean right) {
    RelNode rows = byPartner(join, pairs, right, JoinRelType.ANTI);
    int first = firstColumn(join, right);
    var rex = Rels.rex(join);
    List<RexNode> columns = new ArrayList<>();
    for (var field : join.getRowType().getFieldList()) {
      int own = field.getIndex() - first;
      columns.add(
          own >= 0 && own < rows.getRowType().getFieldCount()
              ? rex.ensureType(field.getType(), rex.makeInputRef(rows, own), false)
              : rex.makeNullLiteral(field.getType()));
    }
    return Rels.project(rows, columns);
  }

  /** Whether a row has a partner depends only on its columns that the condition reads. */
  private static RelNode byPartner(
      Join join, RelNode pairs, boolean right, JoinRelType semiOrAnti) {
    RelNode tested = byTrackTest(join, pairs, right, semiOrAnti);
    if (tested != null) {
      return tested;
    }
    RelNode side = join.getInput(right ? 1 : 0);
    int first = firstColumn(join, right);
    List<Integer> keys =
        RelOptUtil.InputFinder.bits(join.getCondition()).asList().stream()
            .filter(column -> column >= first && column < first + side.getRowType().getFieldCount())
            .toList();
    RelBuilder builder = Rels.builder(side).push(pairs);
    builder.project(builder.fields(keys));
    List<RexNode> equal = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      equal.add(
          builder.isNotDistinctFrom(
              builder.field(2, 0, keys.get(i) - first), builder.field(2, 1, i)));
    }
    return builder.join(semiOrAnti, equal).build();
  }

  /** Null unless the partners are just the regions of one track that fit. Then nothing is held. */
  private static @Nullable RelNode byTrackTest(
      Join join, RelNode pairs, boolean right, JoinRelType semiOrAnti) {
    ScanView own = Objects.requireNonNull(ScanView.of(join.getInput(right ? 1 : 0)));
    ScanView both = ScanView.of(pairs);
    if (both == null || both.conjuncts().size() > own.conjuncts().size()) {
      return null;
    }
    List<ScanColumn> columns = both.spec().columns();
    boolean scannedRight = (right ? columns.getLast() : columns.getFirst()).right();
    List<Condition> partners = both.spec().side(!scannedRight).conditions();
    if (partners.size() != 1
        || !(partners.getFirst() instanceof Condition.In tracks && tracks.namesOneTrack())) {
      return null;
    }
    FitSpec fit = Objects.requireNonNull(both.spec().join()).fit();
    Condition test = new Condition.TrackTest(tracks.values(), scannedRight ? fit.mirrored() : fit);
    Side side =
        own.spec().left().where(semiOrAnti == JoinRelType.SEMI ? test : new Condition.Not(test));
    var scan = new ScanRel(join.getCluster(), own.spec().withSide(false, side));
    return new ScanView(scan, own.conjuncts(), own.projects()).toOperators();
  }

  private static int firstColumn(Join join, boolean right) {
    return right ? join.getLeft().getRowType().getFieldCount() : 0;
  }
}
