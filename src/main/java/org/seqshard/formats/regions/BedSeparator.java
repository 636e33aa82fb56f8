package org.seqshard.formats.regions;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;

/** What parts the columns of a BED file. One row seldom shows it, so the first rows decide. */
enum BedSeparator {
  /** A cell may be empty, or hold spaces. */
  TAB(Splitter.on('\t').trimResults()),
  /** Tabs line the columns up. A cell may hold spaces. */
  TABS(Splitter.on('\t').trimResults().omitEmptyStrings()),
  BLANKS(Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings());

  private final Splitter splitter;

  BedSeparator(Splitter splitter) {
    this.splitter = splitter;
  }

  static BedSeparator of(List<String> rows) {
    if (rows.stream().anyMatch(row -> !TABS.placesPositions(row) && BLANKS.placesPositions(row))) {
      return BLANKS;
    }
    if (rows.stream().anyMatch(row -> !TAB.placesPositions(row) && TABS.placesPositions(row))) {
      return TABS;
    }
    // Dropping empty cells shifts columns, which only a strand that then falls into place excuses.
    return TABS.placesStrands(rows) && !TAB.placesStrands(rows) ? TABS : TAB;
  }

  /** A row whose positions this separator does not find is cut at any blanks. */
  List<String> split(String row) {
    List<String> cells = cells(row);
    return hasPositions(cells) ? cells : BLANKS.cells(row);
  }

  private List<String> cells(String row) {
    List<String> cells = Fields.split(splitter, row, "columns");
    if (row.indexOf('"') >= 0) {
      cells.replaceAll(BedSeparator::unquoted);
    }
    return cells;
  }

  private boolean placesPositions(String row) {
    return hasPositions(cells(row));
  }

  private boolean placesStrands(List<String> rows) {
    return rows.stream()
        .map(this::cells)
        .allMatch(cells -> cells.size() > 5 && Fields.STRANDS.contains(cells.get(5)));
  }

  private static boolean hasPositions(List<String> cells) {
    return cells.size() >= 3 && Fields.isDigits(cells.get(1)) && Fields.isDigits(cells.get(2));
  }

  /** R quotes its text columns unless told not to. */
  private static String unquoted(String cell) {
    boolean quoted = cell.length() > 1 && cell.startsWith("\"") && cell.endsWith("\"");
    return quoted ? cell.substring(1, cell.length() - 1) : cell;
  }
}
