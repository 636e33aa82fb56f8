package org.seqshard.formats.sheet;

import static org.seqshard.formats.sheet.MotifColumns.BASES;
import static org.seqshard.formats.sheet.MotifColumns.LETTERS;
import static org.seqshard.formats.sheet.MotifColumns.PLAIN;
import static org.seqshard.formats.sheet.MotifColumns.cell;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/**
 * Reads a list of motifs: FASTA, or TSV or CSV. A table either has a header that names the column
 * of motifs, or has in each row a motif, alone or after its name.
 */
public final class MotifFile {
  private static final Pattern NUMBER_SIGN = Pattern.compile("#\\d++");
  private static final Pattern WORD = Pattern.compile("[A-Z]?[a-z]{2,11}");

  /** More IUPAC letters are no name, as GATA and KRAS are. */
  private static final int LONGEST_NAME_OF_LETTERS = 5;

  private static final int LONGEST_ABBREVIATION = 3;

  /** A motif that was given no name is named by its letters. */
  public record Entry(String name, String letters) {}

  private final List<Entry> motifs = new ArrayList<>();
  private long line = 1;

  private MotifFile() {}

  public static List<Entry> read(Path path) throws IOException {
    String text = SheetTable.text(path);
    var file = new MotifFile();
    try {
      List<String> lines =
          text.lines()
              .map(SheetTable.INVISIBLE::trimFrom)
              .map(line -> line.startsWith("#") || line.startsWith(";") ? "" : line)
              .toList();
      if (lines.stream().dropWhile(String::isEmpty).limit(1).anyMatch(l -> l.startsWith(">"))) {
        file.readFasta(lines);
      } else {
        file.readTable(SheetTable.rows(text, path));
      }
      if (file.motifs.isEmpty()) {
        throw new Refusal("the file has no motifs.");
      }
    } catch (Refusal refusal) {
      throw refusal.at(path.toString(), file.line);
    }
    return file.motifs;
  }

  private void readFasta(List<String> lines) {
    for (int header = 0; header < lines.size(); header++) {
      if (lines.get(header).startsWith(">")) {
        var letters = new StringBuilder();
        for (int i = header + 1; i < lines.size() && !lines.get(i).startsWith(">"); i++) {
          letters.append(SheetTable.INVISIBLE.removeFrom(lines.get(i)));
        }
        line = header + 1L;
        add(lines.get(header).substring(1).strip().split("\\s", 2)[0], letters.toString());
      }
    }
  }

  private void readTable(List<SheetTable.Line> all) {
    // "Target Sequence" may be the name of the only column.
    boolean spaced =
        all.stream()
            .filter(row -> !row.commented() && !MotifColumns.namesLetters(row.cells().getFirst()))
            .anyMatch(MotifFile::isSpaced);
    var rows =
        all.stream()
            .map(row -> spaced || isNumbered(row.cutAtSpaces()) ? row.cutAtSpaces() : row)
            .filter(row -> !isComment(row))
            .toList();
    if (rows.isEmpty()) {
      return;
    }
    line = rows.getFirst().number();
    List<String> header = rows.getFirst().cells();
    var below = rows.stream().filter(row -> !row.cells().equals(header)).toList();
    MotifColumns.of(header, below.stream().map(SheetTable.Line::cells).toList())
        .ifPresentOrElse(
            columns -> readBelowHeader(below, columns, header.size()),
            () -> readHeaderless(rows, spaced));
  }

  private static boolean isSpaced(SheetTable.Line row) {
    return !row.cutAtSpaces().equals(row);
  }

  private static boolean isNumbered(SheetTable.Line row) {
    return NUMBER_SIGN.matcher(row.cells().getFirst()).matches()
        && MotifColumns.mayBeMotif(cell(row.cells(), 1));
  }

  private void readBelowHeader(List<SheetTable.Line> rows, MotifColumns columns, int width) {
    for (SheetTable.Line row : rows) {
      line = row.number();
      List<String> cells = row.cells();
      row.requireWithin(width, LETTERS.matcher(cell(cells, columns.letters() + 1)).matches());
      add(cell(cells, columns.name()), cell(cells, columns.letters()));
    }
  }

  private void readHeaderless(List<SheetTable.Line> rows, boolean spaced) {
    for (SheetTable.Line row : rows) {
      line = row.number();
      List<String> cells = row.cells();
      String first = cells.getFirst();
      if (row.isBlankFrom(1) && (cells.size() == 1 || BASES.matcher(first).matches())) {
        add("", first);
        continue;
      }
      if (!row.isBlankFrom(2)) {
        throw new Refusal("a list of more than two columns needs a header with name and motif.");
      }
      add(first, cells.get(1));
      if (mayBeTheMotif(first, cells.get(1), spaced)) {
        throw new Refusal(
            "%s may be a name or letters to search. Start the list with the header name,motif."
                .formatted(Refusal.quote(first)));
      }
    }
    if (startsWithAWord()) {
      line = rows.getFirst().number();
      throw new Refusal(
          "%s may be a motif or a column's name. Start the list with the header name,motif."
              .formatted(Refusal.quote(motifs.getFirst().letters())));
    }
  }

  private static boolean mayBeTheMotif(String name, String letters, boolean spaced) {
    return LETTERS.matcher(name).matches()
        && (MotifColumns.isNoWord(name)
            || name.length() > Math.max(LONGEST_NAME_OF_LETTERS, letters.length()))
        && !name.equalsIgnoreCase(letters)
        && (name.length() > Math.min(LONGEST_NAME_OF_LETTERS, letters.length())
            || (spaced && PLAIN.matcher(name).matches()));
  }

  /**
   * Many words are spelled with IUPAC letters. One is not taken for a motif beside a column's
   * title, above far longer motifs, or above motifs in capitals.
   */
  private boolean startsWithAWord() {
    if (motifs.size() < 2) {
      return false;
    }
    String first = motifs.getFirst().letters();
    List<String> later = motifs.stream().skip(1).map(Entry::letters).toList();
    boolean abbreviation =
        first.equals("TAG")
            || (first.length() <= LONGEST_ABBREVIATION && !PLAIN.matcher(first).matches());
    boolean titled =
        MotifColumns.namesNames(motifs.getFirst().name())
            || (WORD.matcher(first).matches() && later.stream().allMatch(MotifFile::isInCapitals));
    return (titled && !BASES.matcher(first).matches())
        || ((abbreviation || !isInCapitals(first))
            && later.stream().allMatch(letters -> letters.length() > 2 * first.length()));
  }

  private static boolean isInCapitals(String letters) {
    return letters.equals(letters.toUpperCase(Locale.ROOT));
  }

  /** Names such as #1 are common. Another # before a motif may mean either. */
  private boolean isComment(SheetTable.Line row) {
    String first = row.cells().getFirst();
    if (!row.commented() || (NUMBER_SIGN.matcher(first).matches() && row.cells().size() > 1)) {
      return false;
    }
    if (first.matches("#[^\\s#].*") && row.cells().stream().anyMatch(MotifColumns::mayBeMotif)) {
      line = row.number();
      throw new Refusal(
          "%s may be a name or a comment. Put a name in quotes, or a space after a comment's #."
              .formatted(Refusal.quote(first)));
    }
    return true;
  }

  private void add(String name, String letters) {
    if (letters.isEmpty()) {
      throw new Refusal("motif %s has no letters.".formatted(Refusal.quote(name)));
    }
    if (letters.equals("NA") || letters.equals("NaN")) {
      throw new Refusal(
          "%s may be a missing value or a motif. Leave the row out, or write it in lower case."
              .formatted(letters));
    }
    if (!LETTERS.matcher(letters).matches()) {
      throw new Refusal(Refusal.quote(letters) + " is not a motif of IUPAC letters.");
    }
    motifs.add(new Entry(name.isEmpty() ? letters : name, letters));
  }
}
