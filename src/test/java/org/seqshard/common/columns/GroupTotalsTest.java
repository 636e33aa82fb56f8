package org.seqshard.common.columns;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;

class GroupTotalsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachGroupComesOnceWithItsSumWhateverCodesItsBatchesUsed(long seed) {
    var random = new Random(seed);
    var totals = new GroupTotals(3, 1);
    Map<List<Object>, Long> expected = new HashMap<>();
    for (int i = 0; i < 20; i++) {
      List<String> texts = new ArrayList<>(List.of("a", "b", "c"));
      Collections.shuffle(texts, random);
      var batch =
          new RowBatch(
              300,
              List.of(
                  new Column.Longs(random.longs(300, -50, 50).toArray()),
                  new Column.Coded(random.ints(300, -1, 3).toArray(), new TextTable(texts)),
                  new Column.Boxed(
                      random.ints(300, 0, 3).mapToObj(n -> n == 0 ? null : n / 2.0).toArray()),
                  new Column.Longs(random.longs(300, 0, 1L << 40).toArray())));
      totals.add(batch);
      for (int row = 0; row < batch.rows(); row++) {
        expected.merge(key(batch, row), (Long) batch.columns().get(3).get(row), Long::sum);
      }
    }

    Map<List<Object>, Object> actual = new HashMap<>();
    RowSource rows = totals.rows(100);
    for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
      for (int row = 0; row < batch.rows(); row++) {
        assertNull(actual.put(key(batch, row), batch.columns().get(3).get(row)), "seed " + seed);
      }
    }
    assertEquals(expected, actual, "seed " + seed);
  }

  @Test
  void loneKeysAreSummedWhetherSmallLargeOrNegative() {
    var random = new Random(4);
    var totals = new GroupTotals(1, 1);
    Map<Object, Long> expected = new LinkedHashMap<>();
    for (int shift : new int[] {60, 50, 46, 0, 55, 46}) {
      long[] keys = random.longs(3000).map(key -> key >> shift).toArray();
      var column = new Column.Longs(keys);
      totals.add(new RowBatch(keys.length, List.of(column, column)));
      Arrays.stream(keys).forEach(key -> expected.merge(key, key, Long::sum));
    }

    RowBatch all = requireNonNull(totals.rows(Integer.MAX_VALUE).next());

    assertEquals(
        List.copyOf(expected.entrySet()),
        IntStream.range(0, all.rows())
            .mapToObj(
                row -> Map.entry(all.columns().get(0).get(row), all.columns().get(1).get(row)))
            .toList());
  }

  @Test
  void groupsCountAgainstTheBudgetUntilTheyAreClosed() {
    var budget = new MemoryBudget(2 << 20, 3 << 20);

    assertEquals(ErrorCode.TOO_LARGE, refusal(() -> sumOfNames(20_000, budget)));
    try (RowSource _ = sumOfNames(10_000, budget)) {
      assertEquals(ErrorCode.OVERLOADED, refusal(() -> sumOfNames(10_000, budget)));
    }
    try (RowSource rows = sumOfNames(10_000, budget)) {
      assertEquals(10_000, rows.next().rows());
    }
  }

  @Test
  void tooManyGroupsAreRefused() {
    long[] keys = LongStream.range(0, 2L * GroupTotals.MAX_GROUPS).toArray();
    var batch = new RowBatch(keys.length, List.of(new Column.Longs(keys)));

    assertEquals(ErrorCode.TOO_LARGE, refusal(() -> new GroupTotals(1, 0).add(batch)));
  }

  @Test
  void groupsThatAreSummedLeaveRoomToSortThem() {
    var budget = new MemoryBudget(256 << 20, 256 << 20);
    try (RowSource totals = sumOfNames(200_000, budget);
        var sort = budget.new Lease("ORDER BY")) {
      assertTrue(sort.tryTake((256 << 20) - 200_000 * 120));
      int rows = 0;
      for (RowBatch batch = totals.next(); batch != null; batch = totals.next()) {
        rows += batch.rows();
      }
      assertEquals(200_000, rows);
    }
  }

  private static RowSource sumOfNames(int names, MemoryBudget budget) {
    Object[] texts = IntStream.range(0, names).mapToObj(i -> "name" + i).toArray();
    var batch = new RowBatch(names, List.of(new Column.Boxed(texts)));
    return GroupTotals.sum(RowSource.of(List.of(batch)), 1, 0, budget);
  }

  private static ErrorCode refusal(Executable work) {
    return assertThrows(SeqshardException.class, work).code();
  }

  private static List<Object> key(RowBatch batch, int row) {
    return Arrays.asList(batch.columns().stream().limit(3).map(c -> c.get(row)).toArray());
  }
}
