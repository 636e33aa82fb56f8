package org.seqshard.formats.sheet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/**
 * Reads a list of motifs: FASTA, or TSV or CSV. A table either has a header that names a column
 * {@code motif} or {@code sequence}, or has in each row a motif, alone or after its name.
 */
public final class MotifFile {
  private static final Pattern LETTERS = Pattern.compile("(?i)[ACGTURYSWKMBDHVN]++");

  /** A motif that was given no name is named by its letters. */
  public record Entry(String name, String letters) {}

  private final List<Entry> motifs = new ArrayList<>();
  private long line = 1;

  private MotifFile() {}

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
    var rows = all.stream().filter(row -> !row.cells().getFirst().startsWith("#")).toList();
    List<String> header =
        rows.stream()
            .limit(1)
            .flatMap(row -> row.cells().stream())
            .map(cell -> cell.toLowerCase(Locale.ROOT))
            .toList();
    int lettersColumn = header.indexOf(header.contains("motif") ? "motif" : "sequence");
    for (SheetTable.Line row : rows.subList(lettersColumn < 0 ? 0 : 1, rows.size())) {
      line = row.number();
      List<String> cells = row.cells();
      if (lettersColumn >= 0) {
        add(cell(cells, header.indexOf("name")), cell(cells, lettersColumn));
      } else if (cells.size() == 1) {
        add("", cells.getFirst());
      } else if (cells.stream().skip(2).allMatch(String::isEmpty)) {
        add(cells.get(0), cells.get(1));
      } else {
        throw new Refusal("a list of more than two columns needs a header with name and motif.");
      }
    }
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
