package org.seqshard.common.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;

/**
 * Sums partial groups. A batch has its key columns first and then its measures, which are {@code
 * Longs}. Groups come out in the order in which they were first seen. Not thread-safe.
 */
public final class GroupTotals {
  /** Keeps one query's groups to some 100 MB of the heap. */
  public static final int MAX_GROUPS = 2_000_000;

  /** A lone key below this, as a sample id is, finds its group without hashing. */
  private static final int SMALL_KEYS = 1 << 17;

  private final int keys;
  private final int width;
  private final LongConsumer hold;
  private final List<KeyCodes> codes = new ArrayList<>();

  /** Each group's key codes and then its sums. */
  private long[] cells;

  /** Open addressing; a slot holds a group's number plus one. */
  private int[] slots = new int[64];

  /** Like a slot, for each small key. */
  private int[] bySmallKey = {};

  private int groups;

  /** For keys that are known to make few groups. */
  public GroupTotals(int keyColumns, int measures) {
    this(keyColumns, measures, _ -> {});
  }

  /** The consumer is told of bytes before they are taken, and may refuse them by throwing. */
  public GroupTotals(int keyColumns, int measures, LongConsumer hold) {
    this.hold = hold;
    this.keys = keyColumns;
    this.width = keyColumns + measures;
    this.cells = new long[32 * width];
    for (int key = 0; key < keyColumns; key++) {
      codes.add(new KeyCodes(hold));
    }
  }

  /**
   * Reads and closes the partial groups. The totals count against the budget until they are closed.
   */
  public static RowSource sum(
      RowSource partials, int keyColumns, int measures, MemoryBudget budget) {
    MemoryBudget.Lease memory = budget.new Lease("GROUP BY");
    GroupTotals totals;
    try (partials) {
      RowBatch first = partials.next();
      RowBatch second = first == null ? null : partials.next();
      if (first == null || (second == null && keyColumns == 1 && ascends(first))) {
        return RowSource.of(first == null ? List.of() : List.of(first));
      }
      totals = new GroupTotals(keyColumns, measures, memory::take);
      totals.add(first);
      for (RowBatch batch = second; batch != null; batch = partials.next()) {
        totals.add(batch);
      }
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    }
    if (totals.groups > SMALL_KEYS) {
      // A sort of the groups comes out of the same query's memory.
      memory.give(totals.keepOnlyTotals());
    }
    RowSource rows = totals.rows(4 * RowBatch.USUAL_ROWS);
    return new RowSource() {
      @Override
      public @Nullable RowBatch next() {
        return rows.next();
      }

      @Override
      public void close() {
        memory.close();
      }
    };
  }

  /**
   * Whether the first column's numbers rise from row to row, as in one shard's counts by sample.
   */
  private static boolean ascends(RowBatch batch) {
    if (!(batch.columns().getFirst() instanceof Column.Longs(long[] keys))) {
      return false;
    }
    boolean ascends = batch.rows() > 0;
    for (int row = 1; row < batch.rows(); row++) {
      ascends &= keys[row - 1] < keys[row];
    }
    return ascends;
  }

  public void add(RowBatch batch) {
    long[][] values = new long[width][];
    for (int c = 0; c < width; c++) {
      Column column = batch.columns().get(c);
      values[c] =
          c < keys ? codes.get(c).encode(column, batch.rows()) : ((Column.Longs) column).values();
    }
    // The groups within a batch are mostly distinct.
    reserve(batch.rows());
    int[] groupOfRow = new int[batch.rows()];
    for (int row = 0; row < groupOfRow.length; row++) {
      long key = keys == 1 ? values[0][row] : -1;
      groupOfRow[row] = key >= 0 && key < SMALL_KEYS ? groupOf((int) key) : groupOf(values, row);
    }
    for (int c = keys; c < width; c++) {
      for (int row = 0; row < groupOfRow.length; row++) {
        cells[groupOfRow[row] * width + c] += values[c][row];
      }
    }
  }

  private int groupOf(int smallKey) {
    if (smallKey >= bySmallKey.length) {
      int size = Math.min(SMALL_KEYS, 2 * (smallKey + 16));
      hold.accept((long) (size - bySmallKey.length) * Integer.BYTES);
      bySmallKey = Arrays.copyOf(bySmallKey, size);
    }
    if (bySmallKey[smallKey] == 0) {
      int group = newGroup();
      cells[group * width] = smallKey;
      bySmallKey[smallKey] = groups;
    }
    return bySmallKey[smallKey] - 1;
  }

  private int newGroup() {
    if (groups == MAX_GROUPS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "The query makes more than %,d groups. Group by fewer columns or select fewer samples."
              .formatted(MAX_GROUPS));
    }
    reserve(groups + 1);
    return groups++;
  }

  private int groupOf(long[][] values, int row) {
    long hash = 0;
    for (int c = 0; c < keys; c++) {
      hash = mix(hash, values[c][row]);
    }
    int mask = slots.length - 1;
    int slot = (int) (hash >>> 40) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int group = slots[slot] - 1;
      int c = 0;
      while (c < keys && cells[group * width + c] == values[c][row]) {
        c++;
      }
      if (c == keys) {
        return group;
      }
    }
    int group = newGroup();
    for (int c = 0; c < keys; c++) {
      cells[group * width + c] = values[c][row];
    }
    slots[slot] = groups;
    if (2 * groups >= slots.length) {
      growSlots();
    }
    return group;
  }

  private void reserve(int wanted) {
    if (wanted * width > cells.length) {
      int size =
          Math.clamp(4L * cells.length, wanted * width, Math.max(wanted, MAX_GROUPS) * width);
      hold.accept((long) (size - cells.length) * Long.BYTES);
      cells = Arrays.copyOf(cells, size);
    }
  }

  private static long mix(long hash, long value) {
    return (Long.rotateLeft(hash, 23) + value) * 0x9E37_79B9_7F4A_7C15L;
  }

  private void growSlots() {
    int size = Math.max(4 * slots.length, Integer.highestOneBit(groups) * 4);
    hold.accept((long) (size - slots.length) * Integer.BYTES);
    slots = new int[size];
    int mask = slots.length - 1;
    for (int group = 0; group < groups; group++) {
      long hash = 0;
      for (int c = 0; c < keys; c++) {
        hash = mix(hash, cells[group * width + c]);
      }
      int slot = (int) (hash >>> 40) & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = group + 1;
    }
  }

  /** Nothing can be added afterwards. Returns the bytes that this frees. */
  private long keepOnlyTotals() {
    long freed = (long) slots.length * Integer.BYTES;
    slots = new int[0];
    freed += (long) (cells.length - groups * width) * Long.BYTES;
    cells = Arrays.copyOf(cells, groups * width);
    return freed + codes.stream().mapToLong(KeyCodes::keepOnlyValues).sum();
  }

  public int size() {
    return groups;
  }

  /** The totals so far, in batches of at most this many rows. */
  public RowSource rows(int batchRows) {
    return new RowSource() {
      private int next;

      @Override
      public @Nullable RowBatch next() {
        int rows = Math.min(batchRows, groups - next);
        next += rows;
        return rows == 0 ? null : batch(next - rows, rows);
      }
    };
  }

  private RowBatch batch(int first, int rows) {
    List<Column> columns = new ArrayList<>(width);
    for (int c = 0; c < width; c++) {
      long[] values = new long[rows];
      for (int row = 0; row < rows; row++) {
        values[row] = cells[(first + row) * width + c];
      }
      columns.add(c < keys ? codes.get(c).decode(values) : new Column.Longs(values));
    }
    return new RowBatch(rows, columns);
  }
}
