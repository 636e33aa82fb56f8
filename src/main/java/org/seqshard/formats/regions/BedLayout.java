package org.seqshard.formats.regions;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.text.Refusal;

/**
 * How one BED file's rows are cut. One row seldom shows it, so the first rows are read by each
 * separator that any of them uses. Readings that fit must agree.
 */
final class BedLayout {
  private final Reading chosen;

  /** The row that brought in a reading which fits as well, and gives other values. */
  private final @Nullable String doubtful;

  private record Reading(BedSeparator separator, int width, List<List<String>> rows) {
    static Reading of(BedSeparator separator, List<String> rows) {
      int width =
          rows.stream().mapToInt(row -> Cells.filled(separator.split(row, 0))).max().orElse(0);
      return new Reading(
          separator, width, rows.stream().map(row -> separator.split(row, width)).toList());
    }

    boolean hasOneWidth() {
      return rows.stream().allMatch(row -> row.size() >= width && Cells.filled(row) <= width);
    }

    boolean placesStrands() {
      return rows.stream().allMatch(row -> row.size() > 5 && Fields.STRANDS.contains(row.get(5)));
    }

    List<List<String>> values() {
      return rows.stream().map(row -> row.subList(0, Cells.filled(row))).toList();
    }
  }

  BedLayout(List<String> firstRows) {
    List<Reading> readings = readings(firstRows);
    readings = preferring(preferring(readings, Reading::hasOneWidth), Reading::placesStrands);
    Reading first = readings.getFirst();
    chosen = first.hasOneWidth() ? first : readings.getLast();
    boolean agree = readings.stream().map(Reading::values).distinct().count() == 1;
    doubtful =
        agree || !first.hasOneWidth()
            ? null
            : firstRows.stream()
                .filter(row -> !BedSeparator.TAB.places(row))
                .findFirst()
                .orElse(null);
  }

  private static List<Reading> readings(List<String> rows) {
    List<Reading> readings = new ArrayList<>();
    if (rows.stream().anyMatch(row -> row.strip().contains("\t"))) {
      readings.add(Reading.of(BedSeparator.TAB, rows));
      Reading padded = Reading.of(BedSeparator.TABS, rows);
      // Dropping empty cells shifts columns, which a strand that then falls into place excuses.
      if (padded.placesStrands() || someRowNeeds(BedSeparator.TABS, BedSeparator.TAB, rows)) {
        readings.add(padded);
      }
    }
    if (readings.isEmpty() || someRowNeeds(BedSeparator.BLANKS, BedSeparator.TABS, rows)) {
      readings.add(Reading.of(BedSeparator.BLANKS, rows));
    }
    return readings;
  }

  private static boolean someRowNeeds(BedSeparator loose, BedSeparator strict, List<String> rows) {
    return rows.stream().anyMatch(row -> !strict.places(row) && loose.places(row));
  }

  private static List<Reading> preferring(List<Reading> readings, Predicate<Reading> good) {
    return readings.stream().anyMatch(good) ? readings.stream().filter(good).toList() : readings;
  }

  List<List<String>> firstRows() {
    return chosen.rows;
  }

  List<String> cells(String row) {
    if (row.equals(doubtful)) {
      throw new Refusal(
          "the row has spaces or several tabs between its columns, so it is unclear whether a"
              + " space or an empty cell in this file parts two. Put one tab between columns.");
    }
    return chosen.separator.split(row, chosen.width);
  }
}
