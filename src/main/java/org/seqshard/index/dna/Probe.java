package org.seqshard.index.dna;

/**
 * A pattern of 1 to 32 IUPAC letters, to be found in dictionaries within a Hamming distance. Each
 * of the four masks has the low bit of a base's place set where that base is a mismatch.
 */
public record Probe(int length, int maxMismatches, long notA, long notC, long notG, long notT) {

  /** From the sets of bases that {@link Iupac#sets} gives. */
  public static Probe of(byte[] sets, int from, int length, int maxMismatches) {
    long ac = 0;
    long gt = 0;
    for (int i = from; i < from + length; i++) {
      ac = ac << 2 | (sets[i] & 3);
      gt = gt << 2 | sets[i] >> 2;
    }
    long notAc = ~ac << (Long.SIZE - 2 * length);
    long notGt = ~gt << (Long.SIZE - 2 * length);
    return new Probe(
        length,
        maxMismatches,
        notAc & Bases.LOW_BITS,
        notAc >>> 1 & Bases.LOW_BITS,
        notGt & Bases.LOW_BITS,
        notGt >>> 1 & Bases.LOW_BITS);
  }

  /** For each place, in two bits, how many bases are a mismatch there. */
  public long excluded() {
    return notA + notC + notG + notT;
  }

  /** The low bit of each place that only one base matches. */
  public long plainPlaces() {
    long excluded = excluded();
    return excluded & excluded >>> 1 & Bases.LOW_BITS;
  }

  /** A window with the lowest base that matches at each place. */
  public long lowestBases() {
    return (notA & notC) << 1 | (notA & (~notC | notG));
  }

  /** The low bit of each place where a window that starts with the match differs. */
  public long mismatchBits(long window) {
    long high = window >>> 1;
    long ifAOrC = (notA & ~window) | (notC & window);
    long ifGOrT = (notG & ~window) | (notT & window);
    return (ifAOrC & ~high) | (ifGOrT & high);
  }

  public int mismatches(long window) {
    return Long.bitCount(mismatchBits(window));
  }

  /** The bases that match at a place: bit 0 for A up to bit 3 for T. */
  public int set(int place) {
    int shift = 62 - 2 * place;
    long not =
        (notA >>> shift & 1)
            | (notC >>> shift & 1) << 1
            | (notG >>> shift & 1) << 2
            | (notT >>> shift & 1) << 3;
    return (int) ~not & 15;
  }
}
