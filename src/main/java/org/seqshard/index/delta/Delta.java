package org.seqshard.index.delta;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** A long delta that has been checked, and can be read from any position. */
public final class Delta {
  private static final int LEAST_MARK_BASES = 1 << 13;
  private static final int MOST_MARKS = 1 << 17;

  private final MemorySegment bytes;
  private final Template template;
  private final long markBases;
  private final long[] marks;

  private Delta(MemorySegment bytes, Template template, long length) {
    this.bytes = bytes;
    this.template = template;
    this.markBases = Math.max(LEAST_MARK_BASES, length / MOST_MARKS);
    this.marks = new long[((int) (length / markBases) + 1) * DeltaReader.MARK_LONGS];
  }

  /** Empty unless the bytes are a delta of this length whose copies lie within the template. */
  public static Optional<Delta> of(MemorySegment bytes, Template template, long length) {
    var delta = new Delta(bytes, template, length);
    try {
      return Optional.of(delta).filter(_ -> delta.markSteps(length));
    } catch (IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private boolean markSteps(long length) {
    var step = new DeltaReader(bytes);
    for (int mark = 0; step.next(); ) {
      if (step.copied() > template.room(step.source()) || step.end() > length) {
        return false;
      }
      while (mark * markBases < step.end()) {
        step.mark(marks, mark++);
      }
    }
    return step.end() == length;
  }

  /** As {@link DeltaReader#read}. */
  public void read(long from, int count, long[] into) {
    before(from).read(from, count, template, into);
  }

  public void transfer(long from, long to, DeltaWriter out) {
    before(from).transfer(from, to, out);
  }

  private DeltaReader before(long position) {
    return new DeltaReader(bytes, marks, (int) (position / markBases));
  }
}
