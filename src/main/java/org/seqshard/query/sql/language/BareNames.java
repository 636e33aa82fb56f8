package org.seqshard.query.sql.language;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Replaces the names that stand alone in a select's own clauses, unless they mean an alias. */
final class BareNames extends SqlShuttle {
  /** What to write for a name in a clause that sees these tables. */
  @FunctionalInterface
  interface Meaning {
    SqlNode of(SqlIdentifier name, @Nullable SqlNode tables);
  }

  private final Meaning meaning;
  private final @Nullable SqlNode from;
  private final Predicate<String> isAlias;

  private BareNames(Meaning meaning, @Nullable SqlNode from, Predicate<String> isAlias) {
    this.meaning = meaning;
    this.from = from;
    this.isAlias = isAlias;
  }

  /**
   * @param ownColumns whether the meanings are the select's own columns, which in GROUP BY come
   *     before an alias
   */
  static void replace(Validator validator, SqlSelect select, boolean ownColumns, Meaning meaning) {
    SqlNode from = select.getFrom();
    SqlNodeList items = select.getSelectList();
    Set<@Nullable String> aliases = new HashSet<>();
    var plain = new BareNames(meaning, from, _ -> false);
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

    var later = new BareNames(meaning, from, aliases::contains);
    select.setGroupBy((SqlNodeList) (ownColumns ? plain : later).in(select.getGroup()));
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

  private @Nullable SqlNode in(@Nullable SqlNode clause) {
    return clause == null ? null : clause.accept(this);
  }

  private void inConditions(@Nullable SqlNode tables) {
    if (tables instanceof SqlJoin join) {
      inConditions(join.getLeft());
      inConditions(join.getRight());
      if (join.getConditionType() == JoinConditionType.ON) {
        join.setOperand(5, new BareNames(meaning, join, isAlias).in(join.getCondition()));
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
    return name.isSimple() && !isAlias.test(name.getSimple()) ? meaning.of(name, from) : name;
  }
}
