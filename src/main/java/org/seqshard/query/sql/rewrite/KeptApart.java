package org.seqshard.query.sql.rewrite;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.linq4j.Ord;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.Field;

/**
 * Finds out whether a plan keeps two loci that it compares apart, as by {@code a.sample <>
 * b.sample}, or by that between any columns that equalities tie to those two.
 */
final class KeptApart {
  static final Set<SqlKind> DIFFERENCES =
      Set.of(SqlKind.NOT_EQUALS, SqlKind.IS_DISTINCT_FROM, SqlKind.LESS_THAN, SqlKind.GREATER_THAN);
  private static final Set<SqlKind> EQUALITIES =
      Set.of(SqlKind.EQUALS, SqlKind.IS_NOT_DISTINCT_FROM);

  private final Origins origins;
  private final RelNode comparer;
  private final List<RelNode> tables;
  private final MutableGraph<Lineage> equal =
      GraphBuilder.undirected().allowsSelfLoops(true).build();
  private final List<List<Lineage>> different = new ArrayList<>();

  /** The comparer is the operator of the plan that compares the loci. */
  KeptApart(RelNode plan, Origins origins, RelNode comparer, List<Lineage> loci) {
    this.origins = origins;
    this.comparer = comparer;
    this.tables = loci.stream().map(locus -> origins.of(locus).operator()).toList();
    gather(plan);
  }

  /** Null if nothing shows that they are kept apart. */
  @Nullable Field by() {
    if (tables.getFirst().equals(tables.getLast())) {
      return null;
    }
    for (Field field : List.of(Field.SAMPLE, Field.CHROM)) {
      Set<Lineage> a = equalTo(tables.getFirst(), field);
      Set<Lineage> b = equalTo(tables.getLast(), field);
      for (List<Lineage> pair : different) {
        if ((a.contains(pair.getFirst()) && b.contains(pair.getLast()))
            || (b.contains(pair.getFirst()) && a.contains(pair.getLast()))) {
          return field;
        }
      }
    }
    return null;
  }

  private Set<Lineage> equalTo(RelNode table, Field field) {
    return equal.nodes().stream()
        .filter(column -> column.operator().equals(table) && column.isScanned(field))
        .flatMap(column -> Graphs.reachableNodes(equal, column).stream())
        .collect(Collectors.toSet());
  }

  /** Notes the conditions that hold for every pair of loci whose comparison counts. */
  private void gather(RelNode operator) {
    if (OuterValues.are(operator) && !Rels.contains(operator, tables::contains)) {
      return;
    }
    List<RelNode> inputs = operator.getInputs();
    JoinRelType type =
        switch (operator) {
          case Join join -> join.getJoinType();
          case Correlate join -> join.getJoinType();
          default -> JoinRelType.INNER;
        };
    boolean allMet = true;
    for (Ord<RelNode> input : Ord.zip(inputs)) {
      boolean optional =
          operator instanceof SetOp
              || (input.i == 0
                  ? type.generatesNullsOnLeft()
                  : type.generatesNullsOnRight() || type == JoinRelType.ANTI);
      if (!optional
          || Rels.contains(input.e, part -> part.equals(comparer) || tables.contains(part))) {
        gather(input.e);
      } else {
        allMet = false;
      }
    }
    if (readsGroupedPairs(operator)) {
      return;
    }
    if (operator instanceof Filter filter) {
      note(filter, filter.getCondition());
    } else if (operator instanceof Join join && allMet) {
      note(join, join.getCondition());
    }
  }

  /** Those may be only the values that a subquery is given, while the pairs count elsewhere. */
  private boolean readsGroupedPairs(RelNode operator) {
    return Rels.contains(
        operator, part -> part instanceof Aggregate && Rels.contains(part, comparer::equals));
  }

  private void note(RelNode operator, RexNode condition) {
    for (RexNode conjunct : RelOptUtil.conjunctions(condition)) {
      if (conjunct instanceof RexCall call && (call.isA(DIFFERENCES) || call.isA(EQUALITIES))) {
        List<Lineage> pair =
            call.getOperands().stream()
                .flatMap(operand -> origins.read(operator, operand).stream())
                .map(origins::of)
                .toList();
        if (pair.size() != 2) {
          continue;
        }
        pair.forEach(equal::addNode);
        if (call.isA(DIFFERENCES)) {
          different.add(pair);
        } else {
          equal.putEdge(pair.getFirst(), pair.getLast());
        }
      }
    }
  }
}
