package org.seqshard.index.regions;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.index.spill.ByteWriter;

class PackedColumnTest {
  /** A few clusters of any width, and some strays. */
  private static long[] values(Random random) {
    long[] centres = random.longs(1 + random.nextInt(20), -1L << 40, 1L << 40).toArray();
    int width = 1 << random.nextInt(12);
    int strays = random.nextInt(3) * random.nextInt(20);
    long[] values = new long[1 + random.nextInt(1 << random.nextInt(12))];
    Arrays.setAll(
        values,
        _ ->
            random.nextInt(100) < strays
                ? random.nextInt()
                : centres[random.nextInt(centres.length)] + random.nextInt(width));
    return values;
  }

  private static byte[] table(long[] values) {
    var bytes = new ByteWriter();
    new ColumnWriter(bytes).takeTable(new LongArrayList(), LongArrayList.from(values));
    return bytes.toArray();
  }

  @Test
  void everyRowReadsAsWrittenAloneAndInRuns() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      long[] values = values(random);
      byte[] table = table(values);
      var in =
          new Varints(MemorySegment.ofArray(Arrays.copyOf(table, table.length + Long.BYTES)), 0);
      PackedColumn column = PackedColumn.readTable(in, 2, values.length)[1];
      int from = random.nextInt(values.length);
      int rows = random.nextInt(values.length - from + 1);

      for (int row = values.length - 1; row >= 0; row -= 20) {
        assertEquals(values[row], column.get(row), "seed " + seed);
      }
      assertEquals(table.length, in.position(), "seed " + seed);
      assertArrayEquals(
          values,
          IntStream.range(0, values.length).mapToLong(column::get).toArray(),
          "seed " + seed);
      assertArrayEquals(
          Arrays.copyOfRange(values, from, from + rows),
          Arrays.copyOf(column.unpack(from, rows, new long[0]), rows),
          "seed " + seed);
    }
  }

  @Test
  void straysDoNotWidenAColumn() {
    long[] values = new Random(1).longs(1000, 50_000, 50_016).toArray();
    values[7] = 1L << 32;
    values[900] = 0;

    assertTrue(table(values).length < 550);
  }
}
