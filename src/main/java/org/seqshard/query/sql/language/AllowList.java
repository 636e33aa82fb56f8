package org.seqshard.query.sql.language;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Suggestion;

/** Refuses all that Calcite parses but the manual does not offer. */
final class AllowList extends SqlBasicVisitor<@Nullable Void> {
  /** Besides the comparisons. */
  private static final Set<SqlKind> KINDS =
      EnumSet.of(
          SqlKind.SELECT,
          SqlKind.WITH,
          SqlKind.WITH_ITEM,
          SqlKind.ORDER_BY,
          SqlKind.VALUES,
          SqlKind.UNION,
          SqlKind.INTERSECT,
          SqlKind.EXCEPT,
          SqlKind.JOIN,
          SqlKind.UNNEST,
          SqlKind.LATERAL,
          SqlKind.AS,
          SqlKind.ROW,
          SqlKind.ITEM,
          SqlKind.CASE,
          SqlKind.CAST,
          SqlKind.AND,
          SqlKind.OR,
          SqlKind.NOT,
          SqlKind.EXISTS,
          SqlKind.SOME,
          SqlKind.ALL,
          SqlKind.LIKE,
          SqlKind.IS_NULL,
          SqlKind.IS_NOT_NULL,
          SqlKind.IS_TRUE,
          SqlKind.IS_NOT_TRUE,
          SqlKind.IS_FALSE,
          SqlKind.IS_NOT_FALSE,
          SqlKind.PLUS,
          SqlKind.MINUS,
          SqlKind.TIMES,
          SqlKind.DIVIDE,
          SqlKind.MOD,
          SqlKind.PLUS_PREFIX,
          SqlKind.MINUS_PREFIX,
          SqlKind.LITERAL_CHAIN,
          SqlKind.DESCENDING,
          SqlKind.NULLS_FIRST,
          SqlKind.NULLS_LAST,
          SqlKind.FILTER,
          SqlKind.WITHIN_GROUP,
          SqlKind.OVER,
          SqlKind.WINDOW,
          SqlKind.PRECEDING,
          SqlKind.FOLLOWING,
          SqlKind.ROLLUP,
          SqlKind.SCALAR_QUERY);

  private static final Set<JoinType> JOINS =
      EnumSet.of(
          JoinType.INNER,
          JoinType.LEFT,
          JoinType.RIGHT,
          JoinType.FULL,
          JoinType.CROSS,
          JoinType.COMMA);
  private static final Set<SqlTypeName> LITERALS =
      EnumSet.of(
          SqlTypeName.BOOLEAN,
          SqlTypeName.NULL,
          SqlTypeName.CHAR,
          SqlTypeName.DECIMAL,
          SqlTypeName.DOUBLE,
          SqlTypeName.SYMBOL);
  private static final Set<String> TYPES =
      Set.of(
          "boolean", "integer", "bigint", "decimal", "double", "float", "real", "varchar", "text");

  /** Elsewhere Calcite holds a row as an array, which equals no other and hides its nulls. */
  private static final Set<SqlKind> TAKING_ROWS =
      EnumSet.of(SqlKind.VALUES, SqlKind.ROLLUP, SqlKind.IN, SqlKind.NOT_IN, SqlKind.EQUALS);

  private final Set<SqlNode> mayBeRows = Sets.newIdentityHashSet();

  private AllowList() {}

  static void check(SqlNode query) {
    if (!query.isA(SqlKind.QUERY)) {
      throw new Mistake(query, "Only SELECT and EXPLAIN SELECT are allowed.");
    }
    SizeLimit.check(query);
    query.accept(new AllowList());
  }

  @Override
  public @Nullable Void visit(SqlCall call) {
    checkOperator(call);
    if (call instanceof SqlWithItem item && item.recursive.booleanValue()) {
      throw refuse(item, "WITH RECURSIVE");
    }
    if (call instanceof SqlJoin join) {
      checkJoin(join);
    }
    if (call.getKind() == SqlKind.UNNEST && call.operandCount() > 1) {
      throw new Mistake(
          call,
          "UNNEST takes one list. For all pairs of two, write UNNEST(a) AS x, UNNEST(b) AS y.");
    }
    if (call.getKind() == SqlKind.FILTER
        && call.operand(0) instanceof SqlCall aggregate
        && aggregate.getKind() == SqlKind.STRING_AGG
        && aggregate.getOperandList().getLast() instanceof SqlNodeList) {
      throw new Mistake(
          call,
          "string_agg takes ORDER BY or FILTER, not both. Give it CASE WHEN condition THEN text END.");
    }
    checkRows(call);
    call.getOperandList().stream()
        .filter(Objects::nonNull)
        .forEach(operand -> operand.accept(this));
    return null;
  }

  private static void checkJoin(SqlJoin join) {
    if (!JOINS.contains(join.getJoinType())) {
      throw refuse(join, "This kind of join");
    }
    // Calcite takes a shared column from the first two tables alone.
    List<JoinType> byName = joinsByName(join);
    if (byName.size() > 1 && byName.stream().anyMatch(JoinType::generatesNullsOnLeft)) {
      throw new Mistake(
          join,
          "A RIGHT or FULL join with USING cannot be chained with another USING. Put it in a WITH.");
    }
  }

  static List<JoinType> joinsByName(SqlNode from) {
    List<JoinType> types = new ArrayList<>();
    if (from instanceof SqlJoin join) {
      if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
        types.add(join.getJoinType());
      }
      types.addAll(joinsByName(join.getLeft()));
      types.addAll(joinsByName(join.getRight()));
    }
    return types;
  }

  private void checkRows(SqlCall call) {
    if (call.getKind() == SqlKind.ROW && !mayBeRows.contains(call)) {
      throw new Mistake(
          call,
          "A row such as (a, b) works only with = and IN. Name its columns one by one, as in count(DISTINCT a, b).");
    }
    if (call instanceof SqlSelect select && select.getGroup() != null) {
      mayBeRows.addAll(select.getGroup());
    } else if (call.isA(TAKING_ROWS)) {
      for (SqlNode operand : call.getOperandList()) {
        mayBeRows.addAll(operand instanceof SqlNodeList list ? list : List.of(operand));
      }
    }
  }

  private static void checkOperator(SqlCall call) {
    String name = Operators.name(call.getOperator());
    if (call.getOperator() instanceof SqlFunction) {
      if (!Operators.FUNCTION_NAMES.contains(name)) {
        throw new Mistake(
            call,
            "There is no function \"%s\".%s"
                .formatted(name, Suggestion.didYouMean(name, Operators.FUNCTION_NAMES)));
      }
    } else if (!call.isA(KINDS) && !call.isA(Validator.COMPARISONS) && !name.equals("||")) {
      throw refuse(call, name.toUpperCase(Locale.ROOT));
    }
  }

  @Override
  public @Nullable Void visit(SqlLiteral literal) {
    if (!LITERALS.contains(literal.getTypeName())) {
      throw refuse(literal, "This kind of literal");
    }
    return null;
  }

  @Override
  public @Nullable Void visit(SqlDataTypeSpec type) {
    String name = type.getTypeName().toString().toLowerCase(Locale.ROOT);
    if (!TYPES.contains(name)) {
      throw new Mistake(
          type, "There is no type \"%s\".%s".formatted(name, Suggestion.didYouMean(name, TYPES)));
    }
    return null;
  }

  @Override
  public @Nullable Void visit(SqlIntervalQualifier interval) {
    throw refuse(interval, "A unit of time");
  }

  private static Mistake refuse(SqlNode node, String what) {
    return new Mistake(node, what + " is not supported.");
  }
}
