package org.seqshard.query.sql.language;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate in a subquery that reads only an outer query's columns belongs to that query, though
 * Calcite gives it to the subquery. This moves it into the outer HAVING, as a condition that always
 * holds, and leaves its number in its place.
 */
final class OuterTotals extends SqlShuttle {
  /** The selects around the node being visited, innermost first. */
  private final Deque<Level> levels = new ArrayDeque<>();

  private int moved;

  private static final class Level {
    final Set<@Nullable String> tables = new HashSet<>();
    final List<SqlNode> totals = new ArrayList<>();
    boolean hasGroups;
  }

  /** Where a moved aggregate now stands. */
  record Moved(SqlSelect select, SqlNode aggregate) {}

  private OuterTotals() {}

  static SqlNode moved(SqlNode query) {
    return Objects.requireNonNull(query.accept(new OuterTotals()));
  }

  /** Of a call to {@link Functions#OUTER_TOTAL}. */
  static Moved find(SqlValidatorScope scope, SqlCall reference) {
    for (SqlValidatorScope outer = scope;
        outer instanceof DelegatingScope inner;
        outer = inner.getParent()) {
      if (outer.getNode() instanceof SqlSelect select) {
        for (SqlNode part : Trees.own(select.getHaving()).toList()) {
          if (part instanceof SqlCall kept
              && kept.getOperator().equals(Functions.KEPT_TOTAL)
              && Validator.isSame(kept.operand(0), reference.operand(0))) {
            return new Moved(select, kept.operand(1));
          }
        }
      }
    }
    throw misplaced(reference);
  }

  static Mistake misplaced(SqlNode aggregate) {
    return new Mistake(
        aggregate,
        "This aggregate reads only columns of an outer query. Work it out in a WITH, or in that query's HAVING or select list with its table's name before each column.");
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call instanceof SqlSelect select) {
      return visitSelect(select);
    }
    if (call.getKind() == SqlKind.OVER) {
      return call;
    }
    Level owner = Operators.isAggregate(call) ? owner(call) : null;
    if (owner == null || owner.equals(levels.peek()) || !owner.hasGroups) {
      return super.visit(call);
    }
    SqlParserPos position = call.getParserPosition();
    SqlNode number = SqlLiteral.createExactNumeric("" + moved++, position);
    owner.totals.add(Functions.KEPT_TOTAL.createCall(position, number, call));
    return Functions.OUTER_TOTAL.createCall(position, number);
  }

  private SqlNode visitSelect(SqlSelect select) {
    var level = new Level();
    Trees.own(select.getFrom())
        .filter(part -> part instanceof SqlJoin || part.equals(select.getFrom()))
        .flatMap(
            part ->
                part instanceof SqlJoin join
                    ? Stream.of(join.getLeft(), join.getRight())
                    : Stream.of(part))
        .forEach(
            table ->
                level.tables.add(table instanceof SqlJoin ? null : SqlValidatorUtil.alias(table)));
    select.setFrom(in(select.getFrom()));
    levels.push(level);
    select.setWhere(in(select.getWhere()));
    level.hasGroups = true;
    select.getSelectList().replaceAll(this::in);
    select.setHaving(in(select.getHaving()));
    levels.pop();
    for (SqlNode total : level.totals) {
      SqlNode having = select.getHaving();
      select.setHaving(
          having == null
              ? total
              : SqlStdOperatorTable.AND.createCall(having.getParserPosition(), having, total));
    }
    return select;
  }

  private @Nullable SqlNode in(@Nullable SqlNode clause) {
    return clause == null ? null : clause.accept(this);
  }

  /** The innermost select whose table the aggregate names; null if it names a column alone. */
  private @Nullable Level owner(SqlCall aggregate) {
    List<SqlIdentifier> columns = columnsIn(aggregate);
    if (!columns.stream().allMatch(column -> column.names.size() == 2)) {
      return null;
    }
    return levels.stream()
        .filter(
            level ->
                columns.stream().anyMatch(column -> level.tables.contains(column.names.getFirst())))
        .findFirst()
        .orElse(null);
  }

  /** None if it has a subquery, whose columns cannot be told apart here. */
  static List<SqlIdentifier> columnsIn(SqlCall aggregate) {
    List<SqlNode> parts = Trees.own(aggregate).toList();
    return parts.stream().anyMatch(part -> part.isA(SqlKind.QUERY))
        ? List.of()
        : parts.stream()
            .filter(part -> part instanceof SqlIdentifier name && !name.isStar())
            .map(SqlIdentifier.class::cast)
            .toList();
  }
}
