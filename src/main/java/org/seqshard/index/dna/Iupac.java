package org.seqshard.index.dna;

/** IUPAC letters as sets of bases: bit 0 for A, 1 for C, 2 for G and 3 for T. */
public final class Iupac {
  private static final String LETTER_BY_SET = "-ACMGRSVTWYHKDBN";

  /** Each set's complement, in four bits from the lowest up. */
  private static final long COMPLEMENTS = 0xF7B3_D591_E6A2_C480L;

  private static final byte[] SET_BY_LETTER = new byte['z' + 1];

  static {
    for (char letter = 'A'; letter <= 'z'; letter++) {
      char upper = Character.toUpperCase(letter);
      SET_BY_LETTER[letter] = (byte) Math.max(0, LETTER_BY_SET.indexOf(upper == 'U' ? 'T' : upper));
    }
  }

  private Iupac() {}

  /** The set of each letter, in either case, U meaning T. The letters must have been checked. */
  public static byte[] sets(String letters) {
    byte[] sets = new byte[letters.length()];
    for (int i = 0; i < sets.length; i++) {
      char letter = letters.charAt(i);
      int set = letter < SET_BY_LETTER.length ? SET_BY_LETTER[letter] : 0;
      if (set == 0) {
        throw new IllegalArgumentException("not an IUPAC letter: " + letter);
      }
      sets[i] = (byte) set;
    }
    return sets;
  }

  public static byte[] reverseComplement(byte[] sets) {
    byte[] reversed = new byte[sets.length];
    for (int i = 0; i < sets.length; i++) {
      reversed[sets.length - 1 - i] = (byte) (COMPLEMENTS >>> (4 * sets[i]) & 15);
    }
    return reversed;
  }
}
