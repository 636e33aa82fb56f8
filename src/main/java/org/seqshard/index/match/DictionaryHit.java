package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Pattern;

/** A place where a pattern's probe fits a dictionary, and what holds for all its carriers. */
final class DictionaryHit {
  final Matcher matcher;
  final int offset;

  /** The matched text, PAMs included, as the dictionary reads it. */
  final long[] text;

  final int mismatches;
  Verdict onPlus = Verdict.NO;
  Verdict onMinus = Verdict.NO;

  private @Nullable String sequence;

  DictionaryHit(Matcher matcher, int offset, long[] text, int mismatches) {
    this.matcher = matcher;
    this.offset = offset;
    this.text = text;
    this.mismatches = mismatches;
  }

  void judge(FamilyVerdicts verdicts) {
    onPlus = verdicts.judge(offset, matcher.pattern(), mismatches, Strand.PLUS);
    onMinus = verdicts.judge(offset, matcher.pattern(), mismatches, Strand.MINUS);
  }

  boolean isRuledOut() {
    return onPlus == Verdict.NO && onMinus == Verdict.NO;
  }

  Strand strand(boolean flippedBin) {
    return flippedBin == matcher.pattern().reversed() ? Strand.PLUS : Strand.MINUS;
  }

  Verdict verdict(Strand strand) {
    return strand == Strand.PLUS ? onPlus : onMinus;
  }

  /** The text under the motif, read in its direction. */
  String sequence() {
    if (sequence == null) {
      Pattern pattern = matcher.pattern();
      char[] letters = new char[pattern.motifLength()];
      for (int i = 0; i < letters.length; i++) {
        int base = Bases.get(text, pattern.motifOffset() + i);
        if (pattern.reversed()) {
          letters[letters.length - 1 - i] = Bases.letter(3 - base);
        } else {
          letters[i] = Bases.letter(base);
        }
      }
      sequence = new String(letters);
    }
    return sequence;
  }
}
