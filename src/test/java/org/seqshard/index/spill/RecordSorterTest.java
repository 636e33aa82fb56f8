package org.seqshard.index.spill;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordSorterTest {
  private record Item(long major, long minor, String text) {}

  @ParameterizedTest
  @CsvSource({"0, 0", "100, 3", "300000, 0", "40, 400000"})
  void sortsStablyAcrossRunsAndLeavesNoFile(int records, int padding, @TempDir Path folder)
      throws IOException {
    var random = new Random(records);
    List<Item> items = new ArrayList<>();
    List<Item> sorted = new ArrayList<>();
    try (var sorter = new RecordSorter(folder)) {
      for (int i = 0; i < records; i++) {
        var item = new Item(random.nextInt(-3, 3), random.nextInt(-9, 9), i + " ".repeat(padding));
        items.add(item);
        sorter.add(item.major, item.minor, new ByteWriter().text(item.text).segment());
      }
      for (var cursor = sorter.sorted(); cursor.next(); ) {
        String text = new ByteReader(cursor.payload(), 0).text();
        sorted.add(new Item(cursor.major(), cursor.minor(), text));
      }
    }

    items.sort(Comparator.comparingLong(Item::major).thenComparingLong(Item::minor));
    assertEquals(items, sorted);
    try (var left = Files.list(folder)) {
      assertEquals(List.of(), left.toList());
    }
  }
}
