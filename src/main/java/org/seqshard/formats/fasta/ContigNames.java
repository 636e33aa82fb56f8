package org.seqshard.formats.fasta;

import java.util.HashMap;
import java.util.Map;
import org.seqshard.formats.text.Lines;
import org.seqshard.formats.text.Refusal;

/** Holds the header lines of one genome to their rules and limits. */
public final class ContigNames {
  private static final int MOST_CONTIGS = 1_000_000;
  private static final int LONGEST_NAME_CHARS = 1_000;
  private static final long MOST_HEADER_CHARS = 128 << 20;

  private final Map<String, Long> headerLines = new HashMap<>();
  private long headerChars;

  /** The first word of a header, which is given without its {@code >}. */
  public static String of(String header) {
    return header.strip().split("\\s", 2)[0];
  }

  /** For a header that was not read from a text file. Errors give its number as the line. */
  public void require(String header, String fileName) {
    long number = headerLines.size() + 1L;
    try {
      if (header.contains("\n") || header.contains("\r")) {
        throw new Refusal("the header has a line end within it.");
      }
      var _ = add(Lines.requireUtf8(header), number);
    } catch (Refusal refusal) {
      throw refusal.at(fileName, number);
    }
  }

  /** Returns the contig's name. */
  String add(String header, long line) {
    String name = of(header);
    if (name.isEmpty()) {
      throw new Refusal("the header has no name after \">\".");
    }
    if (name.length() > LONGEST_NAME_CHARS) {
      throw new Refusal("the contig's name is longer than the limit of 1,000 characters.");
    }
    Long earlier = headerLines.put(name, line);
    if (earlier != null) {
      throw new Refusal(
          "contig %s repeats the name on line %d. Names must differ within a file.%s"
              .formatted(
                  Refusal.quote(name),
                  earlier,
                  name.equals(header.strip())
                      ? ""
                      : " A name stops at the first space, so replace any spaces within it."));
    }
    headerChars += header.length();
    if (headerLines.size() > MOST_CONTIGS || headerChars > MOST_HEADER_CHARS) {
      throw new Refusal("a file is limited to 1,000,000 contigs and 128 MiB of header lines.");
    }
    return name;
  }
}
