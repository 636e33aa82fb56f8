package org.seqshard.sql.language;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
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
    if (call instanceof SqlJoin join && !JOINS.contains(join.getJoinType())) {
      throw refuse(join, "This kind of join");
    }
    call.getOperandList().stream()
        .filter(Objects::nonNull)
        .forEach(operand -> operand.accept(this));
    return null;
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
