package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes out {@code *} and {@code t.*}. Calcite merges the wrong columns for USING if other items
 * come first, and gives a repeated column a name that a later one may have.
 */
final class Stars {
  private record Column(String name, SqlNode value) {}

  /** The columns of some tables, of which the first {@code beforeComma} precede the last comma. */
  private record Row(List<Column> columns, int beforeComma) {}

  private final Validator validator;
  private final SqlSelect select;
  private final SqlParserPos position;

  private Stars(Validator validator, SqlSelect select, SqlParserPos position) {
    this.validator = validator;
    this.select = select;
    this.position = position;
  }

  /** The select's items. Those that were written keep their names, so a repeat stays ambiguous. */
  static SqlNodeList writtenOut(Validator validator, SqlSelect select) {
    SqlNodeList items = select.getSelectList();
    List<String> given = new ArrayList<>();
    items.stream().map(SqlValidatorUtil::alias).filter(Objects::nonNull).forEach(given::add);
    given.addAll(names(validator, select));
    var names = new DistinctNames(given);
    var all = new SqlNodeList(items.getParserPosition());
    for (SqlNode item : items) {
      Optional<List<Column>> star = columns(validator, select, item);
      if (star.isEmpty()) {
        Optional.ofNullable(SqlValidatorUtil.alias(item)).ifPresent(names::ofGiven);
        all.add(item);
      }
      for (Column column : star.orElse(List.of())) {
        String name = names.ofGiven(column.name);
        boolean named = name.equals(SqlValidatorUtil.alias(column.value));
        all.add(named ? column.value : SqlValidatorUtil.addAlias(column.value, name));
      }
    }
    return all;
  }

  /** Those of the columns that the select's stars stand for. */
  static List<String> names(Validator validator, SqlSelect select) {
    return select.getSelectList().stream()
        .flatMap(item -> names(columns(validator, select, item).orElse(List.of())).stream())
        .toList();
  }

  /** Empty if the item is no star, or one without a table, which Calcite will report. */
  private static Optional<List<Column>> columns(
      Validator validator, SqlSelect select, SqlNode item) {
    if (!(item instanceof SqlIdentifier star && star.isStar())) {
      return Optional.empty();
    }
    var stars = new Stars(validator, select, star.getParserPosition());
    return star.names.size() == 1
        ? Optional.ofNullable(select.getFrom()).map(from -> stars.of(from).columns)
        : Optional.ofNullable(stars.find(validator.getWhereScope(select), star))
            .map(table -> stars.of(star.names.getFirst(), table));
  }

  private @Nullable SqlValidatorNamespace find(SqlValidatorScope scope, SqlIdentifier star) {
    var resolved = new SqlValidatorScope.ResolvedImpl();
    scope.resolve(
        star.skipLast(1).names, validator.getCatalogReader().nameMatcher(), false, resolved);
    return star.names.size() == 2 && resolved.count() == 1 ? resolved.only().namespace : null;
  }

  private Row of(SqlNode tables) {
    if (!(tables instanceof SqlJoin join)) {
      String name = validator.nameOf(tables);
      return new Row(of(name, Objects.requireNonNull(validator.getNamespace(tables))), 0);
    }
    Row first = of(join.getLeft());
    List<Column> left = new ArrayList<>(first.columns);
    List<Column> right = new ArrayList<>(of(join.getRight()).columns);
    int beforeComma = join.getJoinType() == JoinType.COMMA ? left.size() : first.beforeComma;
    List<Column> shared = new ArrayList<>();
    for (String name : sharedNames(join, left, right)) {
      int inLeft = names(left).indexOf(name);
      int inRight = names(right).indexOf(name);
      if (inLeft >= 0 && inRight >= 0) {
        beforeComma = inLeft < beforeComma ? 0 : beforeComma;
        SqlNode value =
            SharedColumns.merged(
                validator, join, name, left.remove(inLeft).value, right.remove(inRight).value);
        shared.add(new Column(name, value));
      }
    }
    left.addAll(beforeComma, shared);
    left.addAll(right);
    return new Row(left, beforeComma);
  }

  private static List<String> sharedNames(SqlJoin join, List<Column> left, List<Column> right) {
    if (join.isNatural()) {
      return names(left).stream().filter(names(right)::contains).toList();
    }
    return join.getCondition() instanceof SqlNodeList using
        ? SqlIdentifier.simpleNames(using)
        : List.of();
  }

  /** A column can be read only by its name, so the table's repeated names are changed. */
  private List<Column> of(String name, SqlValidatorNamespace table) {
    List<String> given = table.getRowType().getFieldNames();
    List<String> names = given.stream().map(new DistinctNames(given)::ofGiven).toList();
    if (!names.equals(given)) {
      refuseRepeatedName(name, given);
      validator.rename(table, names);
    }
    return names.stream()
        .map(column -> new Column(column, new SqlIdentifier(List.of(name, column), position)))
        .toList();
  }

  /** Once the later columns are renamed, such a name would pass for that of the first. */
  private void refuseRepeatedName(String table, List<String> columns) {
    for (SqlNode part : Trees.all(select).toList()) {
      if (part instanceof SqlIdentifier name
          && (name.isSimple() || name.names.getFirst().equals(table))
          && Collections.frequency(columns, name.names.getLast()) > 1
          && Trees.all(select.getFrom()).noneMatch(name::equals)) {
        throw new Mistake(
            name,
            "\"%s\" is ambiguous: its table has several columns of that name. Rename one."
                .formatted(name));
      }
    }
  }

  private static List<String> names(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
