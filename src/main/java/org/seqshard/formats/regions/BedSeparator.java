package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What parts the columns of a BED file after the third. Up to there, any blanks do. */
enum BedSeparator {
  /** A cell may be empty, or hold spaces. */
  TAB(Cells.TABS),
  /** Tabs line the columns up. A cell may hold spaces. */
  TABS(Cells.TABS.omitEmptyStrings()),
  BLANKS(null);

  private static final Pattern PLACE =
      Pattern.compile("[^ \t]++[ \t]++[^ \t]++[ \t]++[^ \t]++ *+\t?");

  private final @Nullable Splitter splitter;

  BedSeparator(@Nullable Splitter splitter) {
    this.splitter = splitter;
  }

  /** A row typed with spaces alone is cut at them, if it would be narrower than the file. */
  List<String> split(String row, int width) {
    if (splitter == null) {
      return Cells.atBlanks(row);
    }
    List<String> cells = Fields.split(splitter, row, "columns");
    if (!startsWithPlace(cells)) {
      Matcher place = PLACE.matcher(row);
      if (!place.lookingAt() || place.end() == row.length()) {
        return Cells.atBlanks(row);
      }
      cells = new ArrayList<>(Cells.atBlanks(place.group()));
      cells.addAll(Fields.split(splitter, row.substring(place.end()), "columns"));
      if (cells.size() < width && row.indexOf('\t', place.end()) < 0) {
        return Cells.atBlanks(row);
      }
    }
    if (row.indexOf('"') >= 0) {
      cells.replaceAll(Cells::unquoted);
    }
    return cells;
  }

  /** Whether this is what parts the row's contig, start and end. */
  boolean places(String row) {
    return startsWithPlace(
        splitter == null ? Cells.atBlanks(row) : splitter.limit(4).splitToList(row));
  }

  private static boolean startsWithPlace(List<String> cells) {
    return cells.size() >= 3
        && cells.getFirst().indexOf(' ') < 0
        && Fields.isDigits(cells.get(1))
        && Fields.isDigits(cells.get(2));
  }
}
