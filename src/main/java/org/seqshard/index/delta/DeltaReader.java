package org.seqshard.index.delta;

import static org.seqshard.index.dna.Bases.WINDOW;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.spill.ByteReader;

/** Goes through the steps of a delta, whose layout {@link DeltaWriter} gives. */
public final class DeltaReader {
  /** The longs in which {@link #mark} notes a step. */
  static final int MARK_LONGS = 3;

  private final MemorySegment delta;
  private final ByteReader in;
  private long offset;
  private long start;
  private long source;
  private long copied;
  private long literals;
  private long jump;
  private long wordsOffset;
  private long lastWord;

  public DeltaReader(MemorySegment delta) {
    this(delta, new long[MARK_LONGS], 0);
  }

  /** Stands before a marked step. */
  DeltaReader(MemorySegment delta, long[] marks, int mark) {
    this.delta = delta;
    this.in = new ByteReader(delta, marks[mark * MARK_LONGS]);
    this.start = marks[mark * MARK_LONGS + 1];
    this.source = marks[mark * MARK_LONGS + 2];
  }

  void mark(long[] marks, int mark) {
    marks[mark * MARK_LONGS] = offset;
    marks[mark * MARK_LONGS + 1] = start;
    marks[mark * MARK_LONGS + 2] = source;
  }

  boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    start = end();
    source += copied + jump;
    offset = in.position();
    long head = in.number();
    copied = head >>> DeltaWriter.KIND_BITS;
    if ((head & DeltaWriter.GENERAL) == 0) {
      literals = 1;
      jump = 1;
      lastWord = head << (Long.SIZE - 2);
    } else {
      readLiterals();
    }
    return true;
  }

  private void readLiterals() {
    literals = Objects.checkIndex(in.number(), DeltaWriter.MOST_LITERALS + 1);
    jump = in.signed();
    wordsOffset = in.position();
    if (literals >= WINDOW) {
      var _ = in.raw(literals / WINDOW * Long.BYTES);
    }
    lastWord = literals % WINDOW == 0 ? 0 : in.number() << (2 * (WINDOW - literals % WINDOW));
  }

  /** Where in the template this step's copy starts. */
  long source() {
    return source;
  }

  long copied() {
    return copied;
  }

  /** Where this step ends in the text. */
  long end() {
    return start + copied + literals;
  }

  /**
   * Packs the text from a position on, which is not before this step, into the start of an array of
   * {@link Bases#words} or more. The rest of those words is zero.
   */
  public void read(long from, int count, Template template, long[] into) {
    for (int done = 0; done < count; ) {
      long inStep = reach(from + done);
      int part;
      if (inStep < copied) {
        part = (int) Math.min(copied - inStep, count - done);
        template.copy(source + inStep, part, into, done);
      } else {
        part = (int) Math.min(copied + literals - inStep, count - done);
        readLiterals((int) (inStep - copied), part, into, done);
      }
      done += part;
    }
    into[count >>> 5] = Template.splice(into[count >>> 5], 0, count & 31);
    into[(count >>> 5) + 1] = 0;
  }

  private void readLiterals(int from, int count, long[] into, int at) {
    int lead = at & 31;
    into[at >>> 5] = Template.splice(into[at >>> 5], literalWindow(from) >>> (2 * lead), lead);
    for (int done = WINDOW - lead; done < count; done += WINDOW) {
      into[(at + done) >>> 5] = literalWindow(from + done);
    }
  }

  /** Adds a stretch of the text, which does not start before this step, to another delta. */
  public void transfer(long from, long to, DeltaWriter out) {
    for (long at = from, part; at < to; at += part) {
      long inStep = reach(at);
      if (inStep < copied) {
        part = Math.min(copied - inStep, to - at);
        out.copy(source + inStep, part);
      } else {
        part = Math.min(WINDOW, Math.min(end(), to) - at);
        out.literals(literalWindow((int) (inStep - copied)), (int) part);
      }
    }
  }

  /** Goes on to the step that holds a position, and returns how far into it that is. */
  private long reach(long position) {
    while (end() <= position) {
      if (!next()) {
        throw new IllegalStateException("the delta ends before position " + position);
      }
    }
    return position - start;
  }

  private long literalWindow(int from) {
    return Bases.join(literalWord(from >>> 5), literalWord((from >>> 5) + 1), from & 31);
  }

  private long literalWord(int index) {
    return index < literals >>> 5
        ? delta.get(LONG, wordsOffset + (long) index * Long.BYTES)
        : lastWord;
  }
}
