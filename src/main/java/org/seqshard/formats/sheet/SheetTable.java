package org.seqshard.formats.sheet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Cuts a TSV or CSV file into trimmed cells, as a spreadsheet would. */
final class SheetTable {
  /** Includes the no-break and zero-width spaces that come along with text pasted from a page. */
  static final CharMatcher INVISIBLE =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\ufeff"));

  /** Excel's note of the separator. */
  private static final Pattern SEPARATOR_NOTE = Pattern.compile("sep=.?");

  private static final Pattern KNOWN_COLUMN =
      Pattern.compile("(?i)\\W*+(sample|fasta|tags|name|motif|sequence)\\W*+");

  private static final int MOST_CHARS = 128 << 20;

  /**
   * A row that has something in it.
   *
   * @param commented whether it starts with a # that is not in quotes
   * @param tabbed whether tabs part the cells, which no one types within a cell
   */
  record Line(long number, List<String> cells, boolean commented, boolean tabbed) {
    /** For lists whose cells hold no spaces, so that people may part them by one. */
    Line cutAtSpaces() {
      List<String> words = Splitter.on(INVISIBLE).omitEmptyStrings().splitToList(cells.getFirst());
      return isBlankFrom(1) && words.size() > 1 ? new Line(number, words, commented, true) : this;
    }

    boolean isBlankFrom(int column) {
      return cells.stream().skip(column).allMatch(String::isEmpty);
    }

    /**
     * Refuses more cells than the header has. Empty ones at the end are let through, unless a comma
     * that lacks its quotes may have pushed them there.
     */
    void requireWithin(int columns, boolean mayBeShifted) {
      if (cells.size() > columns && (!isBlankFrom(columns) || (mayBeShifted && !tabbed))) {
        throw ragged(columns, tabbed ? "" : " Put a cell that holds the separator in quotes.");
      }
    }

    Refusal ragged(int columns, String advice) {
      return new Refusal(
          "the row has %d cells, but the header has %d.%s"
              .formatted(cells.size(), columns, advice));
    }
  }

  private SheetTable() {}

  static List<Line> read(Path path) throws IOException {
    String text = text(path);
    if (text.stripLeading().startsWith(">")) {
      throw new Refusal("this looks like FASTA. Give a sample sheet that names the file.")
          .at(path.toString(), 1);
    }
    return rows(text, path);
  }

  static List<Line> rows(String text, Path path) throws IOException {
    List<Line> rows = new ArrayList<>();
    List<String> lines = text.lines().toList();
    char separator = separator(lines);
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .fieldSeparator(separator)
            .trimWhitespacesAroundQuotes(separator != '\t')
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(text)) {
      for (CsvRecord row : reader) {
        List<String> cells = row.getFields().stream().map(INVISIBLE::trimFrom).toList();
        long number = row.getStartingLineNumber();
        refuseSwallowedRows(row, separator, path);
        boolean isNote = rows.isEmpty() && SEPARATOR_NOTE.matcher(cells.getFirst()).matches();
        if (!isNote && !cells.stream().allMatch(String::isEmpty)) {
          String written = INVISIBLE.trimLeadingFrom(lines.get((int) number - 1));
          boolean commented = written.startsWith("#") && !cells.getFirst().isEmpty();
          rows.add(new Line(number, cells, commented, separator == '\t'));
        }
      }
    } catch (CsvParseException _) {
      throw new Refusal("a quoted cell is not closed, or has text after its closing quote.")
          .at(path.toString(), rows.isEmpty() ? 1 : rows.getLast().number + 1);
    }
    return rows;
  }

  /** The whole file, with LF for every line end. */
  static String text(Path path) throws IOException {
    if (!Files.isReadable(path) || Files.isDirectory(path)) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, path + ": there is no such file.");
    }
    try (InputStream raw = Files.newInputStream(path)) {
      var lines = new Lines(raw);
      var text = new StringBuilder();
      try {
        for (String line = lines.next(); line != null; line = lines.next()) {
          if (text.append(Lines.requireUtf8(line)).append('\n').length() > MOST_CHARS) {
            throw new Refusal("the file is larger than the limit of 128 MiB.");
          }
        }
      } catch (Refusal refusal) {
        throw refusal.at(path.toString(), lines.number());
      }
      return text.toString();
    }
  }

  /** A lone quote, as a ditto mark or for inches, opens a cell that runs on to the next one. */
  private static void refuseSwallowedRows(CsvRecord row, char separator, Path path) {
    int inARow = Math.max(1, row.getFieldCount() - 1);
    for (String cell : row.getFields()) {
      if (cell.contains("\n") && CharMatcher.is(separator).countIn(cell) >= inARow) {
        throw new Refusal(
                "a quote opens a cell that takes in the rows below it. Write a quote that is"
                    + " meant as text twice, within quotes.")
            .at(path.toString(), row.getStartingLineNumber());
      }
    }
  }

  /** Excel writes semicolons where the comma is the decimal mark, and leaves commas unquoted. */
  private static char separator(List<String> lines) {
    String header =
        lines.stream()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .findFirst()
            .or(() -> lines.stream().filter(line -> !line.isBlank()).reduce((_, last) -> last))
            .orElse("");
    if (header.contains("\t") || !CharMatcher.anyOf(",;").matchesAnyOf(header)) {
      return '\t';
    }
    return Collections.max(
        List.of(',', ';'),
        Comparator.<Character>comparingLong(
                c ->
                    Splitter.on(c)
                        .splitToStream(header)
                        .filter(KNOWN_COLUMN.asMatchPredicate())
                        .count())
            .thenComparingInt(c -> CharMatcher.is(c).countIn(header)));
  }
}
