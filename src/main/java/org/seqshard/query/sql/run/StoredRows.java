package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.linq4j.Linq4j;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;

/** Runs a {@link OnceRel}: the first reader's input is read to its end, and serves all readers. */
record StoredRows(int number, int columns) implements Step {
  /** A row's array, and its place in a list that grows. */
  private static final int ROW_BYTES = 32;

  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        // Not computeIfAbsent: the input may store rows of its own.
        List<@Nullable Object> rows = execution.storedRows().get(number);
        if (rows == null) {
          rows = held(execution, input);
          execution.storedRows().put(number, rows);
        }
        return Linq4j.enumerator(rows);
      }
    };
  }

  private List<@Nullable Object> held(Execution execution, Enumerable<@Nullable Object> input) {
    MemoryBudget.Holding holding =
        execution.memory().holdAfresh(this, "A WITH table or subquery that is read twice");
    var sizes = new ValueSizes();
    List<@Nullable Object> rows = new ArrayList<>();
    try (Enumerator<@Nullable Object> reader = input.enumerator()) {
      while (reader.moveNext()) {
        rows.add(reader.current());
        holding.add(ROW_BYTES + sizes.ofRow(rows.getLast(), columns));
      }
    }
    return rows;
  }
}
