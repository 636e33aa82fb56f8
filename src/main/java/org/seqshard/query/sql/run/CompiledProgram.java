package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.adapter.enumerable.EnumerableInterpretable;
import org.apache.calcite.adapter.enumerable.EnumerableRel;
import org.apache.calcite.linq4j.Enumerator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.runtime.Bindable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.scan.Types;

/** Calcite's operators as a generated class, which takes and gives boxed rows. */
final class CompiledProgram implements Program {
  private final Map<String, Object> stashed = new HashMap<>();
  private final Bindable<?> code;
  private final List<ColumnType> types;

  CompiledProgram(RelNode operators) {
    code =
        EnumerableInterpretable.toBindable(
            stashed, null, Compiler.toEnumerable(operators), EnumerableRel.Prefer.ARRAY);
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
        while (!ended && taken.size() < RowBatch.USUAL_ROWS) {
          ended = !rows.moveNext();
          if (ended) {
            rows.close();
          } else {
            taken.add(rows.current());
          }
        }
        return taken.isEmpty() ? null : batch(taken);
      }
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
