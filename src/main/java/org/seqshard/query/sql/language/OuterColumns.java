package org.seqshard.query.sql.language;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.util.SqlVisitor;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Lets a grouped subquery read its outer row beside its aggregates. Calcite would demand that such
 * a column be a key, so it is wrapped in a call whose operand that check does not see.
 */
final class OuterColumns extends SqlShuttle {
  static final SqlOperator OUTER_COLUMN =
      new SqlFunction(
          "$outer_column",
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.ARG0,
          null,
          OperandTypes.ANY,
          SqlFunctionCategory.SYSTEM) {
        @Override
        public <R> void acceptCall(
            SqlVisitor<R> visitor,
            SqlCall call,
            boolean onlyExpressions,
            SqlBasicVisitor.ArgHandler<R> operands) {
          if (!onlyExpressions) {
            super.acceptCall(visitor, call, false, operands);
          }
        }

        @Override
        public RelDataType deriveType(
            SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
          return validator.deriveType(scope, call.operand(0));
        }

        @Override
        public void validateCall(
            SqlCall call,
            SqlValidator validator,
            SqlValidatorScope scope,
            SqlValidatorScope operandScope) {
          // The column has been resolved already.
        }
      };

  private final Validator validator;
  private final SqlSelect select;
  private final Set<@Nullable String> aliases;

  private OuterColumns(Validator validator, SqlSelect select, Set<@Nullable String> aliases) {
    this.validator = validator;
    this.select = select;
    this.aliases = aliases;
  }

  static void wrap(Validator validator, SqlSelect select) {
    if (!validator.isAggregate(select)) {
      return;
    }
    var inItems = new OuterColumns(validator, select, Set.of());
    Set<@Nullable String> aliases = new HashSet<>();
    select
        .getSelectList()
        .replaceAll(
            item -> {
              String alias = SqlValidatorUtil.alias(item);
              aliases.add(alias);
              SqlNode value = SqlUtil.stripAs(item);
              SqlNode wrapped = Objects.requireNonNull(value.accept(inItems));
              if (wrapped.equals(value)) {
                return item;
              }
              return alias == null ? wrapped : SqlValidatorUtil.addAlias(wrapped, alias);
            });
    SqlNode having = select.getHaving();
    if (having != null) {
      select.setHaving(having.accept(new OuterColumns(validator, select, aliases)));
    }
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    return call.isA(SqlKind.QUERY) || Operators.isAggregate(call) ? call : super.visit(call);
  }

  @Override
  public SqlNode visit(SqlIdentifier name) {
    SqlValidatorScope scope = validator.getWhereScope(select);
    SqlIdentifier column =
        name.isStar() || (name.isSimple() && aliases.contains(name.getSimple()))
            ? null
            : validator.column(scope, name);
    boolean wraps =
        column != null
            && !Validator.scopeOfTable(scope, column).equals(scope)
            && Trees.own(select.getGroup())
                .noneMatch(key -> Validator.isSame(key, name) || Validator.isSame(key, column));
    return wraps ? OUTER_COLUMN.createCall(name.getParserPosition(), column) : name;
  }
}
