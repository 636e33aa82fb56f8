package org.seqshard.query.sql.run;

import java.util.Arrays;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.linq4j.Linq4j;
import org.apache.calcite.linq4j.function.Function0;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.TriedRel;

/** Runs a {@link TriedRel}, whose input has so many columns. Generated code calls it. */
public record TriedRow(int columns) implements Step {
  /** Calcite's code works a total out as soon as it makes the source of its row. */
  public static Enumerable<@Nullable Object> deferred(
      Function0<Enumerable<@Nullable Object>> source) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        return source.apply().enumerator();
      }
    };
  }

  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        @Nullable Object[] cells = new Object[columns + 1];
        cells[columns] =
            Faults.failure(
                _ -> {
                  Object row = input.toList().getFirst();
                  Arrays.setAll(cells, i -> i < columns ? Rows.cell(row, i, columns) : null);
                  return null;
                },
                input);
        return Linq4j.<@Nullable Object>singletonEnumerator(cells);
      }
    };
  }
}
