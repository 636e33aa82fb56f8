package org.seqshard.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;

/**
 * A cursor over a text file that counts lines, which end with LF, CRLF or CR. A reader may take
 * whole lines, or work in the buffer itself where a line can be a chromosome long.
 */
public final class Lines {
  static final int LONGEST_LINE_BYTES = 16 << 20;

  /** As bytes, as text, as cells and on its way into a file. */
  private static final int COPIES_OF_A_LINE = 8;

  public final byte[] buffer = new byte[1 << 16];
  public int position;
  public int limit;

  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private final InputStream raw;
  private @Nullable InputStream text;
  private long endedLines;
  private boolean holdsEndedLine;

  public Lines(InputStream raw) {
    this.raw = raw;
  }

  /** The line last taken or now being scanned, from 1. */
  public long number() {
    return holdsEndedLine ? endedLines : endedLines + 1;
  }

  /** Refills the buffer if it is used up. False at the end of the file. */
  public boolean fill() throws IOException {
    holdsEndedLine = false;
    if (position == limit) {
      if (text == null) {
        text = PlainText.open(raw);
      }
      position = 0;
      limit = text.readNBytes(buffer, 0, buffer.length);
    }
    return position < limit;
  }

  public static boolean isLineEnd(byte b) {
    return b == '\n' || b == '\r';
  }

  /** Steps over the line end under the cursor. May refill the buffer, unless that is an LF. */
  public void endLine() throws IOException {
    if (buffer[position++] == '\r' && fill() && buffer[position] == '\n') {
      position++;
    }
    endedLines++;
  }

  /** The rest of the line without its end; null at the end of the file. */
  public @Nullable String next() throws IOException {
    if (!fill()) {
      return null;
    }
    int start = position;
    skipToLineEnd();
    if (position < limit) {
      String whole = new String(buffer, start, position - start, UTF_8);
      endLine();
      holdsEndedLine = true;
      return whole;
    }
    position = start;
    return nextAcrossBuffers();
  }

  private void skipToLineEnd() {
    int at = position;
    while (at < limit && !isLineEnd(buffer[at])) {
      at++;
    }
    position = at;
  }

  private String nextAcrossBuffers() throws IOException {
    var line = new ByteArrayOutputStream();
    while (fill()) {
      int from = position;
      skipToLineEnd();
      memory.reach((long) COPIES_OF_A_LINE * (line.size() + position - from));
      line.write(buffer, from, position - from);
      if (line.size() > LONGEST_LINE_BYTES) {
        throw new Refusal("the line is longer than the limit of 16 MiB.");
      }
      if (position < limit) {
        endLine();
        holdsEndedLine = true;
        break;
      }
    }
    return line.toString(UTF_8);
  }

  public static String requireUtf8(String line) {
    if (line.indexOf('\ufffd') >= 0 || line.indexOf(0) >= 0) {
      throw new Refusal("the line is not UTF-8 text. Save the file as UTF-8.");
    }
    return line;
  }
}
