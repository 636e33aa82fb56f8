package org.seqshard.query.sql.language;

import java.util.IdentityHashMap;
import java.util.List;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.jspecify.annotations.Nullable;

/**
 * Calcite converts an operand of {@code grouping} anew, and takes the first key with an equal
 * value. But a subquery or an outer column differs each time, and two keys may give one value. So
 * each key is converted once, to a value of its own.
 */
final class GroupingOperands {
  private final IdentityHashMap<SqlNode, SqlNode> keyOf = new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, RexNode> values = new IdentityHashMap<>();

  GroupingOperands(List<SqlNode> keys, List<SqlNode> clauses) {
    List<SqlNode> operands =
        clauses.stream()
            .flatMap(Trees::own)
            .filter(part -> part.getKind() == SqlKind.GROUPING)
            .flatMap(call -> Trees.parts(call).stream())
            .toList();
    for (SqlNode key : operands.isEmpty() ? List.<SqlNode>of() : keys) {
      keyOf.put(key, key);
      operands.stream()
          .filter(operand -> Validator.isSame(operand, key))
          .forEach(operand -> keyOf.put(operand, key));
    }
  }

  /** Null for a node that is neither a key nor an operand, and for a key under conversion. */
  @Nullable RexNode valueOf(SqlNode node, SqlRexContext select) {
    SqlNode key = keyOf.get(node);
    if (key != null && !values.containsKey(key)) {
      keyOf.remove(key);
      RexNode value = select.convertExpression(key);
      while (List.copyOf(values.values()).contains(value)) {
        value = select.getRexBuilder().makeAbstractCast(value.getType(), value, false);
      }
      values.put(key, value);
      keyOf.put(key, key);
    }
    return values.get(key);
  }
}
