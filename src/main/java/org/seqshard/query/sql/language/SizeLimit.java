package org.seqshard.query.sql.language;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;

/**
 * Refuses a short query that Calcite would write out into a huge one. Planning has no memory
 * budget, and WITH, ROLLUP or a nested NULLIF can double its work at each step.
 */
final class SizeLimit {
  private static final int MAX_NODES = 30_000;
  private static final int MAX_TABLES = 64;
  private static final int MAX_GROUPINGS = 64;

  /** Calcite adds a limit and an offset in an int. */
  private static final int MAX_LIMIT = 1_000_000_000;

  private static final Set<String> REPEATING_OPERANDS =
      Set.of(
          "inside",
          "overlapping",
          "near",
          "nullif",
          "coalesce",
          "greatest",
          "least",
          "between asymmetric",
          "not between asymmetric",
          "between symmetric",
          "not between symmetric",
          "is distinct from",
          "is not distinct from");

  private final Map<String, Integer> tablesByWithName = new HashMap<>();
  private int nodes;
  private int tables;
  private int groupings = 1;

  private SizeLimit() {}

  static void check(SqlNode query) {
    new SizeLimit().visit(query);
  }

  private void visit(@Nullable SqlNode node) {
    if (node == null) {
      return;
    }
    require(++nodes <= MAX_NODES, node, "This expression is too large once it is written out.");
    if (node instanceof SqlNodeList list) {
      list.forEach(this::visit);
    } else if (node instanceof SqlCall call) {
      visitCall(call);
    }
  }

  private void visitCall(SqlCall call) {
    int tablesBefore = tables;
    call.getOperandList().forEach(this::visit);
    if (REPEATING_OPERANDS.contains(Operators.name(call.getOperator()))) {
      call.getOperandList().forEach(this::visit);
    } else if (call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))
        && call.operand(1) instanceof SqlNodeList list) {
      Collections.<SqlNode>nCopies(list.size() - 1, call.operand(0)).forEach(this::visit);
    } else if (call.getKind() == SqlKind.ROLLUP) {
      groupings *= call.operandCount() + 1;
      require(groupings <= MAX_GROUPINGS, call, "ROLLUP may make " + MAX_GROUPINGS + " groupings.");
    }
    switch (call) {
      case SqlWithItem item -> {
        tablesByWithName.merge(item.name.getSimple(), tables - tablesBefore, Math::max);
        tables = tablesBefore;
      }
      case SqlJoin join -> List.of(join.getLeft(), join.getRight()).forEach(this::countTables);
      case SqlSelect select -> countTables(select.getFrom());
      case SqlOrderBy order -> {
        checkRows(order.fetch);
        checkRows(order.offset);
      }
      default -> {}
    }
  }

  private void countTables(@Nullable SqlNode from) {
    if (from instanceof SqlCall alias && alias.getKind() == SqlKind.AS) {
      countTables(alias.operand(0));
    } else if (from instanceof SqlIdentifier table) {
      tables += Math.max(1, tablesByWithName.getOrDefault(table.toString(), 1));
      require(tables <= MAX_TABLES, table, "A query may read tables " + MAX_TABLES + " times.");
    }
  }

  private static void checkRows(@Nullable SqlNode rows) {
    if (rows instanceof SqlNumericLiteral number) {
      if (!number.isInteger()) {
        throw new Mistake(rows, "LIMIT and OFFSET take a whole number.");
      }
      require(
          number.getValueAs(BigDecimal.class).doubleValue() <= MAX_LIMIT,
          rows,
          "LIMIT and OFFSET may be at most %,d.".formatted(MAX_LIMIT));
    }
  }

  private static void require(boolean holds, SqlNode node, String limit) {
    if (!holds) {
      throw new Mistake(node, ErrorCode.TOO_LARGE, limit);
    }
  }
}
