package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.text.Edit;
import org.seqshard.index.text.Positions;

/** A match in a dictionary's text or an edit's, and what holds for all its carriers. */
final class DictionaryHit {
  /** The heap that one takes, with its place in a list but without its verdicts. */
  static final int BYTES = 128;

  final Matcher matcher;
  final int offset;

  /** The matched text, PAMs included, as the dictionary reads it. */
  final long[] text;

  final int mismatches;
  Verdict onPlus = Verdict.NO;
  Verdict onMinus = Verdict.NO;

  /** The edit in its window, if that moves the bases after it. */
  private final @Nullable Edit shifting;

  private @Nullable String sequence;

  DictionaryHit(Matcher matcher, int offset, long[] text, int mismatches, @Nullable Edit shifting) {
    this.matcher = matcher;
    this.offset = offset;
    this.text = text;
    this.mismatches = mismatches;
    this.shifting = shifting;
  }

  void judge(FamilyVerdicts verdicts) {
    Pattern pattern = matcher.pattern();
    int anchor = anchor();
    onPlus = verdicts.judge(anchor, offset, pattern, mismatches, Strand.PLUS);
    onMinus =
        verdicts.byStrand()
            ? verdicts.judge(anchor, offset, pattern, mismatches, Strand.MINUS)
            : onPlus;
  }

  /** The offset by which a block's covers know its start. */
  int anchor() {
    return shifting == null ? offset : shifting.anchor(offset);
  }

  /** Its span is a carrier's last that begins at or before this offset. */
  int spanOffset() {
    return shifting == null ? offset : shifting.offset() - 1;
  }

  /** Where it starts in a lane that carries it. */
  int position(Positions positions, int lane) {
    return offset + positions.shift(positions.span(lane, spanOffset()));
  }

  /** As if it shared them with no other hit. */
  int verdictBytes() {
    return onPlus.bytes() + (onMinus == onPlus ? 0 : onMinus.bytes());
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
