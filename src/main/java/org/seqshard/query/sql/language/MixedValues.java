package org.seqshard.query.sql.language;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.Types;

/**
 * Refuses to order the text that a CASE, a coalesce or a UNION has made of numbers, where 9 would
 * come after 10. Such values can be listed, grouped and cast.
 */
final class MixedValues {
  private static final Set<SqlKind> ORDERING_OPERANDS =
      EnumSet.of(
          SqlKind.MIN,
          SqlKind.MAX,
          SqlKind.GREATEST,
          SqlKind.GREATEST_PG,
          SqlKind.LEAST,
          SqlKind.LEAST_PG,
          SqlKind.LESS_THAN,
          SqlKind.LESS_THAN_OR_EQUAL,
          SqlKind.GREATER_THAN,
          SqlKind.GREATER_THAN_OR_EQUAL,
          SqlKind.BETWEEN);
  private static final Set<SqlKind> GIVING_FIRST_OPERAND =
      EnumSet.of(
          SqlKind.AS,
          SqlKind.OVER,
          SqlKind.LAG,
          SqlKind.LEAD,
          SqlKind.FIRST_VALUE,
          SqlKind.LAST_VALUE,
          SqlKind.SCALAR_QUERY);

  private final Validator validator;

  /** None of these was mixed. A chain of WITH can reach one by very many ways. */
  private final Set<SqlNode> followed = Sets.newIdentityHashSet();

  private MixedValues(Validator validator) {
    this.validator = validator;
  }

  /** The query must have been validated. */
  static void check(Validator validator, SqlNode query) {
    if (Trees.all(query).noneMatch(MixedValues::isAddedCast)) {
      return;
    }
    var values = new MixedValues(validator);
    for (SqlNode part : Trees.all(query).toList()) {
      if (part instanceof SqlSelect select) {
        values.check(select);
      }
    }
  }

  private void check(SqlSelect select) {
    List<SqlNode> sortKeys =
        Trees.parts(select.getOrderList()).stream()
            .map(key -> validator.expandOrderExpr(select, Validator.withoutDirection(key)))
            .toList();
    Stream<SqlNode> others =
        Stream.concat(
                sortKeys.stream(),
                Stream.of(
                    select.getSelectList(),
                    select.getFrom(),
                    select.getWhere(),
                    select.getGroup(),
                    select.getHaving(),
                    select.getQualify()))
            .flatMap(Trees::own)
            .flatMap(part -> orderedBy(part).stream())
            .map(Validator::withoutDirection);
    for (SqlNode value : Stream.concat(sortKeys.stream(), others).toList()) {
      if (isMixed(select, value)) {
        throw new Mistake(
            value,
            "This mixes text with numbers, so it would sort as text. CAST it, or one of its parts.");
      }
    }
  }

  private static List<SqlNode> orderedBy(SqlNode part) {
    return switch (part) {
      case SqlWindow window -> Trees.parts(window.getOrderList());
      case SqlCall call
          when call.isA(ORDERING_OPERANDS)
              || (call.getOperator() instanceof SqlQuantifyOperator any
                  && ORDERING_OPERANDS.contains(any.comparisonKind)) ->
          Trees.parts(call);
      case SqlCall call
          when call.getKind() == SqlKind.STRING_AGG
              && call.getOperandList().getLast() instanceof SqlNodeList order ->
          Trees.parts(order);
      default -> List.of();
    };
  }

  /** Of an expression that stands in the select. */
  private boolean isMixed(SqlSelect select, SqlNode value) {
    if (!followed.add(value)) {
      return false;
    }
    SqlValidatorScope scope = validator.getWhereScope(select);
    return switch (value) {
      case SqlIdentifier name -> {
        SqlIdentifier column = validator.column(scope, name);
        SqlValidatorNamespace table = column == null ? null : scope.fullyQualify(column).namespace;
        int field =
            table == null ? -1 : table.getRowType().getFieldNames().indexOf(name.names.getLast());
        yield table != null && field >= 0 && hasMixed(select, table.resolve().getNode(), field);
      }
      case SqlCase choice ->
          Stream.concat(
                  Trees.parts(choice.getThenOperands()).stream(),
                  Stream.ofNullable(choice.getElseOperand()))
              .anyMatch(branch -> isMixed(select, branch));
      case SqlCall any when any.getKind() == SqlKind.COALESCE ->
          Trees.parts(any).stream().anyMatch(branch -> isMixed(select, branch));
      case SqlCall cast when isAddedCast(cast) ->
          isMixed(select, cast.operand(0))
              || (Types.isText(validator.deriveType(scope, cast))
                  && SqlTypeUtil.isNumeric(validator.deriveType(scope, cast.operand(0))));
      case SqlCall call
          when call.isA(GIVING_FIRST_OPERAND)
              || call.getOperator().equals(OuterColumns.OUTER_COLUMN) ->
          isMixed(select, call.operand(0));
      default -> value.isA(SqlKind.QUERY) && hasMixed(select, value, 0);
    };
  }

  private boolean hasMixed(SqlSelect reader, @Nullable SqlNode table, int column) {
    return switch (table) {
      case SqlSelect select -> isMixed(select, select.getSelectList().get(column));
      case SqlWith with -> hasMixed(reader, with.body, column);
      case SqlWithItem item -> hasMixed(reader, item.query, column);
      case SqlIdentifier name ->
          Objects.requireNonNull(validator.getNamespace(name)).resolve().getNode()
                  instanceof SqlWithItem item
              && hasMixed(reader, item, column);
      case SqlCall set when set.isA(SqlKind.SET_QUERY) ->
          Trees.parts(set).stream().anyMatch(side -> hasMixed(reader, side, column));
      case SqlCall values when values.getKind() == SqlKind.VALUES ->
          Trees.parts(values).stream()
              .map(row -> Trees.parts(row).get(column))
              .anyMatch(cell -> isAddedCast(cell) && isMixed(reader, cell));
      case SqlCall call when call.isA(Set.of(SqlKind.AS, SqlKind.LATERAL)) ->
          hasMixed(reader, call.operand(0), column);
      case null, default -> false;
    };
  }

  /** The casts that Calcite adds have a type that stands nowhere in the text. */
  private static boolean isAddedCast(SqlNode value) {
    return value instanceof SqlCall cast
        && cast.getKind() == SqlKind.CAST
        && cast.operand(1).getParserPosition().equals(SqlParserPos.ZERO);
  }
}
