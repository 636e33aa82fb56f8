package org.seqshard.index.dna;

/**
 * A bin with its text, from {@link Bin#textStart} to {@link Bin#textEnd} on the forward strand
 * whether or not it is flipped.
 *
 * @param bases packed as in {@link Bases}, with A in the gaps
 * @param gaps the runs of letters other than A, C, G, T and U, as ascending pairs of start and end
 *     counted from the text's start
 * @param spelling what two bits a base leave out of the bin's own stretch, flanks aside; empty for
 *     upper-case A, C, G and T
 */
public record BinText(Bin bin, long[] bases, int[] gaps, byte[] spelling) {
  public BinText(Bin bin, long[] bases, int[] gaps) {
    this(bin, bases, gaps, new byte[0]);
  }

  public BinText spelled(byte[] itsSpelling) {
    return new BinText(bin, bases, gaps, itsSpelling);
  }

  public int length() {
    return (int) (bin.textEnd() - bin.textStart());
  }
}
