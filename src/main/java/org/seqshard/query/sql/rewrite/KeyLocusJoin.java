package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.query.sql.scan.Rewrite;

/** Gives a locus join that no scan took a hash key, since only loci of one contig can fit. */
record KeyLocusJoin() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Join join)) {
      return operator;
    }
    RexBuilder rex = Rels.rex(join);
    List<RexNode> conjuncts = new ArrayList<>(RelOptUtil.conjunctions(join.getCondition()));
    for (RexNode conjunct : List.copyOf(conjuncts)) {
      LocusCall call = LocusCall.of(conjunct);
      if (call != null && call.isPairPredicate()) {
        conjuncts.add(
            rex.makeCall(
                SqlStdOperatorTable.EQUALS,
                rex.makeCall(Functions.CONTIG, call.a()),
                rex.makeCall(Functions.CONTIG, call.b())));
      }
    }
    return RelOptUtil.pushDownJoinConditions(
        Rels.withConditions(join, conjuncts), Rels.builder(join));
  }
}
