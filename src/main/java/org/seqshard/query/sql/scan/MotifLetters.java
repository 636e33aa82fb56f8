package org.seqshard.query.sql.scan;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Refuses motifs and PAMs that no engine takes. */
final class MotifLetters {
  private static final int MAX_MOTIF = 1000;
  private static final int MAX_PAM = 24;
  private static final int QUOTED = 40;
  private static final CharMatcher NOT_IUPAC =
      CharMatcher.noneOf("ACGTURYSWKMBDHVNacgturyswkmbdhvn").precomputed();

  private MotifLetters() {}

  static void checkMotif(String letters) {
    check("motif", letters, MAX_MOTIF);
  }

  static void checkPam(String letters) {
    check("PAM", letters, MAX_PAM);
  }

  private static void check(String kind, String letters, int maxLetters) {
    if (letters.isEmpty() || letters.length() > maxLetters) {
      throw refuse(
          kind,
          letters,
          "%,d letters. It may have 1 to %,d".formatted(letters.length(), maxLetters));
    }
    int wrong = NOT_IUPAC.indexIn(letters);
    if (wrong >= 0) {
      throw refuse(
          kind,
          letters,
          "\"%c\" as letter %d. Use the IUPAC letters ACGTU RYSWKM BDHV N"
              .formatted(letters.codePointAt(wrong), wrong + 1));
    }
  }

  private static SeqshardException refuse(String kind, String letters, String problem) {
    return new SeqshardException(
        ErrorCode.BAD_QUERY,
        "The %s \"%s\" has %s.".formatted(kind, Ascii.truncate(letters, QUOTED, "..."), problem));
  }
}
