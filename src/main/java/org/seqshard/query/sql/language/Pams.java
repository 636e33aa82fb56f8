package org.seqshard.query.sql.language;

import java.util.Map;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Turns {@code pam = 'NGG'} into a call on a search's sequence, unless it tests a real column. */
final class Pams extends SqlShuttle {
  private static final Map<String, SqlOperator> PAMS =
      Map.of("pam", Functions.PAM3, "pam5", Functions.PAM5);

  private final Validator validator;
  private final SqlValidatorScope scope;

  private Pams(Validator validator, SqlValidatorScope scope) {
    this.validator = validator;
    this.scope = scope;
  }

  static void resolve(Validator validator, SqlSelect select) {
    SqlNode where = select.getWhere();
    if (where != null) {
      select.setWhere(where.accept(new Pams(validator, validator.getWhereScope(select))));
    }
    SqlNode having = select.getHaving();
    if (having != null
        && select.getSelectList().stream()
            .noneMatch(item -> PAMS.containsKey(SqlValidatorUtil.alias(item, 0)))) {
      select.setHaving(having.accept(new Pams(validator, validator.getWhereScope(select))));
    }
    inJoins(validator, select.getFrom());
  }

  static boolean isPam(SqlNode node) {
    return node instanceof SqlIdentifier name && PAMS.containsKey(name.names.getLast());
  }

  private static void inJoins(Validator validator, @Nullable SqlNode tables) {
    if (tables instanceof SqlJoin join) {
      inJoins(validator, join.getLeft());
      inJoins(validator, join.getRight());
      SqlNode condition = join.getCondition();
      if (condition != null) {
        join.setOperand(5, condition.accept(new Pams(validator, validator.getJoinScope(join))));
      }
    }
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call.getKind() == SqlKind.EQUALS && call.operand(0) instanceof SqlIdentifier name) {
      SqlOperator pam = PAMS.get(name.names.getLast());
      SqlIdentifier sequence = name.setName(name.names.size() - 1, "sequence");
      if (pam != null && !isColumn(name, sequence, call.operand(1))) {
        return pam.createCall(call.getParserPosition(), sequence, call.operand(1));
      }
    }
    return call.isA(SqlKind.QUERY) ? call : super.visit(call);
  }

  /** A search has its PAMs as if they were columns, so the nearer table wins. */
  private boolean isColumn(SqlIdentifier name, SqlIdentifier sequence, SqlNode value) {
    SqlIdentifier column = validator.column(scope, name);
    SqlIdentifier search = validator.column(scope, sequence);
    if (column == null
        || search == null
        || cannotBePam(value)
        || column.names.getFirst().equals(search.names.getFirst())) {
      return column != null;
    }
    int toColumn = stepsTo(column);
    int toSearch = stepsTo(search);
    if (toColumn == toSearch) {
      throw new Mistake(
          name,
          "\"%s\" could be the column of one table or the PAM of another. Put its table's name and a dot before it."
              .formatted(name));
    }
    return toColumn < toSearch;
  }

  /** A PAM is a constant text. {@code pam = g.pam} is a try to give one, and not a tautology. */
  private boolean cannotBePam(SqlNode value) {
    if (Trees.all(value).anyMatch(SqlIdentifier.class::isInstance)) {
      return Trees.all(value).noneMatch(Pams::isPam);
    }
    RelDataType type = validator.deriveType(scope, value);
    return SqlTypeUtil.isNumeric(type) || SqlTypeUtil.isBoolean(type);
  }

  /** How many scopes out the column's table is. */
  private int stepsTo(SqlIdentifier column) {
    SqlValidatorScope ofTable = Validator.scopeOfTable(scope, column);
    int steps = 0;
    for (SqlValidatorScope at = scope;
        !at.equals(ofTable) && at instanceof DelegatingScope inner;
        at = inner.getParent()) {
      steps++;
    }
    return steps;
  }
}
