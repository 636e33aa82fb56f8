package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.mapping.Mappings;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Calcite's code for a long key takes no list or map. So the rows are grouped by a text in its
 * place, and each group keeps the value itself as an aggregate.
 */
final class LowerLongKeys implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Aggregate groups) || !needsLongKey(groups)) {
      return operator;
    }
    RexBuilder rex = Rels.rex(groups);
    List<RexNode> given = Rels.columns(groups.getInput());
    List<Integer> keys = groups.getGroupSet().asList();
    List<Integer> collections =
        keys.stream().filter(key -> Rels.isCollection(given.get(key))).toList();
    if (collections.isEmpty()) {
      return operator;
    }
    List<RexNode> columns = new ArrayList<>(given);
    for (int key : collections) {
      columns.set(key, LowerKeys.comparable(rex, given.get(key)));
      columns.add(given.get(key));
    }
    RelNode input = Rels.project(groups.getInput(), columns);
    var toValue =
        Mappings.target(
            column ->
                collections.contains(column) ? given.size() + collections.indexOf(column) : column,
            given.size(),
            columns.size());
    List<AggregateCall> calls = new ArrayList<>(groups.getAggCallList());
    calls.replaceAll(
        call ->
            call.getAggregation().getKind() == SqlKind.GROUPING ? call : call.transform(toValue));
    collections.forEach(key -> calls.add(anyValue(groups, input, toValue.getTarget(key))));
    RelNode grouped =
        groups.copy(
            groups.getTraitSet(), input, groups.getGroupSet(), groups.getGroupSets(), calls);

    List<RexNode> all = Rels.columns(grouped);
    int width = groups.getRowType().getFieldCount();
    List<RexNode> result = new ArrayList<>(all.subList(0, width));
    for (int key : collections) {
      int place = keys.indexOf(key);
      RexNode value = all.get(width + collections.indexOf(key));
      // A ROLLUP leaves the key out of some groups.
      RexNode isKey = rex.makeCall(SqlStdOperatorTable.IS_NOT_NULL, all.get(place));
      result.set(
          place,
          rex.makeCall(
              groups.getRowType().getFieldList().get(place).getType(),
              SqlStdOperatorTable.CASE,
              List.of(isKey, value, rex.makeNullLiteral(value.getType()))));
    }
    return Rels.project(grouped, result);
  }

  /** A ROLLUP adds a flag for each key, and a DISTINCT of whole rows makes no key. */
  private static boolean needsLongKey(Aggregate groups) {
    if (!Aggregate.isSimple(groups)) {
      return 2 * groups.getGroupCount() > Compiler.SHORT_KEY_COLUMNS;
    }
    return groups.getGroupCount() > Compiler.SHORT_KEY_COLUMNS
        && (!groups.getAggCallList().isEmpty()
            || groups.getGroupCount() < groups.getInput().getRowType().getFieldCount());
  }

  private static AggregateCall anyValue(Aggregate groups, RelNode input, int column) {
    return AggregateCall.create(
        SqlStdOperatorTable.ANY_VALUE,
        false,
        false,
        false,
        List.of(),
        List.of(column),
        -1,
        null,
        RelCollations.EMPTY,
        groups.hasEmptyGroup(),
        input,
        null,
        null);
  }
}
