package org.seqshard.index.delta;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.google.protobuf.CodedInputStream;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import org.seqshard.index.dna.Bases;

/**
 * Finds the delta of a text that comes in pieces. It follows the template for as long as the two
 * agree. Then it looks for a substitution, for the same text close by, and last in the index.
 */
public final class DeltaCoder {
  /** The bases that must agree after a substitution, and elsewhere close by. */
  private static final int AFTER_SUBSTITUTION = 12;

  private static final int CLOSE_BY = 24;
  private static final int FARTHEST_PROBE = 256;
  private static final int WIDEST_SHIFT = 64;

  /** What is held back until the next piece. */
  private static final int LOOK_AHEAD = FARTHEST_PROBE + 2 * WINDOW;

  private final TemplateIndex index;
  private final Template template;
  private final DeltaWriter out;
  private long[] text = new long[0];
  private int end;
  private int at;

  /** The place in the template that lines up with {@link #at}. It may be out of bounds. */
  private long cursor = Template.MARGIN;

  public DeltaCoder(TemplateIndex index, DeltaWriter out) {
    this.index = index;
    this.template = index.template;
    this.out = out;
  }

  /** The bytes that go before and after a text to make it a template. */
  public static MemorySegment margin() {
    return MemorySegment.ofArray(new byte[Template.MARGIN / 4]);
  }

  /** Writes the delta of the text that a template of this size was made of. */
  public static void copyAll(long templateBytes, DeltaWriter out) {
    out.copy(Template.MARGIN, Template.lengthOf(templateBytes) - 2 * Template.MARGIN);
    out.finish();
  }

  public void add(LongBuffer words) {
    int kept = end / WINDOW - at / WINDOW;
    int count = kept + words.remaining();
    long[] old = text;
    int needed = Bases.words(count * WINDOW + LOOK_AHEAD);
    text = old.length < needed ? new long[needed] : old;
    System.arraycopy(old, at / WINDOW, text, 0, kept);
    words.get(text, kept, count - kept);
    at %= WINDOW;
    end = count * WINDOW;
    code(end - LOOK_AHEAD);
  }

  public void finish() {
    code(end);
    out.finish();
  }

  private void code(int limit) {
    while (at < limit) {
      int agreed = agreement(at, cursor, end - at);
      // A few bases agree by chance, and take less room as literals.
      if (agreed >= AFTER_SUBSTITUTION) {
        out.copy(cursor, agreed);
        at += agreed;
        cursor += agreed;
      }
      if (at < limit && !rejoinCloseBy()) {
        rejoinAnywhere(limit);
      }
    }
  }

  /** How many bases agree from these positions on, up to a limit. */
  private int agreement(int position, long source, int limit) {
    int most = (int) Math.min(limit, template.room(source));
    for (int done = 0; done < most; done += WINDOW) {
      long differing = Bases.window(text, position + done) ^ template.window(source + done);
      if (differing != 0) {
        return Math.min(most, done + Long.numberOfLeadingZeros(differing) / 2);
      }
    }
    return Math.max(0, most);
  }

  private boolean agrees(int position, long source, int bases) {
    return agreement(position, source, Math.min(bases, end - position)) == bases;
  }

  private boolean rejoinCloseBy() {
    if (agrees(at + 1, cursor + 1, AFTER_SUBSTITUTION)) {
      skipTo(at + 1, cursor + 1);
      return true;
    }
    for (int ahead = WINDOW / 2; ahead <= FARTHEST_PROBE; ahead *= 2) {
      for (int tried = 0; tried <= 2 * Math.min(ahead, WIDEST_SHIFT); tried++) {
        long source = cursor + ahead + CodedInputStream.decodeZigZag32(tried);
        if (agrees(at + ahead, source, CLOSE_BY)) {
          rejoin(at + ahead, source);
          return true;
        }
      }
    }
    return false;
  }

  private void rejoinAnywhere(int limit) {
    for (int word = at / WINDOW; word * WINDOW < limit; word++) {
      for (long found = TemplateIndex.starts(text[word], text[word + 1]); found != 0; ) {
        int position = word * WINDOW + Long.numberOfLeadingZeros(found) / 2;
        found ^= Long.highestOneBit(found);
        long source =
            position < at ? TemplateIndex.NOWHERE : index.find(Bases.window(text, position));
        if (agrees(position, source, WINDOW)) {
          rejoin(position, source);
          return;
        }
      }
    }
    skipTo(limit, cursor + limit - at);
  }

  /** Goes on from as far before two places that agree as they still do. */
  private void rejoin(int position, long source) {
    int back = 0;
    while (position - back > at && agrees(position - back - 1, source - back - 1, 1)) {
      back++;
    }
    skipTo(position - back, source - back);
  }

  private void skipTo(int position, long source) {
    out.literals(text, at, position);
    at = position;
    cursor = source;
  }
}
