package org.seqshard.query.sql.run;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Gives sorts, windows and ordered aggregates plain columns that Calcite can compare. It cannot
 * order infinities, NaN, lists or maps, fails on a window's constants, and adds a frame's offsets
 * in an int.
 */
final class LowerKeys implements Rewrite {
  /** More rows than a window can hold, and few enough to be added to a row's number. */
  static final int FARTHEST = 1 << 30;

  @Override
  public RelNode apply(RelNode operator) {
    return switch (operator) {
      case Sort sort -> sort(sort);
      case Aggregate groups -> aggregate(groups);
      case Project project when project.containsOver() -> {
        var windows = new Windows(project.getInput());
        List<RexNode> columns = windows.apply(project.getProjects());
        yield Rels.project(Rels.project(project.getInput(), windows.columns), columns);
      }
      default -> operator;
    };
  }

  private static RelNode sort(Sort sort) {
    List<RexNode> columns = new ArrayList<>(Rels.columns(sort));
    RelCollation order = comparable(Rels.rex(sort), sort.getCollation(), columns);
    RelNode sorted = sort.copy(sort.getTraitSet(), Rels.project(sort.getInput(), columns), order);
    return Rels.project(sorted, Rels.columns(sort));
  }

  private static RelNode aggregate(Aggregate groups) {
    List<RexNode> columns = new ArrayList<>(Rels.columns(groups.getInput()));
    List<AggregateCall> calls =
        groups.getAggCallList().stream()
            .map(
                call ->
                    call.withCollation(comparable(Rels.rex(groups), call.getCollation(), columns)))
            .toList();
    return groups.copy(
        groups.getTraitSet(),
        Rels.project(groups.getInput(), columns),
        groups.getGroupSet(),
        groups.getGroupSets(),
        calls);
  }

  /** Adds the keys that it needs to the columns. */
  private static RelCollation comparable(
      RexBuilder rex, RelCollation order, List<RexNode> columns) {
    List<RelFieldCollation> keys = new ArrayList<>();
    for (RelFieldCollation key : order.getFieldCollations()) {
      keys.add(
          key.withFieldIndex(place(comparable(rex, columns.get(key.getFieldIndex())), columns)));
    }
    return RelCollations.of(keys);
  }

  private static int place(RexNode column, List<RexNode> columns) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return columns.indexOf(column);
  }

  static RexNode comparable(RexBuilder rex, RexNode key) {
    if (SqlTypeUtil.isNull(key.getType())) {
      return rex.makeLiteral(true);
    }
    if (SqlTypeUtil.isApproximateNumeric(key.getType())) {
      return call(rex, SqlTypeName.BIGINT, "orderOfReal", key);
    }
    return Rels.isCollection(key) ? call(rex, SqlTypeName.VARCHAR, "orderOfCollection", key) : key;
  }

  private static RexNode call(
      RexBuilder rex, SqlTypeName result, String name, RexNode... operands) {
    RelDataTypeFactory types = rex.getTypeFactory();
    RelDataType type =
        types.createTypeWithNullability(
            types.createSqlType(result), operands[0].getType().isNullable());
    return RowFunction.call(rex, type, name, List.of(operands));
  }

  /** Moves all that the windows of one projection read into columns of their input. */
  private static final class Windows extends RexShuttle {
    private final RexBuilder rex;
    private final List<RexNode> columns;

    Windows(RelNode input) {
      rex = Rels.rex(input);
      columns = new ArrayList<>(Rels.columns(input));
    }

    @Override
    public RexNode visitOver(RexOver over) {
      RexWindow window = over.getWindow();
      List<RexNode> operands = new ArrayList<>(over.getOperands());
      if (over.isA(Set.of(SqlKind.LAG, SqlKind.LEAD)) && operands.size() > 1) {
        operands.set(1, rowsAway(operands.get(1)));
        if (operands.size() > 2 && SqlTypeUtil.isNumeric(over.getType())) {
          // Calcite would cast a boxed value or default to the other's class.
          operands.set(0, rex.ensureType(over.getType(), operands.get(0), true));
          operands.set(2, rex.ensureType(over.getType(), operands.get(2), true));
        }
      }
      RexWindow plain =
          rex.makeWindow(
              window.partitionKeys.stream()
                  .map(key -> column(comparable(rex, key)))
                  .distinct()
                  .toList(),
              window.orderKeys.stream()
                  .map(key -> new RexFieldCollation(column(orderKey(key.left, window)), key.right))
                  .collect(ImmutableList.toImmutableList()),
              bound(window.getLowerBound(), window),
              bound(window.getUpperBound(), window),
              window.isRows());
      return LowerTotals.over(
          rex,
          over.getAggOperator(),
          over.getType(),
          operands.stream().map(this::column).toList(),
          plain);
    }

    private RexNode column(RexNode value) {
      return new RexInputRef(place(value, columns), value.getType());
    }

    /** A NULL offset finds no row. */
    private RexNode rowsAway(RexNode offset) {
      RexNode known =
          rex.makeCall(
              SqlStdOperatorTable.COALESCE,
              offset,
              rex.makeExactLiteral(BigDecimal.valueOf(FARTHEST)));
      return call(rex, SqlTypeName.INTEGER, "index", known);
    }

    private RexNode orderKey(RexNode key, RexWindow window) {
      List<RexNode> distances =
          Stream.of(window.getLowerBound(), window.getUpperBound())
              .map(RexWindowBound::getOffset)
              .filter(Objects::nonNull)
              .toList();
      if (window.isRows() || distances.isEmpty()) {
        return comparable(rex, key);
      }
      RexNode checked = key;
      for (RexNode distance : distances) {
        checked =
            SqlTypeUtil.isIntType(key.getType())
                ? call(rex, SqlTypeName.BIGINT, "rangeOfInteger", checked, distance)
                : call(rex, SqlTypeName.DOUBLE, "rangeOfReal", checked, distance);
      }
      return checked;
    }

    private RexWindowBound bound(RexWindowBound bound, RexWindow window) {
      RexNode offset = bound.getOffset();
      if (offset == null || !window.isRows()) {
        return bound;
      }
      RexNode rows = column(rowsAway(offset));
      return bound.isPreceding()
          ? RexWindowBounds.preceding(rows)
          : RexWindowBounds.following(rows);
    }
  }
}
