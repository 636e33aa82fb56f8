package org.seqshard.query.sql.language;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Names the table of a column that USING has made one of two. Calcite knows such a column only in
 * the select list and as a whole key of GROUP BY, and hides from the planner where it comes from.
 */
final class SharedColumns extends SqlShuttle {
  private final Validator validator;
  private final SqlJoin from;
  private final Predicate<String> isAlias;

  private SharedColumns(Validator validator, SqlJoin from, Predicate<String> isAlias) {
    this.validator = validator;
    this.from = from;
    this.isAlias = isAlias;
  }

  static void qualify(Validator validator, SqlSelect select) {
    if (!(select.getFrom() instanceof SqlJoin from) || AllowList.joinsByName(from).isEmpty()) {
      return;
    }
    SqlNodeList items = select.getSelectList();
    Set<@Nullable String> aliases = new HashSet<>();
    var plain = new SharedColumns(validator, from, _ -> false);
    for (int i = 0; i < items.size(); i++) {
      SqlNode item = items.get(i);
      SqlNode qualified = Objects.requireNonNull(item.accept(plain));
      if (item instanceof SqlIdentifier column && !qualified.equals(item)) {
        items.set(i, SqlValidatorUtil.addAlias(qualified, column.getSimple()));
      } else {
        items.set(i, qualified);
        aliases.add(SqlValidatorUtil.alias(item));
      }
    }
    plain.inConditions(from);
    select.setWhere(plain.in(select.getWhere()));
    select.setGroupBy((SqlNodeList) plain.in(select.getGroup()));

    var later = new SharedColumns(validator, from, aliases::contains);
    select.setHaving(later.in(select.getHaving()));
    select.setQualify(later.in(select.getQualify()));
    SqlNodeList order = select.getOrderList();
    for (int i = 0; order != null && i < order.size(); i++) {
      // A name by itself means a star's column first.
      if (!(Validator.withoutDirection(order.get(i)) instanceof SqlIdentifier key
          && key.isSimple()
          && Stars.names(validator, select).contains(key.getSimple()))) {
        order.set(i, later.in(order.get(i)));
      }
    }
  }

  /** The name with its table's, if the select's USING has made it that of one column. */
  static SqlNode qualified(Validator validator, SqlSelect select, SqlIdentifier name) {
    return select.getFrom() instanceof SqlJoin from
        ? new SharedColumns(validator, from, _ -> false).visit(name)
        : name;
  }

  /** Whether a side of the join has several columns of the name, which may differ. */
  static boolean isAmbiguous(
      Validator validator, SqlJoin join, String name, @Nullable SqlNode where) {
    var columns = new SharedColumns(validator, join, _ -> false);
    var column = new SqlIdentifier(name, join.getParserPosition());
    return columns.mayDiffer(column, join.getLeft(), where)
        || columns.mayDiffer(column, join.getRight(), where);
  }

  private boolean mayDiffer(SqlIdentifier name, SqlNode tables, @Nullable SqlNode where) {
    if (!(tables instanceof SqlJoin join) || meanings(name, join).size() < 2) {
      return false;
    }
    boolean twoSides =
        !meanings(name, join.getLeft()).isEmpty() && !meanings(name, join.getRight()).isEmpty();
    var equal = new EqualColumns(join, name.getSimple());
    boolean tied =
        shares(join, name)
            || (!join.getJoinType().generatesNullsOnLeft() && equal.followFrom(join.getCondition()))
            || (join.getJoinType() != JoinType.COMMA && equal.followFrom(where));
    return (twoSides && !tied)
        || mayDiffer(name, join.getLeft(), where)
        || mayDiffer(name, join.getRight(), where);
  }

  private static boolean shares(SqlJoin join, SqlIdentifier name) {
    return join.isNatural()
        || (join.getCondition() instanceof SqlNodeList using
            && SqlIdentifier.simpleNames(using).contains(name.getSimple()));
  }

  private @Nullable SqlNode in(@Nullable SqlNode clause) {
    return clause == null ? null : clause.accept(this);
  }

  private void inConditions(SqlNode tables) {
    if (tables instanceof SqlJoin join) {
      inConditions(join.getLeft());
      inConditions(join.getRight());
      if (join.getConditionType() == JoinConditionType.ON) {
        join.setOperand(5, new SharedColumns(validator, join, isAlias).in(join.getCondition()));
      }
    }
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (call.getKind() == SqlKind.AS) {
      call.setOperand(0, in(call.operand(0)));
      return call;
    }
    return call.isA(SqlKind.QUERY) ? call : super.visit(call);
  }

  @Override
  public SqlNode visit(SqlIdentifier name) {
    List<SqlNode> meanings =
        name.isSimple() && !isAlias.test(name.getSimple()) ? meanings(name, from) : List.of();
    return meanings.size() == 1 ? meanings.getFirst() : name;
  }

  private List<SqlNode> meanings(SqlIdentifier name, SqlNode tables) {
    if (!(tables instanceof SqlJoin join)) {
      String table = validator.nameOf(tables);
      return Objects.requireNonNull(validator.getNamespace(tables)).fieldExists(name.getSimple())
          ? List.of(new SqlIdentifier(List.of(table, name.getSimple()), name.getParserPosition()))
          : List.of();
    }
    List<SqlNode> left = meanings(name, join.getLeft());
    List<SqlNode> right = meanings(name, join.getRight());
    return shares(join, name) && left.size() == 1 && right.size() == 1
        ? List.of(merged(validator, join, name.getSimple(), left.getFirst(), right.getFirst()))
        : Stream.concat(left.stream(), right.stream()).toList();
  }

  /** The one column that the join makes of two. An integer and a double make a double. */
  static SqlNode merged(
      Validator validator, SqlJoin join, String name, SqlNode left, SqlNode right) {
    if (join.getJoinType() == JoinType.FULL
        || isReal(validator, join.getLeft(), name) != isReal(validator, join.getRight(), name)) {
      return Objects.requireNonNull(
          validator.performUnconditionalRewrites(
              SqlStdOperatorTable.COALESCE.createCall(left.getParserPosition(), left, right),
              false));
    }
    return join.getJoinType() == JoinType.RIGHT ? right : left;
  }

  private static boolean isReal(Validator validator, SqlNode tables, String name) {
    if (tables instanceof SqlJoin join) {
      return isReal(validator, join.getLeft(), name) || isReal(validator, join.getRight(), name);
    }
    RelDataTypeField column =
        Objects.requireNonNull(validator.getNamespace(tables))
            .getRowType()
            .getField(name, true, false);
    return column != null && SqlTypeUtil.isApproximateNumeric(column.getType());
  }
}
