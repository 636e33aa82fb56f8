package org.seqshard.query.sql.rewrite;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.rewrite.SubQueryKeys.Choice;

/**
 * Runs a correlated subquery for all outer rows at once, after Neumann and Kemper, "Unnesting
 * Arbitrary Queries". A <em>keyed</em> operator has the original's columns and then a key, with a
 * column for each outer value. Its rows with one key are the original's for those values.
 */
final class KeyedSubQuery {
  private final RexBuilder rex;
  private final OuterRow outer;
  private final List<RexNode> values;
  private final RelNode domain;
  private final boolean guardsValues;
  private boolean readsDomain;

  /** Whether rows that no outer row asks for must be left out, since they might fail or not fit. */
  private boolean onlyAskedRows;

  /** The domain has each combination of the values once. */
  KeyedSubQuery(OuterRow outer, List<RexNode> values, RelNode domain, SubQueryKeys wanted) {
    this.onlyAskedRows = wanted.are(Choice.ASKED);
    this.guardsValues = !wanted.are(Choice.ALL);
    this.rex = Rels.rex(domain);
    this.outer = outer;
    this.values = values;
    this.domain = domain;
  }

  static boolean canKey(RelNode query, OuterRow outer) {
    return !Rels.contains(
        query,
        part -> (part instanceof Correlate || part instanceof Uncollect) && outer.isReadBy(part));
  }

  boolean readsDomain() {
    return readsDomain;
  }

  /** Joins each row to the query's rows for its key. The query's key may follow their columns. */
  RelNode join(RelNode rows, List<RexNode> key, RelNode query, JoinRelType type) {
    if (!(type.projectsRight() && query instanceof Aggregate total && total.getGroupCount() == 0)) {
      return joinByKey(rows, key, keyed(query), type);
    }
    RelNode joined = joinByKey(rows, key, groups(total), JoinRelType.LEFT);
    List<RexNode> columns = new ArrayList<>(Rels.columns(rows));
    for (AggregateCall call : total.getAggCallList()) {
      RexNode value = Rels.columns(joined).get(columns.size());
      columns.add(
          Rels.cast(
              rex, KeepTotalRow.orOfNoRows(Rels.builder(joined), value, call), call.getType()));
    }
    return Rels.project(joined, columns);
  }

  private RelNode joinByKey(RelNode rows, List<RexNode> key, RelNode keyed, JoinRelType type) {
    return Rels.join(
        rows, keyed, type, sameKey(key, RexUtil.shift(keyOf(keyed), Rels.width(rows))));
  }

  private RelNode keyed(RelNode query) {
    OuterConditions filtered = OuterConditions.of(query, outer);
    RelNode keyed =
        filtered != null
            ? keyed(filtered)
            : switch (query) {
              case Filter filter -> {
                RelNode input = keyed(filter.getInput());
                yield Rels.filter(
                    input, List.of(filter.getCondition().accept(reading(keyOf(input)))));
              }
              case Project project -> keyed(project);
              case Aggregate total when total.getGroupCount() == 0 ->
                  keyToLast(join(domain(), Rels.columns(domain), total, JoinRelType.LEFT), 0);
              case Aggregate groups -> groups(groups);
              case Sort sort -> keyed(sort);
              case Join join -> keyed(join);
              case SetOp set ->
                  set.copy(set.getTraitSet(), set.getInputs().stream().map(this::keyed).toList());
              default -> throw new UnsupportedOperationException(query.getRelTypeName());
            };
    return Rels.project(keyed, Rels.concat(Rels.typedAs(query, Rels.columns(keyed)), keyOf(keyed)));
  }

  /** Where each value is compared with something of the rows by =, that can serve as the key. */
  private RelNode keyed(OuterConditions query) {
    List<RexNode> key = new ArrayList<>();
    List<RexNode> conditions = new ArrayList<>(query.conditions());
    for (RexNode value : values) {
      for (RexNode condition : List.copyOf(conditions)) {
        RexNode equal = equalOf(value, condition);
        if (equal != null) {
          key.add(equal);
          conditions.remove(condition);
          if (equal.getType().isNullable()) {
            conditions.add(rex.makeCall(SqlStdOperatorTable.IS_NOT_NULL, equal));
          }
          break;
        }
      }
    }
    if (key.size() == values.size() && !onlyAskedRows) {
      return Rels.append(Rels.filter(query.rows(), reading(key).apply(conditions)), key);
    }
    List<RexNode> domainKey = RexUtil.shift(Rels.columns(domain), Rels.width(query.rows()));
    return Rels.join(
        query.rows(), domain(), JoinRelType.INNER, reading(domainKey).apply(query.conditions()));
  }

  private @Nullable RexNode equalOf(RexNode value, RexNode condition) {
    if (!(condition instanceof RexCall equals && equals.isA(SqlKind.EQUALS))) {
      return null;
    }
    List<RexNode> sides =
        equals.getOperands().stream()
            .map(side -> RexUtil.removeNullabilityCast(rex.getTypeFactory(), side))
            .toList();
    RexNode other = sides.getFirst().equals(value) ? sides.getLast() : sides.getFirst();
    return sides.contains(value)
            && !outer.isReadBy(other)
            && SqlTypeUtil.equalSansNullability(other.getType(), value.getType())
        ? other
        : null;
  }

  private RelNode keyed(Project project) {
    onlyAskedRows |= guardsValues && Guarded.inProjection(project);
    RelNode input = keyed(project.getInput());
    List<RexNode> key = keyOf(input);
    var withinKey =
        new RexShuttle() {
          @Override
          public RexWindow visitWindow(RexWindow window) {
            return rex.makeWindow(
                Rels.concat(key, window.partitionKeys),
                window.orderKeys,
                window.getLowerBound(),
                window.getUpperBound(),
                window.isRows());
          }
        };
    return Rels.project(
        input, Rels.concat(withinKey.apply(reading(key).apply(project.getProjects())), key));
  }

  /** Has no row for a key without rows. */
  private RelNode groups(Aggregate groups) {
    RelNode input = keyed(groups.getInput());
    ImmutableBitSet key = ImmutableBitSet.range(Rels.width(groups.getInput()), Rels.width(input));
    int own = groups.getGroupCount();
    RelNode grouped =
        groups.copy(
            groups.getTraitSet(),
            input,
            groups.getGroupSet().union(key),
            ImmutableBitSet.ORDERING.immutableSortedCopy(
                groups.getGroupSets().stream().map(key::union).toList()),
            groups.getAggCallList().stream()
                .map(
                    call ->
                        call.adaptTo(
                            input,
                            call.getArgList(),
                            call.filterArg,
                            groups.hasEmptyGroup(),
                            false))
                .toList());
    return keyToLast(grouped, own);
  }

  private RelNode keyed(Sort sort) {
    RelNode input = keyed(sort.getInput());
    if (sort.offset == null && sort.fetch == null) {
      return sort.copy(sort.getTraitSet(), List.of(input));
    }
    RelBuilder builder = Rels.builder(input);
    RexNode rowNumber =
        builder
            .aggregateCall(SqlStdOperatorTable.ROW_NUMBER)
            .over()
            .partitionBy(keyOf(input))
            .orderBy(builder.fields(sort.getCollation()))
            .rowsTo(RexWindowBounds.CURRENT_ROW)
            .toRex();
    RelNode numbered = Rels.append(input, List.of(rowNumber));
    RexNode number = Rels.columns(numbered).getLast();
    long skipped = sort.offset == null ? 0 : RexLiteral.longValue(sort.offset);
    long last = sort.fetch == null ? Long.MAX_VALUE : skipped + RexLiteral.longValue(sort.fetch);
    List<RexNode> wanted =
        List.of(
            builder.greaterThan(number, builder.literal(skipped)),
            builder.lessThanOrEqual(number, builder.literal(last)));
    return Rels.project(Rels.filter(numbered, wanted), Rels.columns(input));
  }

  /**
   * A side needs no key if it reads no outer value, and has no rows that stay without a partner.
   */
  private RelNode keyed(Join join) {
    JoinRelType type = join.getJoinType();
    boolean keyRight = outer.isReadBy(join.getRight()) || type.generatesNullsOnLeft();
    boolean keyLeft =
        outer.isReadBy(join.getLeft())
            || !keyRight
            || !(type == JoinRelType.INNER || type == JoinRelType.RIGHT);
    RelNode left = keyLeft ? keyed(join.getLeft()) : join.getLeft();
    RelNode right = keyRight ? keyed(join.getRight()) : join.getRight();
    int leftColumns = Rels.width(join.getLeft());
    int rightStart = Rels.width(left);
    List<RexNode> rightKey = keyRight ? RexUtil.shift(keyOf(right), rightStart) : List.of();
    List<RexNode> leftKey = keyLeft ? keyOf(left) : List.of();
    List<RexNode> conditions = new ArrayList<>(sameKey(leftKey, rightKey));
    conditions.add(
        RexUtil.shift(join.getCondition(), leftColumns, rightStart - leftColumns)
            .accept(reading(keyLeft ? leftKey : rightKey)));
    RelNode joined = Rels.join(left, right, type, conditions);
    List<RexNode> all = Rels.columns(joined);
    List<RexNode> columns = new ArrayList<>(all.subList(0, leftColumns));
    if (type.projectsRight()) {
      columns.addAll(all.subList(rightStart, rightStart + Rels.width(join.getRight())));
    }
    for (int i = 0; i < values.size(); i++) {
      if (keyLeft && !type.generatesNullsOnLeft()) {
        columns.add(all.get(leftColumns + i));
      } else if (type == JoinRelType.FULL) {
        columns.add(
            rex.makeCall(
                SqlStdOperatorTable.COALESCE, all.get(leftColumns + i), keyOf(joined).get(i)));
      } else {
        columns.add(keyOf(joined).get(i));
      }
    }
    return Rels.project(joined, columns);
  }

  private RelNode domain() {
    readsDomain = true;
    return domain;
  }

  private List<RexNode> keyOf(RelNode keyed) {
    return Rels.columns(keyed).subList(Rels.width(keyed) - values.size(), Rels.width(keyed));
  }

  private RelNode keyToLast(RelNode rows, int keyStart) {
    List<RexNode> columns = new ArrayList<>(Rels.columns(rows));
    Collections.rotate(columns.subList(keyStart, columns.size()), -values.size());
    return Rels.project(rows, columns);
  }

  private RexShuttle reading(List<RexNode> key) {
    return outer.replacingValues(
        value -> Rels.cast(rex, key.get(values.indexOf(value)), value.getType()));
  }

  private List<RexNode> sameKey(List<RexNode> one, List<RexNode> other) {
    return Streams.zip(
            one.stream(),
            other.stream(),
            (a, b) ->
                rex.makeCall(
                    a.getType().isNullable() && b.getType().isNullable()
                        ? SqlStdOperatorTable.IS_NOT_DISTINCT_FROM
                        : SqlStdOperatorTable.EQUALS,
                    a,
                    b))
        .toList();
  }
}
