package org.seqshard.query.sql.language;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.linq4j.Ord;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.AggregatingScope;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.util.Litmus;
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
          SqlKind.PLUS, SqlKind.MINUS, SqlKind.TIMES, SqlKind.DIVIDE, SqlKind.SUM, SqlKind.AVG);

  private static final Set<SqlKind> SPREADS =
      EnumSet.of(SqlKind.VAR_POP, SqlKind.VAR_SAMP, SqlKind.STDDEV_POP, SqlKind.STDDEV_SAMP);

  private static final Set<SqlKind> NULL_TESTS =
      EnumSet.of(SqlKind.IS_NULL, SqlKind.IS_NOT_NULL, SqlKind.COUNT);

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

  /** Those being validated, the innermost first. */
  private final Deque<SqlSelect> selects = new ArrayDeque<>();

  private final IdentityHashMap<SqlValidatorNamespace, String> tableNames = new IdentityHashMap<>();

  private boolean metAmbiguousUsing;
  private boolean metSharedNameInOn;

  Validator(CalciteCatalogReader tables) {
    super(
        new Operators(),
        tables,
        tables.getTypeFactory(),
        Config.DEFAULT
            .withConformance(new Dialect())
            .withIdentifierExpansion(true)
            .withTypeCoercionFactory(Coercion::new));
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode expression) {
    if (expression instanceof SqlCall call && getValidatedNodeTypeIfKnown(call) == null) {
      if (call.isA(COMPARISONS)
          || call.isA(
              Set.of(SqlKind.GREATEST_PG, SqlKind.LEAST_PG, SqlKind.GREATEST, SqlKind.LEAST))
          || call.getOperator() instanceof SqlQuantifyOperator) {
        checkComparable(scope, call);
      } else if (call.isA(ARITHMETIC)
          || call.isA(SPREADS)
          || Set.of(Functions.MOD, Functions.REMAINDER).contains(call.getOperator())) {
        checkNumbers(scope, call);
      } else if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))) {
        allowTruthAsInteger(scope, call);
      } else if (call.getOperator().equals(Functions.OUTER_TOTAL)) {
        OuterTotals.Moved moved = OuterTotals.find(scope, call);
        setValidatedNodeType(call, deriveType(getSelectScope(moved.select()), moved.aggregate()));
      }
    }
    RelDataType type = super.deriveType(scope, expression);
    if (expression instanceof SqlCall call && LocusCall.relatesLoci(call.getOperator())) {
      checkStrands(scope, call);
    }
    if (expression instanceof SqlCall test && test.isA(NULL_TESTS)) {
      keepCast(test);
    }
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
      return checkWindow(scope, over, type);
    }
    return type;
  }

  /**
   * Calcite would not make a cast that cannot be NULL just to test it, and so hide its failure. The
   * test gets a copy, since an alias stands for the select list's own node.
   */
  private void keepCast(SqlCall test) {
    for (int i = 0; i < test.operandCount(); i++) {
      if (!(test.operand(i) instanceof SqlCall cast) || cast.getKind() != SqlKind.CAST) {
        continue;
      }
      RelDataType from = getValidatedNodeTypeIfKnown(cast.operand(0));
      RelDataType to = getValidatedNodeTypeIfKnown(cast);
      if (from != null && to != null && !to.isNullable() && Converter.canFail(from, to)) {
        SqlCall copy = SqlNode.clone(cast);
        setValidatedNodeType(copy, typeFactory.createTypeWithNullability(to, true));
        test.setOperand(i, copy);
      }
    }
  }

  /** Calcite has no such cast, and does not check a call whose type is known. */
  private void allowTruthAsInteger(SqlValidatorScope scope, SqlCall cast) {
    RelDataType to = deriveType(scope, cast.operand(1));
    if (SqlTypeUtil.isIntType(to) && !SqlUtil.isNullLiteral(cast.operand(0), false)) {
      RelDataType from = deriveType(scope, cast.operand(0));
      if (SqlTypeUtil.isBoolean(from)) {
        setValidatedNodeType(cast, typeFactory.createTypeWithNullability(to, true));
      }
    }
  }

  @Override
  protected void validateSelect(SqlSelect select, RelDataType target) {
    SharedColumns.qualify(this, select);
    if (Trees.parts(select.getGroup()).stream()
        .flatMap(Aliases::keys)
        .anyMatch(SqlNumericLiteral.class::isInstance)) {
      // Only a key's number needs this so early: the names of a star's columns are no aliases.
      select.setSelectList(Stars.writtenOut(this, select));
    }
    Aliases.preferToOuterColumns(this, select);
    Pams.resolve(this, select);
    OuterColumns.wrap(this, select);
    checkOwnAggregates(select);
    selects.push(select);
    super.validateSelect(select, target);
    selects.pop();
    if (select.getGroup() != null) {
      select.getGroup().forEach(Validator::checkRollup);
    }
    nameAfterFunctions(select);
  }

  @Override
  protected RelDataType validateSelectList(
      SqlNodeList items, SqlSelect select, RelDataType target) {
    return super.validateSelectList(Stars.writtenOut(this, select), select, target);
  }

  /** Done last, so that only the readers of the select see these names, and not its own clauses. */
  private void nameAfterFunctions(SqlSelect select) {
    SqlValidatorNamespace table = Objects.requireNonNull(getNamespace(select));
    List<String> given = table.getRowType().getFieldNames();
    var distinct = new DistinctNames(given);
    List<String> names = new ArrayList<>(given);
    for (int i = 0; i < names.size(); i++) {
      String function = functionOf(select.getSelectList().get(i));
      if (function != null && SqlUtil.isGeneratedAlias(given.get(i))) {
        names.set(i, distinct.ofMadeUp(function));
      } else {
        distinct.ofGiven(given.get(i));
      }
    }
    rename(table, names);
  }

  private static @Nullable String functionOf(SqlNode item) {
    return switch (item) {
      case SqlCall call when call.isA(Set.of(SqlKind.AS, SqlKind.OVER, SqlKind.FILTER)) ->
          functionOf(call.operand(0));
      case SqlCall call
          when call.getOperator() instanceof SqlFunction function
              && Operators.FUNCTION_NAMES.contains(Operators.name(function)) ->
          Operators.name(function);
      default -> null;
    };
  }

  @Override
  protected void registerNamespace(
      @Nullable SqlValidatorScope scope,
      @Nullable String name,
      SqlValidatorNamespace table,
      boolean nullable) {
    super.registerNamespace(scope, name, table, nullable);
    if (name != null) {
      tableNames.put(table, name);
    }
  }

  /** The name that Calcite makes up for a LATERAL subquery is not in the query. */
  String nameOf(SqlNode table) {
    return Objects.requireNonNullElseGet(
        SqlValidatorUtil.alias(table), () -> tableNames.get(getNamespace(table)));
  }

  void rename(SqlValidatorNamespace table, List<String> names) {
    RelDataType type = table.getRowType();
    if (!names.equals(type.getFieldNames())) {
      table.setType(typeFactory.createStructType(RelOptUtil.getFieldTypeList(type), names));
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

  /** Calcite repeats an operand of these two, and would take a subquery in it for one query. */
  @Override
  protected @Nullable SqlNode performUnconditionalRewrites(
      @Nullable SqlNode node, boolean underFrom) {
    SqlNode rewritten = super.performUnconditionalRewrites(node, underFrom);
    return rewritten instanceof SqlCase && !(node instanceof SqlCase)
        ? Trees.copy(rewritten)
        : rewritten;
  }

  /** The name with its table's before it; null unless it is that of just one column. */
  @Nullable SqlIdentifier column(SqlValidatorScope scope, SqlIdentifier name) {
    try {
      return scope.fullyQualify(name).identifier;
    } catch (CalciteContextException e) {
      // Looking a name up validates its tables, and a mistake in those is reported only once.
      if (!name.getParserPosition().overlaps(new SqlParserPos(e.getPosLine(), e.getPosColumn()))) {
        throw e;
      }
      return null;
    }
  }

  /** The scope whose FROM has the table of a column that is named with it. */
  static SqlValidatorScope scopeOfTable(SqlValidatorScope scope, SqlIdentifier column) {
    var resolved = new SqlValidatorScope.ResolvedImpl();
    scope.resolve(
        column.names.subList(0, 1), SqlNameMatchers.withCaseSensitive(true), false, resolved);
    return Objects.requireNonNull(resolved.only().scope);
  }

  static boolean isSame(SqlNode a, SqlNode b) {
    return a.equalsDeep(b, Litmus.IGNORE);
  }

  /** Calcite's own refuses a window in a subquery, and takes too many names for aliases. */
  @Override
  protected void validateHavingClause(SqlSelect select) {
    SqlNode written = select.getHaving();
    if (written == null) {
      return;
    }
    var scope = (AggregatingScope) getSelectScope(select);
    SqlNode having = expand(Aliases.inHaving(this, select, written), scope);
    select.setHaving(having);
    if (Trees.own(having).anyMatch(part -> part.getKind() == SqlKind.OVER)) {
      throw new Mistake(written, "HAVING cannot test a window. Use QUALIFY.");
    }
    inferUnknownTypes(typeFactory.createSqlType(SqlTypeName.BOOLEAN), scope, having);
    // The keys of GROUP BY have their casts by now, so a copy of one needs them too.
    RelDataType type = deriveType(scope, having);
    scope.checkAggregateExpr(having, true);
    having.validate(this, scope);
    if (!SqlTypeUtil.inBooleanFamily(type)) {
      throw new Mistake(written, "HAVING needs a condition.");
    }
  }

  @Override
  protected void validateQualifyClause(SqlSelect select) {
    SqlNode qualify = select.getQualify();
    if (qualify != null) {
      select.setQualify(Aliases.spareColumns(this, select, qualify));
    }
    super.validateQualifyClause(select);
    if (qualify != null && getSelectScope(select) instanceof AggregatingScope groups) {
      // Calcite would read the column that the groups have in the same place.
      groups.checkAggregateExpr(Objects.requireNonNull(select.getQualify()), true);
    }
  }

  /**
   * A key that is an item of the select list needs no second check, which for a window or a FILTER
   * Calcite would fail under DISTINCT.
   */
  @Override
  protected void validateOrderList(SqlSelect select) {
    SqlNodeList written = select.getOrderList();
    if (written == null) {
      return;
    }
    var keys = new SqlNodeList(written.getParserPosition());
    for (SqlNode key : written) {
      SqlNode spared = Aliases.withoutRepeats(select, Aliases.spareColumns(this, select, key));
      select.setOrderBy(SqlNodeList.of(spared));
      if (!select.isDistinct() || !isSelected(select, spared)) {
        super.validateOrderList(select);
      }
      keys.addAll(Objects.requireNonNull(select.getOrderList()));
    }
    select.setOrderBy(keys);
  }

  static SqlNode withoutDirection(SqlNode key) {
    return key.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))
        ? withoutDirection(((SqlCall) key).operand(0))
        : key;
  }

  private boolean isSelected(SqlSelect select, SqlNode key) {
    SqlNode value = expandOrderExpr(select, withoutDirection(key));
    // The items have their casts by now, so a copy of one needs them too.
    SqlValidatorScope scope = getOrderScope(select);
    inferUnknownTypes(unknownType, scope, value);
    deriveType(scope, value);
    for (SqlNode part : Trees.own(value).toList()) {
      if (part instanceof SqlWindow window) {
        Stream.concat(window.getPartitionList().stream(), window.getOrderList().stream())
            .forEach(windowKey -> deriveType(scope, withoutDirection(windowKey)));
      }
    }
    return select.getSelectList().stream().anyMatch(item -> isSame(SqlUtil.stripAs(item), value));
  }

  /** Refuses what {@link OuterTotals} could not move to the query that it belongs to. */
  private void checkOwnAggregates(SqlSelect select) {
    SqlValidatorScope scope = getWhereScope(select);
    List<SqlNode> parts =
        Stream.of(
                select.getSelectList(),
                select.getWhere(),
                select.getHaving(),
                select.getOrderList(),
                select.getQualify())
            .flatMap(Trees::own)
            .toList();
    Set<SqlNode> others = Sets.newIdentityHashSet();
    for (SqlNode part : parts) {
      if (!(part instanceof SqlCall call)) {
        continue;
      }
      if (call.isA(Set.of(SqlKind.OVER, SqlKind.FILTER))) {
        others.add(call.operand(0));
      }
      List<SqlIdentifier> columns =
          Operators.isAggregate(call) && !others.contains(call)
              ? OuterTotals.columnsIn(call)
              : List.of();
      if (!columns.isEmpty()
          && columns.stream()
              .map(name -> column(scope, name))
              .allMatch(column -> column != null && !scopeOfTable(scope, column).equals(scope))) {
        throw OuterTotals.misplaced(call);
      }
    }
  }

  /**
   * Conversion would hide these mistakes, by writing out the one and simplifying around the other.
   * Gives the window's true type: Calcite forgets here that a ROLLUP makes its keys NULL.
   */
  private RelDataType checkWindow(SqlValidatorScope scope, SqlCall over, RelDataType type) {
    SqlCall function = over.operand(0);
    if (function.isA(SPREADS) || Functions.PUBLIC.contains(function.getOperator())) {
      throw new Mistake(
          function,
          Operators.name(function.getOperator())
              + " does not work with OVER. Use GROUP BY, and join the groups back.");
    }
    List<SqlNode> rolledUp =
        scope.getNode() instanceof SqlSelect select
            ? Trees.parts(select.getGroup()).stream()
                .filter(key -> key.getKind() == SqlKind.ROLLUP)
                .flatMap(Aliases::keys)
                .toList()
            : List.of();
    Predicate<SqlNode> isRolledUp = part -> rolledUp.stream().anyMatch(key -> isSame(key, part));
    // Calcite takes a default to rule out NULL, though the other row's own value may be NULL.
    if (function.isA(Set.of(SqlKind.LEAD, SqlKind.LAG))
        && !type.isNullable()
        && (passesOn(function.operand(0), isRolledUp)
            || deriveType(scope, function.operand(0)).isNullable()
            || deriveType(scope, function.operand(1)).isNullable())) {
      throw new Mistake(
          function,
          "lag and lead take no default for a value that can be NULL. Leave it out, or write lead(coalesce(score, 0), 1, 0).");
    }
    if (function.isA(Set.of(SqlKind.COUNT, SqlKind.LEAD, SqlKind.LAG))
        || Trees.own(function).noneMatch(isRolledUp)) {
      return type;
    }
    RelDataType nullable = typeFactory.createTypeWithNullability(type, true);
    setValidatedNodeType(over, nullable);
    setValidatedNodeType(function, nullable);
    return nullable;
  }

  /** Whether the value is NULL where some part of it that passes the test is. */
  private static boolean passesOn(SqlNode value, Predicate<SqlNode> isNull) {
    boolean absorbs =
        value instanceof SqlCase || (value instanceof SqlCall call && Operators.isAggregate(call));
    return isNull.test(value)
        || (!absorbs && Trees.parts(value).stream().anyMatch(part -> passesOn(part, isNull)));
  }

  /** Calcite lets USING compare anything. */
  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    if (Precedence.mayMeanAnother(this, join)) {
      metSharedNameInOn = true;
      throw new Mistake(
          join,
          "This ON has a name that a table before the comma and another both have. Give the tables aliases that differ, and name the table.");
    }
    super.validateJoin(join, scope);
    for (String name : Objects.requireNonNullElse(usingNames(join), List.<String>of())) {
      if (SharedColumns.isAmbiguous(this, join, name, selects.element().getWhere())) {
        metAmbiguousUsing = true;
        throw new Mistake(
            join,
            "Several tables on one side of this join have the column \"%s\". Write ON, and name the table."
                .formatted(name));
      }
      SqlNode before = Precedence.beforeComma(join);
      if (join.isNatural()
          && before != null
          && Objects.requireNonNull(getNamespace(before))
              .getRowType()
              .getFieldNames()
              .contains(name)) {
        throw new Mistake(
            join,
            "A table before the comma also has the column \"%s\". Write ON in place of NATURAL."
                .formatted(name));
      }
      checkComparable(
          join,
          Stream.of(join.getLeft(), join.getRight())
              .map(
                  side ->
                      Objects.requireNonNull(getNamespace(side))
                          .getRowType()
                          .getField(name, true, false))
              .filter(Objects::nonNull)
              .map(RelDataTypeField::getType)
              .toList());
    }
  }

  /** If so, the query may be valid once its commas bind more loosely than USING. */
  boolean metAmbiguousUsing() {
    return metAmbiguousUsing;
  }

  boolean metSharedNameInOn() {
    return metSharedNameInOn;
  }

  /** INTERSECT and EXCEPT compare their sides, which Calcite would make text of. */
  @Override
  protected void validateNamespace(SqlValidatorNamespace namespace, RelDataType target) {
    if (namespace.getNode() instanceof SqlCall set
        && set.isA(Set.of(SqlKind.INTERSECT, SqlKind.EXCEPT))) {
      checkComparable(
          set,
          set.getOperandList().stream()
              .map(side -> Objects.requireNonNull(getNamespace(side)).getRowType())
              .toList());
    }
    super.validateNamespace(namespace, target);
  }

  /** A bare {@code strand} might be found in another table than the locus beside it. */
  private void checkStrands(SqlValidatorScope scope, SqlCall call) {
    if (call.operandCount() <= LocusCall.plainOperands(call.getOperator())) {
      return;
    }
    for (SqlNode operand : call.getOperandList().subList(0, 2)) {
      SqlIdentifier locus = operand instanceof SqlIdentifier name ? column(scope, name) : null;
      if (locus != null
          && !locus.isSimple()
          && locus.names.getLast().equals("locus")
          && column(scope, locus.setName(locus.names.size() - 1, "strand")) == null) {
        throw new Mistake(
            operand, "Comparing strands needs a column named locus beside one named strand.");
      }
    }
  }

  private static boolean takesALocus(SqlCall call) {
    return call.isA(TAKING_A_LOCUS)
        || call.isA(COMPARISONS)
        || call.getOperator() instanceof Function
        || Set.of(Functions.COVERED_BASES, Functions.OUTER_TOTAL, OuterColumns.OUTER_COLUMN)
            .contains(call.getOperator());
  }

  private void checkComparable(SqlValidatorScope scope, SqlCall call) {
    checkComparable(
        call,
        call.getOperandList().stream()
            .flatMap(
                operand -> (operand instanceof SqlNodeList list ? list : List.of(operand)).stream())
            .filter(operand -> !SqlUtil.isNullLiteral(operand, false))
            .map(operand -> deriveType(scope, operand))
            .toList());
  }

  /** Rows and subqueries are compared column by column. */
  private static void checkComparable(SqlNode comparison, List<RelDataType> types) {
    Map<Integer, String> kinds = new HashMap<>();
    for (RelDataType type : types) {
      for (Ord<RelDataType> column :
          Ord.zip(type.isStruct() ? RelOptUtil.getFieldTypeList(type) : List.of(type))) {
        String kind = kind(column.e);
        String first = kind.isEmpty() ? null : kinds.putIfAbsent(column.i, kind);
        if (first != null && !first.equals(kind)) {
          throw new Mistake(
              comparison,
              "This compares %s with %s. Text needs single quotes, and CAST converts a value."
                  .formatted(first, kind));
        }
      }
    }
  }

  private void checkNumbers(SqlValidatorScope scope, SqlCall call) {
    for (SqlNode operand : call.getOperandList()) {
      if (!SqlUtil.isNullLiteral(operand, false) && Types.isText(deriveType(scope, operand))) {
        throw new Mistake(
            operand, "This is text where a number is needed. Use CAST(... AS DOUBLE).");
      }
    }
  }

  /** In a user's words; empty for NULL. */
  private static String kind(RelDataType type) {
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
