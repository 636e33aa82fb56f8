package org.seqshard.query.sql.language;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelOptTable;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.hint.RelHint;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.ColumnType;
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
          .addRelBuilderConfigTransform(
              builder ->
                  builder.withSimplify(false).withBloat(-1).withPruneInputOfAggregate(false));

  private final List<RelNode> selects = new ArrayList<>();
  private final IdentityHashMap<SqlNode, RelNode> groupings = new IdentityHashMap<>();
  private final Map<SqlParserPos, Integer> places = new HashMap<>();

  /** Of the table being converted. It is the same for each reader of a WITH. */
  private int place;

  Converter(Validator validator, CalciteCatalogReader tables, RelOptCluster cluster) {
    super(null, validator, tables, cluster, Converter::convertlet, CONFIG);
  }

  /** Each SELECT as it was written, though conversion may have dropped it. */
  List<RelNode> selects() {
    return selects;
  }

  @Override
  public RelNode convertSelect(SqlSelect select, boolean top) {
    RelNode converted = super.convertSelect(select, top);
    RelNode groups = groupings.remove(select);
    if (groups != null
        && select.getGroup() != null
        && Objects.requireNonNull(validator).getSelectScope(select)
            instanceof AggregatingSelectScope scope) {
      converted = readingKeys(converted, groups, scope.resolved.get());
    }
    selects.add(converted);
    return converted;
  }

  @Override
  protected void convertFrom(
      Blackboard select, @Nullable SqlNode from, @Nullable List<String> names) {
    if (from instanceof SqlIdentifier table) {
      place = places.computeIfAbsent(table.getParserPosition(), _ -> places.size());
    }
    super.convertFrom(select, from, names);
  }

  @Override
  public RelNode toRel(RelOptTable table, List<RelHint> hints) {
    RelNode leaf = super.toRel(table, hints);
    return leaf instanceof ScanRel scan && scan.spec().left().matches()
        ? new ScanRel(cluster, scan.spec().withSide(false, scan.spec().left().at(place)))
        : leaf;
  }

  @Override
  protected RelNode createAggregate(
      Blackboard select,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> groupSets,
      List<AggregateCall> calls) {
    RelNode groups = super.createAggregate(select, keys, groupSets, calls);
    // A second one is for DISTINCT.
    groupings.putIfAbsent(select.scope.getNode(), groups);
    return groups;
  }

  /**
   * A subquery above a GROUP BY reads its keys. Calcite renumbers only the first column that the
   * subquery reads, and leaves the others with their places in FROM.
   */
  private RelNode readingKeys(
      RelNode operator, RelNode groups, AggregatingSelectScope.Resolved keys) {
    if (operator.equals(groups) || operator.getInputs().isEmpty()) {
      return operator;
    }
    if (!operator.getVariablesSet().isEmpty() && keys.groupSets.size() > 1) {
      // The subquery has been simplified as if the keys were never NULL.
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "A subquery cannot read the keys of a ROLLUP. Put the ROLLUP in a WITH.");
    }
    var toKeys =
        new RexShuttle() {
          @Override
          public RexNode visitFieldAccess(RexFieldAccess access) {
            return access.getReferenceExpr() instanceof RexCorrelVariable row
                    && operator.getVariablesSet().contains(row.id)
                    && !row.getType().equals(groups.getRowType())
                ? rexBuilder.makeFieldAccess(
                    rexBuilder.makeCorrel(groups.getRowType(), row.id),
                    Objects.requireNonNull(
                        keys.groupExprProjection.get(access.getField().getIndex())))
                : access;
          }
        };
    RelNode input = readingKeys(operator.getInput(0), groups, keys);
    return Rewrite.inAllOf(operator.copy(operator.getTraitSet(), List.of(input)), toKeys);
  }

  private static @Nullable SqlRexConvertlet convertlet(SqlCall call) {
    if (Set.of(Functions.TEXT_SLOT, Functions.INTEGER_SLOT).contains(call.getOperator())) {
      return Converter::slot;
    }
    if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))) {
      return Converter::cast;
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
    if (to == null || from == null || !canFail(from, to)) {
      return Objects.requireNonNull(StandardConvertletTable.INSTANCE.get(call))
          .convertCall(context, call);
    }
    RexBuilder rex = context.getRexBuilder();
    String source = call.getKind() == SqlKind.CAST ? ErrorReport.asTyped(value) : "";
    return rex.makeCall(
        to,
        Functions.CHECKED_CAST,
        List.of(context.convertExpression(value), rex.makeLiteral(source)));
  }

  private static boolean canFail(RelDataType from, RelDataType to) {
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
