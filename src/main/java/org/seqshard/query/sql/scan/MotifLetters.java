package org.seqshard.query.sql.scan;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** IUPAC letters as a query gives them. Refuses motifs and PAMs that no engine takes. */
public final class MotifLetters {
  private static final int MAX_MOTIF = 1000;
  private static final int MAX_PAM = 24;
  private static final int QUOTED = 40;
  private static final String IUPAC = "ACGTURYSWKMBDHVNacgturyswkmbdhvn";
  private static final String COMPLEMENTS = "TGCAAYRSWMKVHDBNtgcaayrswmkvhdbn";
  private static final CharMatcher NOT_IUPAC = CharMatcher.noneOf(IUPAC).precomputed();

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
    checkLetters(kind, letters);
  }

  public static String reverseComplement(String letters) {
    checkLetters("operand of revcomp", letters);
    char[] other = new char[letters.length()];
    for (int i = 0; i < other.length; i++) {
      other[other.length - 1 - i] = COMPLEMENTS.charAt(IUPAC.indexOf(letters.charAt(i)));
    }
    return new String(other);
  }

  private static void checkLetters(String kind, String letters) {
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
