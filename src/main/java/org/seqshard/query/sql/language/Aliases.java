package org.seqshard.query.sql.language;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Decides whether a name after GROUP BY means a column, or an alias of the select list. */
final class Aliases extends SqlShuttle {
  private final Validator validator;
  private final SqlSelect select;
  private final boolean keysAreColumns;

  private Aliases(Validator validator, SqlSelect select, boolean keysAreColumns) {
    this.validator = validator;
    this.select = select;
    this.keysAreColumns = keysAreColumns;
  }

  /**
   * Names the table of each column within an aggregate, a FILTER or a window, so that no alias can
   * hide it.
   */
  static SqlNode spareColumns(Validator validator, SqlSelect select, SqlNode clause) {
    return Objects.requireNonNull(clause.accept(new Aliases(validator, select, false)));
  }

  /** Writes out the aliases of a HAVING, where the keys of GROUP BY mean their columns too. */
  static SqlNode inHaving(Validator validator, SqlSelect select, SqlNode having) {
    SqlNode spared = Objects.requireNonNull(having.accept(new Aliases(validator, select, true)));
    return eachName(
        spared,
        name -> {
          List<SqlNode> values = valuesCalled(select, name);
          if (!areAlike(values)) {
            throw new Mistake(
                name, "Several columns are called \"%s\". Rename one.".formatted(name));
          }
          return values.isEmpty() ? name : values.getFirst();
        });
  }

  /** Calcite takes a key of GROUP BY for an outer query's column before it tries the aliases. */
  static void preferToOuterColumns(Validator validator, SqlSelect select) {
    SqlNodeList group = select.getGroup();
    if (group != null) {
      group.replaceAll(item -> withoutOuterColumns(validator, select, item));
    }
  }

  private static SqlNode withoutOuterColumns(Validator validator, SqlSelect select, SqlNode key) {
    if (key instanceof SqlCall keys && key.isA(Set.of(SqlKind.ROLLUP, SqlKind.ROW))) {
      for (int i = 0; i < keys.operandCount(); i++) {
        keys.setOperand(i, withoutOuterColumns(validator, select, keys.operand(i)));
      }
    }
    if (!(key instanceof SqlIdentifier name && name.isSimple())) {
      return key;
    }
    List<SqlNode> values = valuesCalled(select, name);
    if (values.size() != 1
        || Trees.own(values.getFirst())
            .anyMatch(
                part ->
                    part.getKind() == SqlKind.OVER
                        || (part instanceof SqlCall call && Operators.isAggregate(call)))) {
      return key;
    }
    SqlValidatorScope own = validator.getWhereScope(select);
    SqlIdentifier column = validator.column(own, name);
    if (column == null || Validator.scopeOfTable(own, column).equals(own)) {
      return key;
    }
    select.setSelectList(Stars.writtenOut(validator, select));
    int place =
        Iterables.indexOf(
            select.getSelectList(), item -> name.getSimple().equals(SqlValidatorUtil.alias(item)));
    return SqlLiteral.createExactNumeric("" + (place + 1), name.getParserPosition());
  }

  /** Writes out each name that several items have, if they are all one value. */
  static SqlNode withoutRepeats(SqlSelect select, SqlNode clause) {
    return eachName(
        clause,
        name -> {
          List<SqlNode> values = valuesCalled(select, name);
          // A number would pass for a column's place, and a copy of a subquery has no scope.
          return values.size() > 1
                  && areAlike(values)
                  && !(values.getFirst() instanceof SqlLiteral)
                  && Trees.all(values.getFirst()).noneMatch(part -> part.isA(SqlKind.QUERY))
              ? values.getFirst()
              : name;
        });
  }

  private static List<SqlNode> valuesCalled(SqlSelect select, SqlIdentifier name) {
    return select.getSelectList().stream()
        .filter(item -> name.getSimple().equals(SqlValidatorUtil.alias(item)))
        .map(SqlUtil::stripAs)
        .toList();
  }

  private static boolean areAlike(List<SqlNode> values) {
    return values.stream().allMatch(value -> Validator.isSame(value, values.getFirst()));
  }

  @Override
  public SqlNode visit(SqlIdentifier name) {
    return isKey(name) ? asColumns(name) : name;
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call.isA(SqlKind.QUERY)) {
      return call;
    }
    if (call.getKind() == SqlKind.OVER && validator.isAggregate(select)) {
      // Over groups, the only columns are the keys.
      var overGroups = new Aliases(validator, select, true);
      SqlCall function = call.operand(0);
      return call.getOperator()
          .createCall(
              call.getParserPosition(),
              overGroups.inOperands(function),
              call.operand(1).accept(overGroups));
    }
    return call.getKind() == SqlKind.OVER || Operators.isAggregate(call) || isKey(call)
        ? asColumns(call)
        : super.visit(call);
  }

  private @Nullable SqlNode inOperands(SqlCall call) {
    return super.visit(call);
  }

  private boolean isKey(SqlNode expression) {
    if (!keysAreColumns) {
      return false;
    }
    SqlNode columns = asColumns(expression);
    return Trees.parts(select.getGroup()).stream()
        .flatMap(Aliases::keys)
        .anyMatch(key -> Validator.isSame(key, columns));
  }

  static Stream<SqlNode> keys(SqlNode item) {
    return item.isA(Set.of(SqlKind.ROLLUP, SqlKind.ROW))
        ? Trees.parts(item).stream().flatMap(Aliases::keys)
        : Stream.of(item);
  }

  private SqlNode asColumns(SqlNode expression) {
    return eachName(
        expression,
        name ->
            Objects.<SqlNode>requireNonNullElseGet(
                validator.column(validator.getWhereScope(select), name),
                () -> SharedColumns.qualified(validator, select, name)));
  }

  private static SqlNode eachName(
      SqlNode expression, java.util.function.Function<SqlIdentifier, SqlNode> replacement) {
    return Objects.requireNonNull(
        expression.accept(
            new SqlShuttle() {
              @Override
              public SqlNode visit(SqlIdentifier name) {
                return name.isSimple() ? replacement.apply(name) : name;
              }

              @Override
              public @Nullable SqlNode visit(SqlCall call) {
                return call.isA(SqlKind.QUERY) ? call : super.visit(call);
              }
            }));
  }
}
