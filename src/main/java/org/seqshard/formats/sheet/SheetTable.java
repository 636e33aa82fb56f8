package org.seqshard.formats.sheet;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Cuts a TSV or CSV file into trimmed cells, as a spreadsheet would. */
final class SheetTable {
  /** Includes the no-break and zero-width spaces that come along with text pasted from a page. */
  static final CharMatcher INVISIBLE =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200b\ufeff"));

  /** A comment, or Excel's note of the separator. */
  private static final Pattern PREAMBLE = Pattern.compile("#|sep=.?$");

  private static final int MOST_CHARS = 128 << 20;

  /** A row that has something in it. */
  record Line(long number, List<String> cells) {}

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
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .fieldSeparator(separator(text))
            .trimWhitespacesAroundQuotes(separator(text) != '\t')
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(text)) {
      for (CsvRecord row : reader) {
        List<String> cells = row.getFields().stream().map(INVISIBLE::trimFrom).toList();
        boolean isPreamble = rows.isEmpty() && PREAMBLE.matcher(cells.getFirst()).lookingAt();
        if (!isPreamble && !cells.stream().allMatch(String::isEmpty)) {
          rows.add(new Line(row.getStartingLineNumber(), cells));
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

  /** Excel writes semicolons where the comma is the decimal mark. */
  private static char separator(String text) {
    String header =
        text.lines()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .findFirst()
            .orElse("");
    return Stream.of('\t', ',', ';').filter(c -> header.indexOf(c) >= 0).findFirst().orElse('\t');
  }
}
