package org.seqshard.query.sql.language;

import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/**
 * Calcite hides the tables before a join in parentheses from a LATERAL or an UNNEST within it. A
 * name that means one of them must not be read from an outer query instead.
 */
final class NestedLateral {
  private NestedLateral() {}

  /**
   * @param owner the outer SELECT or join in which Calcite has found the column
   */
  static void checkOuterColumn(SqlIdentifier column, SqlValidatorScope scope, SqlNode owner) {
    while (scope instanceof DelegatingScope inner && !inner.getNode().equals(owner)) {
      if (inner.getNode() instanceof SqlSelect select
          && joins(select.getFrom())
              .anyMatch(
                  join ->
                      isInNestedLateral(column, join) && hasName(inner, join.getLeft(), column))) {
        throw new Mistake(
            column,
            "A LATERAL or UNNEST in a join in parentheses cannot read a table before them. Write the joins without parentheses.");
      }
      scope = inner.getParent();
    }
  }

  private static Stream<SqlJoin> joins(@Nullable SqlNode tables) {
    return tables instanceof SqlJoin join
        ? Stream.concat(Stream.of(join), sides(join).flatMap(NestedLateral::joins))
        : Stream.empty();
  }

  private static Stream<SqlNode> sides(SqlJoin join) {
    return Stream.of(join.getLeft(), join.getRight());
  }

  private static boolean isInNestedLateral(SqlIdentifier column, SqlJoin join) {
    return joins(join.getRight())
        .flatMap(NestedLateral::sides)
        .filter(Precedence::isLateral)
        .flatMap(Trees::all)
        .anyMatch(part -> part.getParserPosition().equals(column.getParserPosition()));
  }

  /**
   * Validation has put a table's name before each column, so only positions show what was typed.
   */
  private static boolean hasName(SqlValidatorScope scope, SqlNode tables, SqlIdentifier column) {
    boolean bare =
        column
            .getComponentParserPosition(column.names.size() - 1)
            .startsAt(column.getParserPosition());
    return bare
        ? Objects.requireNonNull(scope.getValidator().getNamespace(tables))
            .getRowType()
            .getFieldNames()
            .contains(column.names.getLast())
        : Precedence.tableNames(tables).anyMatch(column.names.getFirst()::equals);
  }
}
