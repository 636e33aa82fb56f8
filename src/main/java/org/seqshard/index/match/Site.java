package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Edit;

/**
 * A candidate of a pattern that fits in a window. The dictionary's plain window there may match,
 * and so may that of any edit under it.
 */
final class Site {
  private static final int BYTES = 56;

  final Matcher matcher;
  final int offset;

  /** The offset after the pattern's last letter. */
  final int end;

  final Dictionary dictionary;
  final long window;

  /** Unless the plain window does not match, or the filter rules it out. */
  final @Nullable DictionaryHit plain;

  private final FamilyVerdicts verdicts;

  Site(Matcher matcher, int offset, Dictionary dictionary, FamilyVerdicts verdicts) {
    this.matcher = matcher;
    this.offset = offset;
    this.end = offset + matcher.pattern().sets().length;
    this.dictionary = dictionary;
    this.verdicts = verdicts;
    this.window = dictionary.window(offset);
    this.plain = hit(window, matcher.mismatches(0, window), null);
  }

  /** The heap that it takes at most. Every replica reckons the same. */
  int bytes() {
    return BYTES + (plain == null ? 0 : DictionaryHit.BYTES + plain.verdictBytes());
  }

  /** The hit in a window with so many mismatches, if it is one. Only a shifting edit is named. */
  @Nullable DictionaryHit hit(long text, int mismatches, @Nullable Edit shifting) {
    if (mismatches > matcher.maxMismatches()) {
      return null;
    }
    var hit = new DictionaryHit(matcher, offset, new long[] {text}, mismatches, shifting);
    hit.judge(verdicts);
    return hit.isRuledOut() ? null : hit;
  }
}
