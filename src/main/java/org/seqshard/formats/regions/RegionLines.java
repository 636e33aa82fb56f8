package org.seqshard.formats.regions;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** The lines of a region file, with a look at those ahead. */
final class RegionLines {
  private static final int ROWS_AHEAD = 200;
  private static final int CHARS_AHEAD = 1 << 20;
  private static final int FEWEST_GFF_TABS = 7;

  /** In place of a contig, as after a failed look-up. Its row must not pass for a comment. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("#(?:N/A|NAME\\?|(?:REF|VALUE|NUM|NULL|SPILL|DIV/0)!)\t");

  private final Lines lines;
  private final Queue<String> ahead = new ArrayDeque<>();

  /** The number of the line last taken while later ones have been read, or else 0. */
  private long aheadOf;

  RegionLines(InputStream raw) {
    this.lines = new Lines(raw);
  }

  static boolean isRow(String line) {
    return line.startsWith("#")
        ? SPREADSHEET_ERROR.matcher(line).lookingAt()
        : !line.isEmpty() && !BedHeader.isTrackLine(line);
  }

  /** The line last taken, from 1. */
  long number() {
    return aheadOf > 0 ? aheadOf : lines.number();
  }

  @Nullable String next() throws IOException {
    aheadOf = ahead.isEmpty() ? 0 : aheadOf + 1;
    return ahead.isEmpty() ? read() : ahead.remove();
  }

  /** Files joined by cat have a byte-order mark at the start of each. */
  private @Nullable String read() throws IOException {
    String line = lines.next();
    return line == null
        ? null
        : Cells.unquotedLine(line.startsWith("\ufeff") ? line.substring(1) : line).stripLeading();
  }

  /** The row last taken and some that follow, which are still to be taken. */
  List<String> rowsFrom(String row) throws IOException {
    List<String> rows = new ArrayList<>(List.of(row));
    long taken = number();
    for (int chars = 0; rows.size() < ROWS_AHEAD && chars < CHARS_AHEAD; ) {
      String line = read();
      if (line == null) {
        break;
      }
      ahead.add(line);
      chars += line.length() + 1;
      if (isRow(line) && !BedHeader.namesColumns(line)) {
        rows.add(line);
      }
    }
    aheadOf = taken;
    return rows;
  }

  /** Reads the sequences that end a GFF3 file, whose lines may be chromosomes long. */
  void skipSequences() throws IOException {
    int tabs = 0;
    while (lines.fill()) {
      byte next = lines.buffer[lines.position];
      if (Lines.isLineEnd(next)) {
        lines.endLine();
        tabs = 0;
        continue;
      }
      lines.position++;
      if (next == '\t' && ++tabs == FEWEST_GFF_TABS) {
        throw new Refusal(
            "a feature follows the sequences, as in GFF3 files joined by cat. Put all features"
                + " before the first ##FASTA.");
      }
    }
  }
}
