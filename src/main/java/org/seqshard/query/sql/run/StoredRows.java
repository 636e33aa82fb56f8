package org.seqshard.query.sql.run;

import java.util.List;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.linq4j.Linq4j;
import org.jspecify.annotations.Nullable;

/** Runs a {@link OnceRel}: the first reader's input is read to its end, and serves all readers. */
record StoredRows(int number) implements Step {
  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        // Not computeIfAbsent: the input may store rows of its own.
        List<@Nullable Object> rows = execution.storedRows().get(number);
        if (rows == null) {
          rows = input.toList();
          execution.storedRows().put(number, rows);
        }
        return Linq4j.enumerator(rows);
      }
    };
  }
}
