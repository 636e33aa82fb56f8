package org.seqshard.query.sql.language;

import java.util.List;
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
        throw refusal(column);
      }
      scope = inner.getParent();
    }
  }

  /**
   * Calcite looks for a column of that join's own tables among the first tables of the whole FROM.
   * That is right only if it lands on the same place.
   */
  static void checkPlace(SqlIdentifier column, int found, Validator validator, SqlNode owner) {
    SqlNode from = owner instanceof SqlSelect select ? select.getFrom() : null;
    List<SqlJoin> around = joins(from).filter(join -> isInNestedLateral(column, join)).toList();
    if (around.isEmpty()) {
      return;
    }
    int before = 0;
    for (SqlNode table : tables(around.getLast().getRight()).toList()) {
      List<String> names =
          Objects.requireNonNull(validator.getNamespace(table)).getRowType().getFieldNames();
      if (column.names.getFirst().equals(validator.nameOf(table))
          && before + names.indexOf(column.names.getLast()) == found) {
        return;
      }
      before += names.size();
    }
    throw refusal(column);
  }

  private static Stream<SqlNode> tables(SqlNode tables) {
    return tables instanceof SqlJoin join
        ? sides(join).flatMap(NestedLateral::tables)
        : Stream.of(tables);
  }

  private static Mistake refusal(SqlIdentifier column) {
    return new Mistake(
        column,
        "In a join in parentheses after another table, a LATERAL or UNNEST cannot read this column. Write the joins without parentheses, or as a subquery.");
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
