package org.seqshard.index.bins;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.ByteWriter;

/** Gives the {@link Spelling} of any stretch of a genome, from that of the whole. Thread-safe. */
final class SpellingCutter {
  private static final int STEP_BASES = 1 << 14;

  private final MemorySegment whole;

  /** For each step, a reader's offset, position and style just before its first change there. */
  private final LongArrayList steps = new LongArrayList();

  SpellingCutter(MemorySegment whole, long bases) {
    this.whole = whole;
    var changes = new Spelling.Changes(whole, 0, 0, Spelling.FIRST_STYLE);
    for (long step = 0; step <= bases; step += STEP_BASES) {
      while (changes.nextPosition < step) {
        changes.advance();
      }
      steps.add(changes.offset, changes.position, changes.style);
    }
  }

  /** The spelling that the positions from one up to another would have as a genome of their own. */
  byte[] of(long from, long to) {
    int step = 3 * (int) (from / STEP_BASES);
    var changes =
        new Spelling.Changes(
            whole, steps.get(step), steps.get(step + 1), (int) steps.get(step + 2));
    var out = new ByteWriter();
    int style = Spelling.FIRST_STYLE;
    for (long at = from, last = from; at < to; at = changes.nextPosition) {
      while (changes.nextPosition <= at) {
        changes.advance();
      }
      if (changes.style != style) {
        Spelling.write(out, at - last, style, changes.style);
        style = changes.style;
        last = at;
      }
    }
    return out.toArray();
  }
}
