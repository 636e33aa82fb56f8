package org.seqshard.tools.reference;

import java.util.Locale;
import org.seqshard.common.Strand;

/**
 * What the forward strand reads where a motif and its PAMs lie on one strand. A base is one bit: 1
 * for A, 2 for C, 4 for G and 8 for T.
 *
 * @param allowed the bases that each position may have
 * @param motifOffset the PAM letters before the motif
 */
record Site(String motif, Strand strand, byte[] allowed, int motifOffset) {
  static final String BASES = "ACGT";

  static Site of(String motif, String pam5, String pam3, Strand strand) {
    String letters = (pam5 + motif + pam3).toUpperCase(Locale.ROOT);
    boolean plus = strand == Strand.PLUS;
    byte[] allowed = new byte[letters.length()];
    for (int i = 0; i < allowed.length; i++) {
      for (char base : meaning(letters.charAt(i)).toCharArray()) {
        int bit = plus ? BASES.indexOf(base) : 3 - BASES.indexOf(base);
        allowed[plus ? i : allowed.length - 1 - i] |= (byte) (1 << bit);
      }
    }
    return new Site(motif, strand, allowed, plus ? pam5.length() : pam3.length());
  }

  private static String meaning(char letter) {
    return switch (letter) {
      case 'A', 'C', 'G', 'T' -> String.valueOf(letter);
      case 'U' -> "T";
      case 'R' -> "AG";
      case 'Y' -> "CT";
      case 'S' -> "CG";
      case 'W' -> "AT";
      case 'K' -> "GT";
      case 'M' -> "AC";
      case 'B' -> "CGT";
      case 'D' -> "AGT";
      case 'H' -> "ACT";
      case 'V' -> "ACG";
      case 'N' -> "ACGT";
      default -> throw new IllegalArgumentException("not an IUPAC letter: " + letter);
    };
  }

  boolean isPam(int position) {
    return position < motifOffset || position >= motifOffset + motif.length();
  }
}
