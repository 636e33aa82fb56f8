package org.seqshard.query.sql.language;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptTable;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.hint.RelHint;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.Util;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.scan.AfterCommaRel;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Types;

/** Converts a validated query to operators. */
final class Converter extends SqlToRelConverter {
  /**
   * Nothing is simplified or pruned yet, because every name in the query is still to be checked.
   */
  private static final Config CONFIG =
      config()
          .withInSubQueryThreshold(Integer.MAX_VALUE)
          .withRemoveSortInSubQuery(false)
          .addRelBuilderConfigTransform(
              builder ->
                  builder.withSimplify(false).withBloat(-1).withPruneInputOfAggregate(false));

  private static final Pattern NO_KEY = Pattern.compile("Identifier '(.*)' is not a group expr");

  private final List<RelNode> selects = new ArrayList<>();
  private final IdentityHashMap<SqlNode, Grouping> groupings = new IdentityHashMap<>();
  private final Map<Blackboard, GroupingOperands> groupingOperands = new HashMap<>();
  private final Map<CorrelationId, SqlNode> selectsOfOuterRows = new HashMap<>();
  private final Map<SqlParserPos, Integer> places = new HashMap<>();
  private final Map<List<SqlParserPos>, Integer> selectNumbers = new HashMap<>();

  /** Of the table being converted. It is the same for each reader of a WITH. */
  private int place;

  /**
   * A GROUP BY whose select is being converted.
   *
   * @param totals what subqueries have in place of its aggregates, with the column of each
   */
  private record Grouping(RelNode groups, Blackboard select, Map<RexNode, Integer> totals) {}

  Converter(Validator validator, CalciteCatalogReader tables, RelOptCluster cluster) {
    super(null, validator, tables, cluster, Converter::convertlet, CONFIG);
  }

  /** Each SELECT as it was written, though conversion may have dropped it. */
  List<RelNode> selects() {
    return selects;
  }

  /** Marks each inner SELECT, so that its copies can be told from other ones. */
  @Override
  protected RelRoot convertQueryRecursive(
      SqlNode query, boolean top, @Nullable RelDataType target) {
    RelRoot root = super.convertQueryRecursive(query, top, target);
    if (top || !(query instanceof SqlSelect select)) {
      return root;
    }
    // The SELECT that Calcite puts around a UNION with ORDER BY or LIMIT has no position of its
    // own.
    List<SqlParserPos> position =
        Stream.of(select, select.getOrderList(), select.getOffset(), select.getFetch())
            .filter(Objects::nonNull)
            .map(SqlNode::getParserPosition)
            .toList();
    int number = selectNumbers.computeIfAbsent(position, _ -> selectNumbers.size() + 1);
    return root.withRel(new OnceRel(root.rel, number));
  }

  /** Calcite's own looks for a sort at the top, where an inner query has its mark. */
  @Override
  public RelRoot convertWith(SqlWith with, boolean top) {
    return top ? super.convertWith(with, true) : convertQueryRecursive(with.body, false, null);
  }

  @Override
  public RelNode convertSelect(SqlSelect select, boolean top) {
    RelNode converted = super.convertSelect(select, top);
    Grouping grouping = groupings.remove(select);
    if (grouping != null
        && Objects.requireNonNull(validator).isAggregate(select)
        && validator.getSelectScope(select) instanceof AggregatingSelectScope scope) {
      converted = readingGroups(converted, grouping, scope);
      if (scope.resolved.get().groupSets.size() > 1) {
        converted = allowingNull(converted, validator.getValidatedNodeType(select));
      }
    }
    selects.add(converted);
    return converted;
  }

  /** Validation does not look at what a subquery reads of its outer query's groups. */
  RelRoot convert(SqlNode query) {
    try {
      return convertQuery(query, false, true);
    } catch (RuntimeException | AssertionError e) {
      Matcher column = NO_KEY.matcher(String.valueOf(Throwables.getRootCause(e).getMessage()));
      if (!column.matches()) {
        throw e;
      }
      throw new Mistake(
          query,
          "A subquery reads %s, which is no key of the outer GROUP BY. Make it one, or put the groups in a WITH."
              .formatted(column.group(1)));
    }
  }

  /**
   * Validation takes a key for nullable if it reads a key of a ROLLUP, though it stands outside.
   */
  private RelNode allowingNull(RelNode rows, RelDataType validated) {
    List<RexNode> columns = new ArrayList<>(rexBuilder.identityProjects(rows.getRowType()));
    for (RelDataTypeField field : validated.getFieldList()) {
      RexNode column = columns.get(field.getIndex());
      if (field.getType().isNullable() && !column.getType().isNullable()) {
        columns.set(field.getIndex(), rexBuilder.makeAbstractCast(field.getType(), column, false));
      }
    }
    return RexUtil.isIdentity(columns, rows.getRowType())
        ? rows
        : LogicalProject.create(
            rows, List.of(), columns, rows.getRowType().getFieldNames(), Set.of());
  }

  @Override
  protected void convertFrom(
      Blackboard select, @Nullable SqlNode from, @Nullable List<String> names) {
    if (from instanceof SqlIdentifier table) {
      place = places.computeIfAbsent(table.getParserPosition(), _ -> places.size());
    }
    super.convertFrom(select, from, names);
    if (from instanceof SqlJoin join && join.getJoinType().generatesNullsOnLeft()) {
      markIfAfterComma(select, join);
    }
  }

  @Override
  protected RelNode createJoin(
      Blackboard tables, RelNode left, RelNode right, RexNode condition, JoinRelType type) {
    RelNode joined = super.createJoin(tables, left, right, condition, type);
    return joined instanceof Correlate lateral
        ? LateralOn.mended(
            lateral, row -> tables.scope.getNode().equals(selectsOfOuterRows.get(row)))
        : joined;
  }

  private void markIfAfterComma(Blackboard select, SqlJoin join) {
    SqlNode before = Precedence.beforeComma(join);
    if (before != null) {
      int columns = Objects.requireNonNull(validator).getValidatedNodeType(before).getFieldCount();
      select.setRoot(new AfterCommaRel(Objects.requireNonNull(select.root), columns), false);
    }
  }

  @Override
  public RelNode toRel(RelOptTable table, List<RelHint> hints) {
    RelNode leaf = super.toRel(table, hints);
    return leaf instanceof ScanRel scan && scan.spec().left().matches()
        ? new ScanRel(cluster, scan.spec().withSide(false, scan.spec().left().at(place)))
        : leaf;
  }

  @Override
  protected void convertAgg(
      Blackboard block, SqlSelect select, List<SqlNode> orderKeys, List<SqlNode> extras) {
    var scope = (AggregatingSelectScope) block.getValidator().getSelectScope(select);
    List<SqlNode> clauses =
        Stream.of(select.getSelectList(), orderKeys, extras, Trees.parts(select.getHaving()))
            .<SqlNode>flatMap(List::stream)
            .toList();
    groupingOperands.put(block, new GroupingOperands(scope.resolved.get().groupExprList, clauses));
    if (extras.isEmpty()
        && Trees.own(select.getHaving()).anyMatch(part -> part.isA(SqlKind.QUERY))) {
      convertWithSpareColumn(block, select, orderKeys);
    } else {
      super.convertAgg(block, select, orderKeys, extras);
    }
  }

  /**
   * If a later subquery of the HAVING reads a key, Calcite needs a projection on top. It makes none
   * for just the groups' columns, so it is given one more column, which is then dropped.
   */
  private void convertWithSpareColumn(Blackboard block, SqlSelect select, List<SqlNode> orderKeys) {
    SqlNode spare = SqlLiteral.createBoolean(true, SqlParserPos.ZERO);
    super.convertAgg(block, select, orderKeys, List.of(spare));
    Project wider = (Project) Objects.requireNonNull(block.root);
    RelNode groups = wider.getInput();
    List<RexNode> columns = Util.skipLast(wider.getProjects());
    List<String> names = Util.skipLast(wider.getRowType().getFieldNames());
    block.setRoot(
        RexUtil.isIdentity(columns, groups.getRowType())
                && names.equals(groups.getRowType().getFieldNames())
            ? groups
            : LogicalProject.create(groups, List.of(), columns, names, wider.getVariablesSet()),
        false);
  }

  @Override
  protected RelNode createAggregate(
      Blackboard select,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> groupSets,
      List<AggregateCall> calls) {
    groupingOperands.remove(select);
    for (AggregateCall call : calls) {
      if (call.getAggregation().getKind() == SqlKind.GROUPING
          && !keys.asSet().containsAll(call.getArgList())) {
        throw new Mistake(
            select.scope.getNode(),
            "grouping takes only keys of GROUP BY, written as they are there.");
      }
    }
    // Calcite's rewrites fail for a group without columns.
    RelNode groups =
        super.createAggregate(
            select,
            keys,
            groupSets,
            keys.isEmpty() && calls.isEmpty() ? List.of(countOfRows(select)) : calls);
    // A second one is for DISTINCT.
    groupings.putIfAbsent(select.scope.getNode(), new Grouping(groups, select, new HashMap<>()));
    return groups;
  }

  private static AggregateCall countOfRows(Blackboard select) {
    return AggregateCall.create(
        SqlStdOperatorTable.COUNT,
        false,
        false,
        false,
        List.of(),
        List.of(),
        -1,
        null,
        RelCollations.EMPTY,
        false,
        Objects.requireNonNull(select.root),
        null,
        null);
  }

  /** Notes whose row each correlated column reads, and stands in for outer aggregates. */
  @Override
  protected @Nullable RexNode convertExtendedExpression(SqlNode node, Blackboard select) {
    GroupingOperands operands = groupingOperands.get(select);
    RexNode key = operands == null ? null : operands.valueOf(node, select);
    if (key != null) {
      return key;
    }
    if (node instanceof SqlIdentifier name && !name.isStar()) {
      RexNode column = name.accept(select);
      if (column instanceof RexFieldAccess access
          && access.getReferenceExpr() instanceof RexCorrelVariable row) {
        SqlIdentifier qualified = select.scope.fullyQualify(name).identifier;
        SqlNode owner = Validator.scopeOfTable(select.scope, qualified).getNode();
        NestedLateral.checkOuterColumn(name, select.scope, owner);
        NestedLateral.checkPlace(
            name, access.getField().getIndex(), (Validator) select.getValidator(), owner);
        selectsOfOuterRows.put(row.id, owner);
      }
      return column;
    }
    if (node instanceof SqlCall call && call.getOperator().equals(Functions.OUTER_TOTAL)) {
      OuterTotals.Moved moved = OuterTotals.find(select.scope, call);
      Grouping outer = groupings.get(moved.select());
      if (outer == null
          || !(outer.select.convertExpression(moved.aggregate()) instanceof RexInputRef total)) {
        throw OuterTotals.misplaced(call);
      }
      RexNode standIn =
          rexBuilder.makeCall(
              total.getType(),
              Functions.OUTER_TOTAL,
              List.of(select.convertExpression(call.operand(0))));
      outer.totals.put(standIn, total.getIndex());
      return standIn;
    }
    return null;
  }

  /**
   * A subquery above a GROUP BY reads its keys and aggregates. Calcite renumbers only the first
   * column that the subquery reads, and leaves the others with their places in FROM. It also
   * declares the row only for the first subquery of a HAVING.
   */
  private RelNode readingGroups(RelNode operator, Grouping grouping, AggregatingSelectScope scope) {
    if (operator.equals(grouping.groups) || operator.getInputs().isEmpty()) {
      return operator;
    }
    RelNode input = readingGroups(operator.getInput(0), grouping, scope);
    AggregatingSelectScope.Resolved keys = scope.resolved.get();
    RelDataType groups = grouping.groups.getRowType();
    Set<CorrelationId> rows = new HashSet<>();
    CorrelationId ofTotals = cluster.createCorrel();
    var toGroups =
        new RexShuttle() {
          private boolean inSubQuery;

          @Override
          public RexNode visitFieldAccess(RexFieldAccess access) {
            if (!(access.getReferenceExpr() instanceof RexCorrelVariable row)
                || !scope.getNode().equals(selectsOfOuterRows.get(row.id))) {
              return access;
            }
            if (keys.groupSets.size() > 1) {
              // The subquery has been simplified as if the keys were never NULL.
              throw new SeqshardException(
                  ErrorCode.BAD_QUERY,
                  "A subquery cannot read the keys of a ROLLUP. Put the ROLLUP in a WITH.");
            }
            Integer key = keys.groupExprProjection.get(access.getField().getIndex());
            return column(
                row.id,
                row.getType().equals(groups)
                    ? access.getField().getIndex()
                    : Objects.requireNonNull(key));
          }

          @Override
          public RexNode visitCall(RexCall call) {
            Integer total = grouping.totals.get(call);
            return total == null ? super.visitCall(call) : column(ofTotals, total);
          }

          @Override
          public RexNode visitSubQuery(RexSubQuery subQuery) {
            // Only the outermost subquery descends, since that reaches all the others.
            RexSubQuery visited = (RexSubQuery) super.visitSubQuery(subQuery);
            if (inSubQuery) {
              return visited;
            }
            inSubQuery = true;
            RelNode query = Rewrite.inAllOf(subQuery.rel, this);
            inSubQuery = false;
            return visited.clone(query);
          }

          private RexNode column(CorrelationId row, int column) {
            rows.add(row);
            return rexBuilder.makeFieldAccess(rexBuilder.makeCorrel(groups, row), column);
          }
        };
    return switch (operator) {
      case Filter filter -> {
        RexNode condition = filter.getCondition().accept(toGroups);
        yield LogicalFilter.create(input, condition, ImmutableSet.copyOf(rows));
      }
      case Project project -> {
        List<RexNode> columns = toGroups.apply(project.getProjects());
        yield LogicalProject.create(input, List.of(), columns, project.getRowType(), rows);
      }
      default -> operator.copy(operator.getTraitSet(), List.of(input));
    };
  }

  private static @Nullable SqlRexConvertlet convertlet(SqlCall call) {
    if (Set.of(Functions.TEXT_SLOT, Functions.INTEGER_SLOT).contains(call.getOperator())) {
      return Converter::slot;
    }
    if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))) {
      return Converter::cast;
    }
    if (call.getOperator().equals(OuterColumns.OUTER_COLUMN)) {
      return (context, wrapper) -> context.convertExpression(wrapper.operand(0));
    }
    if (call.getOperator().equals(Functions.KEPT_TOTAL)) {
      return (context, _) -> context.getRexBuilder().makeLiteral(true);
    }
    if (LocusCall.isPredicate(call.getOperator())) {
      return Converter::locusPredicate;
    }
    return call.getKind() == SqlKind.AVG
        ? Converter::windowAverage
        : StandardConvertletTable.INSTANCE.get(call);
  }

  private static RexNode locusPredicate(SqlRexContext context, SqlCall call) {
    RexBuilder rex = context.getRexBuilder();
    List<RexNode> operands = new ArrayList<>();
    call.getOperandList().forEach(operand -> operands.add(context.convertExpression(operand)));
    if (Types.isText(operands.get(1).getType())) {
      operands.set(1, rex.makeCall(Functions.HELD_TRACK, operands.get(0), operands.get(1)));
    }
    return rex.makeCall(call.getOperator(), operands);
  }

  /** After a GROUP BY, Calcite's own takes the sum for never NULL, so an empty frame gives NaN. */
  private static RexNode windowAverage(SqlRexContext context, SqlCall call) {
    RexBuilder rex = context.getRexBuilder();
    RelDataTypeFactory types = context.getTypeFactory();
    List<RexNode> operands = List.of(context.convertExpression(call.operand(0)));
    RelDataType sumType = types.getTypeSystem().deriveSumType(types, operands.getFirst().getType());
    RexNode sum =
        rex.makeCall(
            types.createTypeWithNullability(sumType, true), SqlStdOperatorTable.SUM, operands);
    return rex.makeCall(
        SqlStdOperatorTable.DIVIDE,
        rex.makeCast(types.createTypeWithNullability(Types.of(ColumnType.REAL, types), true), sum),
        rex.makeCall(SqlStdOperatorTable.COUNT, operands));
  }

  /** Only here is it known both what the value's type is, and how the query names it. */
  private static RexNode cast(SqlRexContext context, SqlCall call) {
    SqlNode value = call.operand(0);
    RelDataType to = context.getValidator().getValidatedNodeTypeIfKnown(call);
    RelDataType from = context.getValidator().getValidatedNodeTypeIfKnown(value);
    if (to == null || from == null || !(canFail(from, to) || countsTruth(from, to))) {
      return Objects.requireNonNull(StandardConvertletTable.INSTANCE.get(call))
          .convertCall(context, call);
    }
    RexBuilder rex = context.getRexBuilder();
    String source =
        call.getKind() == SqlKind.CAST && canFail(from, to) ? ErrorReport.asTyped(value) : "";
    return rex.makeCall(
        to,
        Functions.CHECKED_CAST,
        List.of(context.convertExpression(value), rex.makeLiteral(source)));
  }

  private static boolean countsTruth(RelDataType from, RelDataType to) {
    return SqlTypeUtil.isBoolean(from) && SqlTypeUtil.isIntType(to);
  }

  static boolean canFail(RelDataType from, RelDataType to) {
    return Types.isText(from)
        ? SqlTypeUtil.isNumeric(to) || SqlTypeUtil.isBoolean(to)
        : SqlTypeUtil.isIntType(to)
            && (SqlTypeUtil.isApproximateNumeric(from)
                || (SqlTypeUtil.isIntType(from) && from.getPrecision() > to.getPrecision()));
  }

  private static RexNode slot(SqlRexContext context, SqlCall call) {
    ColumnType type =
        call.getOperator().equals(Functions.TEXT_SLOT) ? ColumnType.TEXT : ColumnType.INTEGER;
    return context
        .getRexBuilder()
        .makeDynamicParam(
            Types.of(type, context.getTypeFactory()), call.<SqlLiteral>operand(0).intValue(true));
  }
}
