package org.seqshard.formats.text;

import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** What is wrong with an input, thrown by code that does not know the file or the line. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS = 80;

  public Refusal(String cause) {
    super(cause, null, false, false);
  }

  public SeqshardException at(String fileName, long line) {
    return new SeqshardException(ErrorCode.BAD_INPUT, fileName + ":" + line + ": " + getMessage());
  }

  /** A user's text, cut short and with no control characters, as a message may show it. */
  public static String quote(String text) {
    String shown = text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
    return '"' + shown.replaceAll("\\p{Cc}", "?") + '"';
  }
}
