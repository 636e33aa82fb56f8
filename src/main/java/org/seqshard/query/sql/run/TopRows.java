package org.seqshard.query.sql.run;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.linq4j.Linq4j;
import org.apache.calcite.rel.RelFieldCollation;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;

/**
 * ORDER BY with LIMIT. It gives the first rows in order, and charges for just those that it keeps:
 * a later row may be far larger than the one that it replaces. Ties keep the input's order.
 */
record TopRows(int columns, List<RelFieldCollation> keys, long wanted) implements Step {
  private static final int ENTRY_BYTES = 96;

  private record Entry(@Nullable Object row, long place, long bytes) {}

  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        return Linq4j.enumerator(wanted == 0 ? List.of() : top(input, execution));
      }
    };
  }

  private List<@Nullable Object> top(Enumerable<@Nullable Object> input, Execution execution) {
    MemoryBudget.Holding holding = execution.memory().holdAfresh(this, "ORDER BY");
    var sizes = ValueSizes.ofRowsThatLeave();
    Comparator<Entry> order =
        Comparator.<Entry, @Nullable Object>comparing(Entry::row, this::compare)
            .thenComparingLong(Entry::place);
    PriorityQueue<Entry> kept = new PriorityQueue<>(order.reversed());
    try (Enumerator<@Nullable Object> rows = input.enumerator()) {
      for (long place = 0; rows.moveNext(); place++) {
        execution.cancellation().check();
        Object row = rows.current();
        if (kept.size() == wanted) {
          if (compare(row, kept.element().row) >= 0) {
            continue;
          }
          holding.add(-kept.remove().bytes);
        }
        long bytes = ENTRY_BYTES + sizes.ofRow(row, columns);
        holding.add(bytes);
        kept.add(new Entry(row, place, bytes));
      }
    }
    return kept.stream().sorted(order).<@Nullable Object>map(Entry::row).toList();
  }

  @SuppressWarnings("unchecked") // LowerKeys leaves only keys of classes that compare themselves.
  private int compare(@Nullable Object row, @Nullable Object other) {
    for (RelFieldCollation key : keys) {
      var a = (Comparable<Object>) Rows.cell(row, key.getFieldIndex(), columns);
      Object b = Rows.cell(other, key.getFieldIndex(), columns);
      int order;
      if (a == null || b == null) {
        int nullsLast = Boolean.compare(a == null, b == null);
        order = key.nullDirection == RelFieldCollation.NullDirection.FIRST ? -nullsLast : nullsLast;
      } else {
        order = key.direction.isDescending() ? -Integer.signum(a.compareTo(b)) : a.compareTo(b);
      }
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
