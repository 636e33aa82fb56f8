package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes the lines of every region format apart, and the quotes off their cells. */
final class Cells {
  static final Splitter TABS = Splitter.on('\t').trimResults();

  private static final Pattern WORD = Pattern.compile("\"[^\"\t]*+\"(?![^ \t])|[^ \t]++");

  private Cells() {}

  /**
   * The line as it was before a spreadsheet, pandas or R put quotes around some of its cells. A
   * contig whose name starts with # keeps them, or its row would become a comment.
   */
  static String unquotedLine(String line) {
    if (line.indexOf('"') < 0) {
      return line;
    }
    boolean keep = line.startsWith("\"#") && hasPositions(TABS.limit(8).splitToList(line));
    var plain = new StringJoiner("\t");
    for (String cell : Splitter.on('\t').split(line)) {
      plain.add(keep || cell.indexOf('"') < 0 ? cell : unquoted(cell.strip()));
      keep = false;
    }
    return plain.toString();
  }

  /** Quotes within are doubled or, by R, escaped. Otherwise the outer ones are no pair. */
  static String unquoted(String cell) {
    if (cell.length() > 1 && cell.startsWith("\"") && cell.endsWith("\"")) {
      String inner = cell.substring(1, cell.length() - 1);
      for (String quote : List.of("\"\"", "\\\"")) {
        if (inner.replace(quote, "").indexOf('"') < 0) {
          return inner.replace(quote, "\"");
        }
      }
    }
    return cell;
  }

  /** Cuts at any blanks but those within quotes. */
  static List<String> atBlanks(String line) {
    List<String> cells = new ArrayList<>();
    for (Matcher word = WORD.matcher(line); word.find(); ) {
      cells.add(unquoted(word.group()));
      Fields.requireFew(cells.size(), "columns");
    }
    return cells;
  }

  /** Whether numbers stand where BED, VCF or GFF has a position, as in no line of column names. */
  static boolean hasPositions(List<String> cells) {
    return isNumeric(cells, 1)
        || (isNumeric(cells, 3)
            && isNumeric(cells, 4)
            && cells.stream().skip(5).limit(2).anyMatch(Fields.STRANDS::contains));
  }

  private static boolean isNumeric(List<String> cells, int column) {
    return column < cells.size() && cells.get(column).matches("[-+<>]?\\d[\\d.,eE+]*+");
  }

  /** How many cells there are up to the last that holds something. */
  static int filled(List<String> cells) {
    int filled = cells.size();
    while (filled > 0 && cells.get(filled - 1).isEmpty()) {
      filled--;
    }
    return filled;
  }
}
