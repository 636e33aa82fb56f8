package org.seqshard.common.columns;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Locus;
import org.seqshard.common.Strand;

/** The values of one column in a batch. Arrays may be longer than the batch, and never change. */
public sealed interface Column {
  /** One value, of the class that the column's {@link ColumnType} names. */
  @Nullable Object get(int row);

  /** Integers, none null. */
  record Longs(long[] values) implements Column {
    @Override
    public Long get(int row) {
      return values[row];
    }
  }

  /** Text by its number in a table; code -1 is null. */
  record Coded(int[] codes, TextTable table) implements Column {
    /** The first rows of a column of numbers, as the texts that they stand for. */
    public static Coded of(long[] numbers, int rows, TextTable table) {
      int[] codes = new int[rows];
      for (int row = 0; row < rows; row++) {
        codes[row] = (int) numbers[row];
      }
      return new Coded(codes, table);
    }

    @Override
    public @Nullable String get(int row) {
      return codes[row] < 0 ? null : table.text(codes[row]);
    }
  }

  /** Loci made of other columns, none null. */
  record Loci(Coded sample, Coded chrom, Longs start, Longs end, Coded strand) implements Column {
    @Override
    public Locus get(int row) {
      return new Locus(
          sample.table.text(sample.codes[row]),
          chrom.table.text(chrom.codes[row]),
          start.values[row],
          end.values[row],
          Strand.of(strand.table.text(strand.codes[row])));
    }
  }

  /** Values of any type, boxed. */
  record Boxed(@Nullable Object[] values) implements Column {
    @Override
    public @Nullable Object get(int row) {
      return values[row];
    }
  }
}
