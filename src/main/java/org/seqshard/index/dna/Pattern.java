package org.seqshard.index.dna;

import java.util.List;
import org.seqshard.wire.MatchSource;

/**
 * A motif as it reads in a dictionary, either way round, and the probe that finds it.
 *
 * @param sets the letters of the motif and its PAMs as sets of bases, reverse-complemented if
 *     {@code reversed}
 * @param motifOffset where in {@code sets} the motif starts; the letters around it must match
 *     exactly, though the probe lets them differ like any others
 * @param probeOffset where in {@code sets} the probe starts: 0 unless the motif outruns a window
 */
public record Pattern(
    int motif,
    boolean reversed,
    byte[] sets,
    int motifOffset,
    int motifLength,
    int probeOffset,
    Probe probe) {

  /**
   * Motif i gives patterns 2i (as typed) and 2i + 1 (reversed). Both are searched whatever strand
   * is asked for, because a flipped bin shows its sample's other strand.
   */
  public static List<Pattern> of(MatchSource source) {
    return new Patterns(source);
  }

  static Pattern of(MatchSource source, int motif, boolean reversed) {
    byte[] typed = Iupac.sets(source.getPam5() + source.getMotifs(motif) + source.getPam3());
    byte[] sets = reversed ? Iupac.reverseComplement(typed) : typed;
    int length = Math.min(sets.length, Bases.WINDOW);
    int offset = mostSelectiveWindow(sets, length);
    return new Pattern(
        motif,
        reversed,
        sets,
        (reversed ? source.getPam3() : source.getPam5()).length(),
        source.getMotifs(motif).length(),
        offset,
        Probe.of(sets, offset, length, source.getMaxMismatches()));
  }

  private static int mostSelectiveWindow(byte[] sets, int length) {
    int best = 0;
    int bestGain = 0;
    int gain = 0;
    for (int start = 1; start + length <= sets.length; start++) {
      gain += Integer.bitCount(sets[start - 1]) - Integer.bitCount(sets[start + length - 1]);
      if (gain > bestGain) {
        best = start;
        bestGain = gain;
      }
    }
    return best;
  }
}
