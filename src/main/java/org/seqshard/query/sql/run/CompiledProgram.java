package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.adapter.enumerable.EnumerableInterpretable;
import org.apache.calcite.adapter.enumerable.EnumerableRel;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.runtime.Bindable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.scan.Types;

/** Calcite's operators as a generated class, which takes and gives boxed rows. */
final class CompiledProgram implements Program {
  /** A batch ends once it has this much text, as a shard's does. */
  private static final int BATCH_TEXT_BYTES = 1 << 20;

  /** The batch's own, and a writer's. */
  private static final int COPIES_OF_A_BATCH = 3;

  private final Map<String, Object> stashed = new HashMap<>();
  private final Bindable<?> code;
  private final List<ColumnType> types;

  CompiledProgram(RelNode operators) {
    EnumerableRel plan = Compiler.toEnumerable(operators);
    code =
        CompilerMemory.charging(
            () ->
                EnumerableInterpretable.toBindable(
                    stashed, null, plan, EnumerableRel.Prefer.ARRAY));
    types =
        operators.getRowType().getFieldList().stream()
            .map(field -> Types.columnType(field.getType()).orElseThrow())
            .toList();
  }

  @Override
  public RowSource open(Execution execution) {
    Enumerator<?> rows = code.bind(new Context(execution, stashed)).enumerator();
    return new RowSource() {

      private boolean ended;

      @Override
      public @Nullable RowBatch next() {
        List<@Nullable Object> taken = new ArrayList<>();
        MemoryBudget.Holding holding = execution.memory().holdAfresh(CompiledProgram.this, "A row");
        long bytes = 0;
        while (!ended && taken.size() < RowBatch.USUAL_ROWS && bytes < BATCH_TEXT_BYTES) {
          ended = !rows.moveNext();
          if (ended) {
            rows.close();
          } else {
            taken.add(rows.current());
            bytes += rowTextBytes(taken.getLast());
          }
        }
        if (bytes > 2 * BATCH_TEXT_BYTES) {
          holding.add(COPIES_OF_A_BATCH * bytes);
        }
        return taken.isEmpty() ? null : batch(taken);
      }
    };
  }

  /** A text that cells share counts for each, since it is written out for each. */
  private long rowTextBytes(@Nullable Object row) {
    long bytes = 0;
    for (int column = 0; column < types.size(); column++) {
      bytes += textBytes(Rows.cell(row, column, types.size()));
    }
    return bytes;
  }

  private static long textBytes(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case Collection<?> values -> values.stream().mapToLong(CompiledProgram::textBytes).sum();
      case Map<?, ?> map -> textBytes(map.keySet()) + textBytes(map.values());
      case null, default -> 0;
    };
  }

  private RowBatch batch(List<@Nullable Object> rows) {
    List<Column> columns = new ArrayList<>(types.size());
    for (ColumnType type : types) {
      @Nullable Object[] values = new Object[rows.size()];
      for (int row = 0; row < values.length; row++) {
        values[row] = widened(Rows.cell(rows.get(row), columns.size(), types.size()), type);
      }
      columns.add(new Column.Boxed(values));
    }
    return new RowBatch(rows.size(), columns);
  }

  private static @Nullable Object widened(@Nullable Object value, ColumnType type) {
    if (value instanceof Number number && !(value instanceof Long && type == ColumnType.INTEGER)) {
      return type == ColumnType.INTEGER
          ? (Object) number.longValue()
          : (Object) number.doubleValue();
    }
    return value;
  }
}
