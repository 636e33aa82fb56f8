package org.seqshard.query.sql.language;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.linq4j.Ord;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Binds commas in FROM, and {@code ||}, as loosely as SQL and PostgreSQL do. Calcite's parser does
 * not.
 */
final class Precedence extends SqlShuttle {
  private final boolean allUsing;
  private final boolean allOn;

  private Precedence(boolean allUsing, boolean allOn) {
    this.allUsing = allUsing;
    this.allOn = allOn;
  }

  /**
   * @param allUsing whether to move an inner or LEFT join with USING too, which matters only if a
   *     table before the comma has its column as well
   * @param allOn the same for one with ON, which matters only if {@link #mayMeanAnother}
   */
  static SqlNode mended(SqlNode query, boolean allUsing, boolean allOn) {
    return Objects.requireNonNull(query.accept(new Precedence(allUsing, allOn)));
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (joinsTexts(call)) {
      Deque<SqlNode> terms = new ArrayDeque<>();
      Deque<SqlOperator> operators = new ArrayDeque<>();
      flatten(call, terms, operators);
      return chain(terms, operators, 0);
    }
    SqlNode visited = super.visit(call);
    return visited instanceof SqlJoin join
            && (join.isNatural()
                || join.getJoinType().generatesNullsOnLeft()
                || (allOn && join.getConditionType() == JoinConditionType.ON)
                || (allUsing && join.getConditionType() == JoinConditionType.USING))
            && !hasLateral(join)
            && !namesTableBeforeComma(join)
        ? afterLastComma(join)
        : visited;
  }

  /** The tables before the last comma that the join's left side has; null if there is none. */
  static @Nullable SqlNode beforeComma(SqlJoin join) {
    if (join.getJoinType() == JoinType.COMMA) {
      return join.getLeft();
    }
    return join.getLeft() instanceof SqlJoin left ? beforeComma(left) : null;
  }

  /**
   * Whether the join's ON has a name that a table before the comma has, and also an outer query or
   * a table after the comma. SQL never means the first.
   */
  static boolean mayMeanAnother(Validator validator, SqlJoin join) {
    SqlNode before = beforeComma(join);
    if (before == null
        || join.getConditionType() != JoinConditionType.ON
        || !(validator.getJoinScope(join) instanceof DelegatingScope scope)) {
      return false;
    }
    Set<String> tables = tableNames(before).collect(Collectors.toSet());
    List<String> columns =
        Objects.requireNonNull(validator.getNamespace(before)).getRowType().getFieldNames();
    boolean ambiguous =
        Trees.own(join.getCondition())
            .anyMatch(
                node ->
                    node instanceof SqlIdentifier name
                        && name.isSimple()
                        && columns.contains(name.getSimple())
                        && validator.column(scope, name) == null);
    return ambiguous
        || Trees.all(join.getCondition())
            .anyMatch(
                node ->
                    node instanceof SqlIdentifier name
                        && !name.isStar()
                        && (name.isSimple() ? columns : tables).contains(name.names.getFirst())
                        && (isKnownTo(scope.getParent(), name)
                            || SharedColumns.isOuter(validator, scope, name)));
  }

  private static boolean isKnownTo(SqlValidatorScope scope, SqlIdentifier column) {
    try {
      return scope.fullyQualify(column).namespace != null;
    } catch (CalciteContextException _) {
      return false;
    }
  }

  /**
   * Whether a table since the last comma may read others. Calcite lets it only where the joins run
   * from left to right, so {@link Converter} marks the join instead.
   */
  private static boolean hasLateral(SqlJoin join) {
    return isLateral(join.getRight())
        || (join.getJoinType() != JoinType.COMMA
            && join.getLeft() instanceof SqlJoin left
            && hasLateral(left));
  }

  static boolean isLateral(SqlNode table) {
    return SqlUtil.stripAs(table).isA(Set.of(SqlKind.UNNEST, SqlKind.LATERAL));
  }

  /** SQL has no such ON. It can only mean that the comma's tables are joined first. */
  private static boolean namesTableBeforeComma(SqlJoin join) {
    Set<String> hidden = tableNames(beforeComma(join)).collect(Collectors.toSet());
    SqlNode tables = join;
    while (tables instanceof SqlJoin part && part.getJoinType() != JoinType.COMMA) {
      if (Trees.own(part.getCondition())
          .anyMatch(
              node ->
                  node instanceof SqlIdentifier column
                      && column.names.size() > 1
                      && hidden.contains(column.names.getFirst()))) {
        return true;
      }
      tables = part.getLeft();
    }
    return false;
  }

  static Stream<String> tableNames(@Nullable SqlNode tables) {
    return switch (tables) {
      case null -> Stream.empty();
      case SqlJoin join -> Stream.concat(tableNames(join.getLeft()), tableNames(join.getRight()));
      default -> Stream.ofNullable(SqlValidatorUtil.alias(tables));
    };
  }

  /** Other joins give the same rows wherever the comma binds. */
  private static SqlJoin afterLastComma(SqlJoin join) {
    if (join.getJoinType() == JoinType.COMMA || !(join.getLeft() instanceof SqlJoin left)) {
      return join;
    }
    SqlJoin comma = afterLastComma(left);
    if (comma.getJoinType() != JoinType.COMMA) {
      return join;
    }
    join.setLeft(comma.getRight());
    comma.setRight(join);
    return comma;
  }

  private static boolean joinsTexts(SqlNode chain) {
    return strength(chain) == 0
        || (strength(chain) > 0 && Trees.parts(chain).stream().anyMatch(Precedence::joinsTexts));
  }

  private static int strength(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator() instanceof SqlBinaryOperator operator
        ? strength(operator)
        : -1;
  }

  private static int strength(SqlOperator operator) {
    return switch (operator.getName()) {
      case "||" -> 0;
      case "+", "-" -> 1;
      case "*", "/", "%" -> 2;
      default -> -1;
    };
  }

  /** Lists a chain as it was written, with each part in parentheses as one term. */
  private void flatten(SqlCall call, Deque<SqlNode> terms, Deque<SqlOperator> operators) {
    for (Ord<SqlNode> operand : Ord.zip(call.getOperandList())) {
      if (operand.i == 1) {
        operators.add(call.getOperator());
      }
      if (strength(operand.e) >= 0 && !inParentheses((SqlCall) operand.e)) {
        flatten((SqlCall) operand.e, terms, operators);
      } else {
        terms.add(Objects.requireNonNull(operand.e.accept(this)));
      }
    }
  }

  /** Parentheses leave no node, but the call's position includes them. */
  private static boolean inParentheses(SqlCall call) {
    return !call.getParserPosition().startsAt(SqlParserPos.sum(call.getOperandList()));
  }

  private static SqlNode chain(Deque<SqlNode> terms, Deque<SqlOperator> operators, int weakest) {
    SqlNode left = terms.remove();
    while (!operators.isEmpty() && strength(operators.element()) >= weakest) {
      SqlOperator operator = operators.remove();
      SqlNode right = chain(terms, operators, strength(operator) + 1);
      left =
          operator.createCall(
              left.getParserPosition().plus(right.getParserPosition()), left, right);
    }
    return left;
  }
}
