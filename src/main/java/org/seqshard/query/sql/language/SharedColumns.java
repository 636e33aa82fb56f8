package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/**
 * Names the table of a column that USING has made one of two. Calcite knows such a column only in
 * its own query's select list and as a whole key of GROUP BY, and hides from the planner where it
 * comes from.
 */
final class SharedColumns {
  private final Validator validator;
  private final SqlIdentifier name;
  private final Predicate<SqlValidatorNamespace> hasColumn;

  private SharedColumns(Validator validator, SqlIdentifier name) {
    this(validator, name, table -> table.fieldExists(name.getSimple()));
  }

  private SharedColumns(
      Validator validator, SqlIdentifier name, Predicate<SqlValidatorNamespace> hasColumn) {
    this.validator = validator;
    this.name = name;
    this.hasColumn = hasColumn;
  }

  static void qualify(Validator validator, SqlSelect select) {
    if (hasUsing(select.getFrom())) {
      BareNames.replace(
          validator, select, true, (name, from) -> new SharedColumns(validator, name).in(from));
    }
    List<ListScope> outer = outerTables(validator.getWhereScope(select));
    if (outer.stream().map(SharedColumns::fromOf).anyMatch(SharedColumns::hasUsing)) {
      BareNames.replace(
          validator,
          select,
          false,
          (name, from) ->
              new SharedColumns(validator, name).meanings(from).isEmpty()
                      && !mayBePam(validator, name, from, outer)
                  ? inNearest(validator, outer, name)
                  : name);
    }
  }

  /** A search's own PAM comes before an outer column. */
  private static boolean mayBePam(
      Validator validator, SqlIdentifier name, @Nullable SqlNode from, List<ListScope> outer) {
    Predicate<SqlValidatorNamespace> isSearch =
        table -> table.fieldExists("sequence") && !table.fieldExists(name.getSimple());
    return Pams.isPam(name)
        && (!new SharedColumns(validator, name, isSearch).meanings(from).isEmpty()
            || outer.stream().flatMap(tables -> tables.getChildren().stream()).anyMatch(isSearch));
  }

  /** The name with its table's, if the select's USING has made it that of one column. */
  static SqlNode qualified(Validator validator, SqlSelect select, SqlIdentifier name) {
    return select.getFrom() instanceof SqlJoin from
        ? new SharedColumns(validator, name).in(from)
        : name;
  }

  /** Whether the name is that of a column that a USING outside the scope has made. */
  static boolean isOuter(Validator validator, SqlValidatorScope scope, SqlIdentifier name) {
    return name.isSimple() && !inNearest(validator, outerTables(scope), name).equals(name);
  }

  /** The nearest first. An ON or a LATERAL sees only some tables of its FROM. */
  private static List<ListScope> outerTables(SqlValidatorScope scope) {
    List<ListScope> found = new ArrayList<>();
    for (SqlValidatorScope at = scope;
        at instanceof DelegatingScope inner;
        at = inner.getParent()) {
      if (inner.getParent() instanceof ListScope tables) {
        found.add(tables);
      }
    }
    return found;
  }

  private static @Nullable SqlNode fromOf(ListScope tables) {
    return tables.getNode() instanceof SqlSelect select ? select.getFrom() : tables.getNode();
  }

  private static boolean hasUsing(@Nullable SqlNode from) {
    return from != null && !AllowList.joinsByName(from).isEmpty();
  }

  /** Calcite itself finds a column that just one table has. */
  private static SqlNode inNearest(Validator validator, List<ListScope> outer, SqlIdentifier name) {
    for (ListScope tables : outer) {
      List<SqlValidatorNamespace> having =
          tables.getChildren().stream()
              .filter(table -> table.fieldExists(name.getSimple()))
              .toList();
      if (!having.isEmpty()) {
        return having.size() == 1
            ? name
            : new SharedColumns(validator, name, having::contains).in(fromOf(tables));
      }
    }
    return name;
  }

  /** Whether a side of the join has several columns of the name, which may differ. */
  static boolean isAmbiguous(
      Validator validator, SqlJoin join, String name, @Nullable SqlNode where) {
    var column = new SharedColumns(validator, new SqlIdentifier(name, join.getParserPosition()));
    return column.mayDiffer(join.getLeft(), where) || column.mayDiffer(join.getRight(), where);
  }

  private boolean mayDiffer(SqlNode tables, @Nullable SqlNode where) {
    if (!(tables instanceof SqlJoin join) || meanings(join).size() < 2) {
      return false;
    }
    boolean twoSides = !meanings(join.getLeft()).isEmpty() && !meanings(join.getRight()).isEmpty();
    var equal = new EqualColumns(join, name.getSimple());
    boolean tied =
        shares(join, name)
            || (!join.getJoinType().generatesNullsOnLeft() && equal.followFrom(join.getCondition()))
            || (join.getJoinType() != JoinType.COMMA && equal.followFrom(where));
    return (twoSides && !tied)
        || mayDiffer(join.getLeft(), where)
        || mayDiffer(join.getRight(), where);
  }

  private static boolean shares(SqlJoin join, SqlIdentifier name) {
    return join.isNatural()
        || (join.getCondition() instanceof SqlNodeList using
            && SqlIdentifier.simpleNames(using).contains(name.getSimple()));
  }

  /** The name itself unless it has just one meaning. */
  private SqlNode in(@Nullable SqlNode tables) {
    List<SqlNode> meanings = meanings(tables);
    return meanings.size() == 1 ? meanings.getFirst() : name;
  }

  private List<SqlNode> meanings(@Nullable SqlNode tables) {
    if (!(tables instanceof SqlJoin join)) {
      return tables != null
              && hasColumn.test(Objects.requireNonNull(validator.getNamespace(tables)))
          ? List.of(
              new SqlIdentifier(
                  List.of(validator.nameOf(tables), name.getSimple()), name.getParserPosition()))
          : List.of();
    }
    List<SqlNode> left = meanings(join.getLeft());
    List<SqlNode> right = meanings(join.getRight());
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
