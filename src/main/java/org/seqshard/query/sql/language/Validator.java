package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.scan.Types;

/** Adds the type checks that Calcite leaves to run time, where they would depend on the data. */
final class Validator extends SqlValidatorImpl {
  static final Set<SqlKind> COMPARISONS =
      EnumSet.of(
          SqlKind.EQUALS,
          SqlKind.NOT_EQUALS,
          SqlKind.LESS_THAN,
          SqlKind.LESS_THAN_OR_EQUAL,
          SqlKind.GREATER_THAN,
          SqlKind.GREATER_THAN_OR_EQUAL,
          SqlKind.IS_DISTINCT_FROM,
          SqlKind.IS_NOT_DISTINCT_FROM,
          SqlKind.BETWEEN,
          SqlKind.IN,
          SqlKind.NOT_IN);
  private static final Set<SqlKind> ARITHMETIC =
      EnumSet.of(
          SqlKind.PLUS,
          SqlKind.MINUS,
          SqlKind.TIMES,
          SqlKind.DIVIDE,
          SqlKind.MOD,
          SqlKind.SUM,
          SqlKind.AVG);
  private static final Set<SqlKind> SPREADS =
      EnumSet.of(SqlKind.VAR_POP, SqlKind.VAR_SAMP, SqlKind.STDDEV_POP, SqlKind.STDDEV_SAMP);

  /** Calcite lets a locus into any operator. These standard ones can really take it. */
  private static final Set<SqlKind> TAKING_A_LOCUS =
      EnumSet.of(
          SqlKind.AS,
          SqlKind.CAST,
          SqlKind.SAFE_CAST,
          SqlKind.CAST_NOT_NULL,
          SqlKind.CASE,
          SqlKind.COALESCE,
          SqlKind.IS_NULL,
          SqlKind.IS_NOT_NULL,
          SqlKind.COUNT,
          SqlKind.MIN,
          SqlKind.MAX,
          SqlKind.LAG,
          SqlKind.LEAD,
          SqlKind.FIRST_VALUE,
          SqlKind.LAST_VALUE,
          SqlKind.OVER,
          SqlKind.FILTER,
          SqlKind.ROW,
          SqlKind.DESCENDING,
          SqlKind.NULLS_FIRST,
          SqlKind.NULLS_LAST,
          SqlKind.SCALAR_QUERY);

  Validator(CalciteCatalogReader tables) {
    super(
        new Operators(),
        tables,
        tables.getTypeFactory(),
        Config.DEFAULT.withConformance(new Dialect()).withIdentifierExpansion(true));
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode expression) {
    if (expression instanceof SqlCall call && getValidatedNodeTypeIfKnown(call) == null) {
      if (call.isA(COMPARISONS)) {
        checkComparable(scope, call);
      } else if (call.isA(ARITHMETIC)) {
        checkNumbers(scope, call);
      }
    }
    RelDataType type = super.deriveType(scope, expression);
    if (expression instanceof SqlCall call && !takesALocus(call)) {
      for (SqlNode operand : call.getOperandList()) {
        RelDataType known = operand == null ? null : getValidatedNodeTypeIfKnown(operand);
        if (known != null && Types.isLocus(known)) {
          throw new Mistake(
              call,
              "%s does not take a locus. Use chrom, chrom_start and chrom_end, or CAST(locus AS VARCHAR)."
                  .formatted(call.getOperator().getName()));
        }
      }
    }
    if (expression instanceof SqlCall over && over.getKind() == SqlKind.OVER) {
      checkWindow(scope, over.operand(0), type);
    }
    return type;
  }

  @Override
  protected void validateSelect(SqlSelect select, RelDataType target) {
    SharedColumns.qualify(this, select);
    super.validateSelect(select, target);
    if (select.getGroup() != null) {
      select.getGroup().forEach(Validator::checkRollup);
    }
  }

  /** Calcite makes one grouping of two that a repeated key leaves alike. */
  private static void checkRollup(SqlNode key) {
    if (key instanceof SqlCall rollup && rollup.getKind() == SqlKind.ROLLUP) {
      Set<String> keys = new HashSet<>();
      for (SqlNode step : rollup.getOperandList()) {
        List<SqlNode> added =
            step.getKind() == SqlKind.ROW ? ((SqlCall) step).getOperandList() : List.of(step);
        if (!keys.addAll(added.stream().map(SqlUtil::stripAs).map(String::valueOf).toList())) {
          throw new Mistake(rollup, "This ROLLUP repeats a key. Name each key once.");
        }
      }
    }
  }

  /** In {@code SELECT sum(x) AS x … ORDER BY sum(x)}, Calcite would sum the sum. */
  @Override
  public SqlNode expandOrderExpr(SqlSelect select, SqlNode key) {
    var columnsInAggregates =
        new SqlShuttle() {
          @Override
          public @Nullable SqlNode visit(SqlCall call) {
            if (call.isA(SqlKind.QUERY) || call.getKind() == SqlKind.OVER) {
              return call;
            }
            return isAggregateCall(call) ? expand(call, getWhereScope(select)) : super.visit(call);
          }
        };
    return super.expandOrderExpr(select, Objects.requireNonNull(key.accept(columnsInAggregates)));
  }

  private boolean isAggregateCall(SqlCall call) {
    List<SqlOperator> meanings = new ArrayList<>(List.of(call.getOperator()));
    getOperatorTable()
        .lookupOperatorOverloads(
            call.getOperator().getNameAsId(),
            null,
            SqlSyntax.FUNCTION,
            meanings,
            getCatalogReader().nameMatcher());
    return call.isA(Set.of(SqlKind.FILTER, SqlKind.WITHIN_GROUP))
        || meanings.stream().anyMatch(SqlOperator::isAggregator);
  }

  /** Conversion would hide these two, by writing out the one and simplifying around the other. */
  private void checkWindow(SqlValidatorScope scope, SqlCall function, RelDataType type) {
    if (function.isA(SPREADS) || Functions.PUBLIC.contains(function.getOperator())) {
      throw new Mistake(
          function,
          Operators.name(function.getOperator())
              + " does not work with OVER. Use GROUP BY, and join the groups back.");
    }
    // Calcite takes a default to rule out NULL, though the other row's own value may be NULL.
    if (function.isA(Set.of(SqlKind.LEAD, SqlKind.LAG))
        && !type.isNullable()
        && deriveType(scope, function.operand(0)).isNullable()) {
      throw new Mistake(
          function,
          "lag and lead take no default for a value that can be NULL. Leave it out, or write lead(coalesce(score, 0), 1, 0).");
    }
  }

  private static boolean takesALocus(SqlCall call) {
    return call.isA(TAKING_A_LOCUS)
        || call.isA(COMPARISONS)
        || call.getOperator() instanceof Function
        || call.getOperator().equals(Functions.COVERED_BASES);
  }

  private void checkComparable(SqlValidatorScope scope, SqlCall call) {
    List<String> kinds =
        call.getOperandList().stream()
            .flatMap(
                operand -> (operand instanceof SqlNodeList list ? list : List.of(operand)).stream())
            .map(operand -> kind(scope, operand))
            .filter(kind -> !kind.isEmpty())
            .distinct()
            .toList();
    if (kinds.size() > 1) {
      throw new Mistake(
          call,
          "This compares %s with %s. Text needs single quotes, and CAST converts a value."
              .formatted(kinds.get(0), kinds.get(1)));
    }
  }

  private void checkNumbers(SqlValidatorScope scope, SqlCall call) {
    for (SqlNode operand : call.getOperandList()) {
      if (kind(scope, operand).equals("text")) {
        throw new Mistake(
            operand, "This is text where a number is needed. Use CAST(... AS DOUBLE).");
      }
    }
  }

  /** In a user's words; empty for NULL and for rows of several values. */
  private String kind(SqlValidatorScope scope, SqlNode operand) {
    if (SqlUtil.isNullLiteral(operand, false)) {
      return "";
    }
    RelDataType type = deriveType(scope, operand);
    if (type.isStruct() && type.getFieldCount() == 1) {
      type = type.getFieldList().getFirst().getType();
    }
    ColumnType column =
        type.getSqlTypeName() == SqlTypeName.NULL ? null : Types.columnType(type).orElse(null);
    return switch (column) {
      case null -> "";
      case TEXT -> "text";
      case INTEGER, REAL -> "a number";
      default -> "a " + column.name().toLowerCase(Locale.ROOT);
    };
  }
}
