package org.seqshard.query.sql.run;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongHashSet;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.DelegatingEnumerator;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.MemoryBudget;

/**
 * Stands before an operator of Calcite's, which knows nothing of budgets or cancellation. It checks
 * for the one, and charges to the other what the operator will keep of the rows that pass.
 *
 * @param holder the operator, as an error names it
 * @param holdsRows whether it keeps the rows whole
 * @param groupings the sets of columns whose distinct values it keeps
 * @param groupBytes what it keeps with each such value
 * @param rowBytes what else it keeps of every row
 */
record Guard(
    String holder,
    int columns,
    boolean holdsRows,
    List<int[]> groupings,
    int groupBytes,
    int rowBytes)
    implements Step {
  /** A map's entry, the key and the list that it points to. */
  private static final int ENTRY_BYTES = 160;

  @Override
  public Enumerable<@Nullable Object> rows(
      Execution execution, Enumerable<@Nullable Object> input) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        MemoryBudget.Holding holding = execution.memory().holdAfresh(Guard.this, holder);
        return new Meter(input.enumerator(), execution.cancellation(), holding);
      }
    };
  }

  private final class Meter extends DelegatingEnumerator<@Nullable Object> {
    private final Cancellation cancellation;
    private final MemoryBudget.Holding holding;
    private final ValueSizes sizes = new ValueSizes();
    private final LongHashSet groups = new LongHashSet();

    private @Nullable Object row;

    Meter(
        Enumerator<@Nullable Object> input,
        Cancellation cancellation,
        MemoryBudget.Holding holding) {
      super(input);
      this.cancellation = cancellation;
      this.holding = holding;
    }

    @Override
    public boolean moveNext() {
      cancellation.check();
      if (!super.moveNext()) {
        return false;
      }
      row = super.current();
      long bytes = rowBytes;
      if (holdsRows) {
        bytes += ENTRY_BYTES + sizes.ofRow(row, columns);
      }
      for (int i = 0; i < groupings.size(); i++) {
        bytes += bytesIfNew(i, groupings.get(i));
      }
      holding.add(bytes);
      return true;
    }

    private long bytesIfNew(long grouping, int[] keys) {
      long hash = grouping;
      for (int key : keys) {
        hash = BitMixer.mix64(hash + 1) + Objects.hashCode(Rows.cell(row, key, columns));
      }
      if (!groups.add(hash)) {
        return 0;
      }
      long bytes = (long) ENTRY_BYTES + groupBytes;
      for (int key : keys) {
        bytes += sizes.of(Rows.cell(row, key, columns));
      }
      return bytes;
    }

    @Override
    public @Nullable Object current() {
      return row;
    }
  }
}
