package org.seqshard.query.sql.language;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.jspecify.annotations.Nullable;

/** Finds operators by name: ours, the standard ones, and a few that PostgreSQL users expect. */
final class Operators implements SqlOperatorTable {
  private static final List<String> STANDARD =
      List.of(
          ("abs avg cardinality cast ceil char_length coalesce count dense_rank exp first_value floor"
                  + " grouping lag last_value lead ln log10 lower max min ntile nullif position"
                  + " power rank replace round row_number sign sqrt stddev stddev_samp"
                  + " substring sum trim upper")
              .split(" "));

  private static final List<SqlOperator> BORROWED =
      List.of(
          SqlLibraryOperators.BOOL_AND,
          SqlLibraryOperators.BOOL_OR,
          SqlLibraryOperators.CONCAT_FUNCTION_WITH_NULL,
          SqlLibraryOperators.ENDS_WITH,
          SqlLibraryOperators.GREATEST_PG,
          SqlLibraryOperators.ILIKE,
          SqlLibraryOperators.NOT_ILIKE,
          SqlLibraryOperators.LEAST_PG,
          SqlLibraryOperators.LEFT,
          SqlLibraryOperators.LENGTH,
          SqlLibraryOperators.LOG2,
          SqlLibraryOperators.REVERSE,
          SqlLibraryOperators.RIGHT,
          SqlLibraryOperators.SPLIT_PART,
          SqlLibraryOperators.STARTS_WITH,
          SqlLibraryOperators.STRING_AGG,
          SqlLibraryOperators.SUBSTR_POSTGRESQL,
          SqlLibraryOperators.TRY_CAST,
          spread("var_samp", SqlKind.VAR_SAMP),
          spread("variance", SqlKind.VAR_SAMP),
          spread("var_pop", SqlKind.VAR_POP),
          spread("stddev_pop", SqlKind.STDDEV_POP));

  private static final Map<String, SqlOperator> ADDED =
      Stream.of(Functions.PUBLIC, Functions.INTERNAL, BORROWED)
          .flatMap(List::stream)
          .collect(ImmutableMap.toImmutableMap(Operators::name, operator -> operator));

  /** The functions that a query may call, in lower case. */
  static final Set<String> FUNCTION_NAMES =
      Stream.concat(
              STANDARD.stream(),
              ADDED.values().stream().filter(SqlFunction.class::isInstance).map(Operators::name))
          .filter(name -> !name.startsWith("$"))
          .collect(Collectors.toUnmodifiableSet());

  /**
   * Calcite's own are typed as never null, though they are for a group of one row, or of none, as
   * DISTINCT under a ROLLUP makes.
   */
  private static SqlOperator spread(String name, SqlKind kind) {
    return SqlBasicAggFunction.create(
        name, kind, ReturnTypes.DOUBLE_FORCE_NULLABLE, OperandTypes.NUMERIC);
  }

  static String name(SqlOperator operator) {
    return operator.getName().toLowerCase(Locale.ROOT);
  }

  /** Of a call that may be yet to be resolved. The function before an OVER counts too. */
  static boolean isAggregate(SqlCall call) {
    List<SqlOperator> meanings = new ArrayList<>(List.of(call.getOperator()));
    new Operators()
        .lookupOperatorOverloads(
            call.getOperator().getNameAsId(),
            null,
            SqlSyntax.FUNCTION,
            meanings,
            SqlNameMatchers.withCaseSensitive(false));
    return call.isA(Set.of(SqlKind.FILTER, SqlKind.WITHIN_GROUP))
        || meanings.stream().anyMatch(SqlOperator::isAggregator);
  }

  static SqlOperator resolve(SqlOperator parsed) {
    return ADDED.getOrDefault(name(parsed), parsed);
  }

  @Override
  public void lookupOperatorOverloads(
      SqlIdentifier name,
      @Nullable SqlFunctionCategory category,
      SqlSyntax syntax,
      List<SqlOperator> found,
      SqlNameMatcher matcher) {
    SqlOperator added =
        name.isSimple() ? ADDED.get(name.getSimple().toLowerCase(Locale.ROOT)) : null;
    if (added != null) {
      found.add(added);
      return;
    }
    SqlStdOperatorTable.instance().lookupOperatorOverloads(name, category, syntax, found, matcher);
    // These look like columns, so the allow-list misses them. PI would hide a column, and
    // SYSTEM_USER names the node's account.
    found.removeIf(
        operator ->
            Set.of(SqlSyntax.FUNCTION_ID, SqlSyntax.FUNCTION_ID_CONSTANT)
                .contains(operator.getSyntax()));
  }

  @Override
  public List<SqlOperator> getOperatorList() {
    return List.copyOf(ADDED.values());
  }
}
