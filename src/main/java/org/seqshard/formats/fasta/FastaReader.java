package org.seqshard.formats.fasta;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/**
 * Streams a FASTA file, or the sequences at the end of a GFF3 file, in memory that does not depend
 * on a contig's length.
 */
public final class FastaReader {
  private static final boolean[] IS_LETTER = new boolean[256];

  static {
    "ACGTURYSWKMBDHVNXacgturyswkmbdhvnx".chars().forEach(letter -> IS_LETTER[letter] = true);
  }

  private final Lines lines;
  private final FastaSink sink;
  private final Map<String, Long> lengths = new LinkedHashMap<>();
  private final ContigNames names = new ContigNames();

  private FastaReader(InputStream raw, FastaSink sink) {
    this.lines = new Lines(raw);
    this.sink = sink;
  }

  /**
   * Reads the whole stream, plain or gzipped, and leaves it open. A refusal can come after the sink
   * has taken any part of the file.
   *
   * @return the length of each contig, in the file's order
   */
  public static Map<String, Long> read(InputStream raw, String fileName, FastaSink sink)
      throws IOException {
    var reader = new FastaReader(raw, sink);
    try {
      reader.readContigs();
    } catch (Refusal refusal) {
      throw refusal.at(fileName, reader.lines.number());
    }
    return reader.lengths;
  }

  private void readContigs() throws IOException {
    long bases = 0;
    for (String line = firstHeader(); line != null; line = lines.next()) {
      String header = Lines.requireUtf8(line).substring(1);
      String name = names.add(header, lines.number());
      sink.contig(name, header, lines.number());
      long length = readLetters();
      sink.endContig();
      lengths.put(name, length);
      bases += length;
    }
    if (bases == 0) {
      throw new Refusal("the file has no sequences.");
    }
  }

  private @Nullable String firstHeader() throws IOException {
    boolean inGff = false;
    while (lines.fill()) {
      if (!inGff && IS_LETTER[lines.buffer[lines.position] & 0xff]) {
        throw notFasta();
      }
      String line = Objects.requireNonNull(lines.next());
      if (line.startsWith(">")) {
        return line;
      }
      inGff |= line.startsWith("##gff-version");
      if (!inGff && !line.isBlank()) {
        throw notFasta();
      }
    }
    return null;
  }

  private static Refusal notFasta() {
    return new Refusal("this is not FASTA, which starts with a header line such as \">chr1\".");
  }

  /** Passes on the letters up to the next header. */
  private long readLetters() throws IOException {
    byte[] buffer = lines.buffer;
    long length = 0;
    boolean atLineStart = true;
    while (lines.fill()) {
      int run = sink.takeLetters(buffer, lines.position, lines.limit) - lines.position;
      length += run;
      atLineStart &= run == 0;
      lines.position += run;
      if (lines.position < lines.limit) {
        byte other = buffer[lines.position];
        if (Lines.isLineEnd(other)) {
          lines.endLine();
          atLineStart = true;
        } else if (other == '>' && atLineStart) {
          break;
        } else if (other == ' ' || other == '\t') {
          lines.position++;
        } else if (!atLineStart || !skipByteOrderMark()) {
          throw notALetter(other & 0xff);
        }
      }
    }
    return length;
  }

  /** Files joined by cat have one at the start of each. */
  private boolean skipByteOrderMark() throws IOException {
    for (int mark : new int[] {0xef, 0xbb, 0xbf}) {
      if (!lines.fill() || lines.buffer[lines.position] != (byte) mark) {
        return false;
      }
      lines.position++;
    }
    return true;
  }

  public static boolean isLetter(byte any) {
    return IS_LETTER[any & 0xff];
  }

  static int endOfLetters(byte[] buffer, int from, int limit) {
    int plain = from;
    while (plain + Long.BYTES <= limit && EightLetters.areBases(EightLetters.at(buffer, plain))) {
      plain += Long.BYTES;
    }
    for (int i = plain; i < limit; i++) {
      if (!IS_LETTER[buffer[i] & 0xff]) {
        return i;
      }
    }
    return limit;
  }

  private static Refusal notALetter(int found) {
    String shown = found > ' ' && found < 127 ? "\"%c\"" : "byte 0x%02x";
    String advice =
        switch (Character.toUpperCase(found)) {
          case '-', '.' -> " It looks like an alignment gap; remove the gaps.";
          case 'E', 'F', 'I', 'J', 'L', 'O', 'P', 'Q', 'Z', '*' ->
              " This looks like protein, not nucleotides.";
          case '>' -> " A header must start its line; were files joined without a final newline?";
          default -> "";
        };
    return new Refusal(shown.formatted(found) + " is not a nucleotide letter." + advice);
  }
}
