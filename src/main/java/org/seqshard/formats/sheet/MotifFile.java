package org.seqshard.formats.sheet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.seqshard.formats.text.Refusal;

/**
 * Reads a list of motifs: FASTA, or TSV or CSV. A table either has a header that names the column
 * of motifs, or has in each row a motif, alone or after its name.
 */
public final class MotifFile {
  private static final Pattern LETTERS = Pattern.compile("(?i)[ACGTURYSWKMBDHVN]++");

  private static final Pattern BASES = Pattern.compile("(?i)[ACGTUN]{4,}+");
  private static final Pattern NUMBER_SIGN = Pattern.compile("#\\d++");

  /** What a header may call the letters, most telling first: a guide's name is often "sgRNA". */
  private static final List<Pattern> LETTERS_COLUMNS =
      patterns(
          "motif",
          "sequence",
          "(.*[ _.-])?seq(uence)?",
          "(s?g|cr)?[rd]na|guide|(proto)?spacer|primer|probe|oligo|barcode|pattern");

  private static final List<Pattern> NAME_COLUMNS =
      patterns(
          "name", "id", "(motif|guide|s?grna|primer|probe|oligo|seq(uence)?)[ _.-]?(id|name)?");

  /** A motif that was given no name is named by its letters. */
  public record Entry(String name, String letters) {}

  private final List<Entry> motifs = new ArrayList<>();
  private long line = 1;

  private MotifFile() {}

  private static List<Pattern> patterns(String... names) {
    return Stream.of(names).map(name -> Pattern.compile(name, Pattern.CASE_INSENSITIVE)).toList();
  }

  public static List<Entry> read(Path path) throws IOException {
    String text = SheetTable.text(path);
    var file = new MotifFile();
    try {
      if (text.stripLeading().startsWith(">")) {
        file.readFasta(text.lines().map(String::strip).toList());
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
          letters.append(lines.get(i));
        }
        line = header + 1L;
        add(lines.get(header).substring(1).strip().split("\\s", 2)[0], letters.toString());
      }
    }
  }

  private void readTable(List<SheetTable.Line> all) {
    var rows = all.stream().filter(row -> !isComment(row)).toList();
    List<String> first = rows.isEmpty() ? List.of() : rows.getFirst().cells();
    int lettersColumn =
        first.stream().anyMatch(BASES.asMatchPredicate()) ? -1 : column(first, LETTERS_COLUMNS, -1);
    if (lettersColumn >= 0) {
      int nameColumn = column(first, NAME_COLUMNS, lettersColumn);
      for (SheetTable.Line row : rows.subList(1, rows.size())) {
        line = row.number();
        add(cell(row.cells(), nameColumn), cell(row.cells(), lettersColumn));
      }
      return;
    }
    for (SheetTable.Line row : rows) {
      line = row.number();
      List<String> cells = row.cells();
      if (cells.size() == 1) {
        add("", cells.getFirst());
      } else if (cells.stream().skip(2).allMatch(String::isEmpty)) {
        add(cells.get(0), cells.get(1));
      } else {
        throw new Refusal("a list of more than two columns needs a header with name and motif.");
      }
    }
    if (startsWithAWord()) {
      line = rows.getFirst().number();
      throw new Refusal(
          "%s may be a motif or a column's name. Start the list with the header name,motif."
              .formatted(Refusal.quote(motifs.getFirst().letters())));
    }
  }

  /** Many words are spelled with IUPAC letters. One is not taken for a motif above plain ones. */
  private boolean startsWithAWord() {
    String first = motifs.isEmpty() ? "" : motifs.getFirst().letters();
    return motifs.size() > 1
        && !first.equals(first.toUpperCase(Locale.ROOT))
        && motifs.stream()
            .skip(1)
            .map(Entry::letters)
            .allMatch(
                later -> BASES.matcher(later).matches() && later.length() > 2 * first.length());
  }

  /** Names such as #1 are common. Another # before a motif may mean either. */
  private boolean isComment(SheetTable.Line row) {
    String first = row.cells().getFirst();
    if (!row.commented() || (NUMBER_SIGN.matcher(first).matches() && row.cells().size() > 1)) {
      return false;
    }
    if (first.matches("#[^\\s#].*") && row.cells().stream().anyMatch(BASES.asMatchPredicate())) {
      line = row.number();
      throw new Refusal(
          "%s may be a name or a comment. Put a name in quotes, or a space after a comment's #."
              .formatted(Refusal.quote(first)));
    }
    return true;
  }

  private static int column(List<String> header, List<Pattern> names, int taken) {
    for (Pattern name : names) {
      for (int column = 0; column < header.size(); column++) {
        if (column != taken && name.matcher(header.get(column)).matches()) {
          return column;
        }
      }
    }
    return -1;
  }

  private static String cell(List<String> cells, int column) {
    return column >= 0 && column < cells.size() ? cells.get(column) : "";
  }

  private void add(String name, String letters) {
    if (letters.isEmpty()) {
      throw new Refusal("motif %s has no letters.".formatted(Refusal.quote(name)));
    }
    if (!LETTERS.matcher(letters).matches()) {
      throw new Refusal(Refusal.quote(letters) + " is not a motif of IUPAC letters.");
    }
    motifs.add(new Entry(name.isEmpty() ? letters : name, letters));
  }
}
