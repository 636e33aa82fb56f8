package org.seqshard.index.delta;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds the stretches of a template that some deltas copy from, so that only those are fetched. */
public final class TemplatePages {
  private static final int PAGE_BYTES = 512;
  private static final int PAGE_BASES = 4 * PAGE_BYTES;

  private final long bytes;
  private final long length;
  private final BitSet pages = new BitSet();

  /** For a template of this size. */
  public TemplatePages(long bytes) {
    this.bytes = bytes;
    this.length = Template.lengthOf(bytes);
  }

  public void add(MemorySegment delta) {
    for (var step = new DeltaReader(delta); step.next(); ) {
      if (step.copied() > 0) {
        long from =
            step.source() < length ? step.source() : 2 * length - step.source() - step.copied();
        long to = from + step.copied() + Template.MARGIN;
        pages.set(
            (int) ((from - Template.MARGIN) / PAGE_BASES), (int) Math.ceilDiv(to, PAGE_BASES));
      }
    }
  }

  /** In bytes, as ascending pairs of start and end. */
  public long[] stretches() {
    var ends = new LongArrayList();
    for (int from = pages.nextSetBit(0), to; from >= 0; from = pages.nextSetBit(to)) {
      to = pages.nextClearBit(from);
      ends.add((long) from * PAGE_BYTES, Math.min(bytes, (long) to * PAGE_BYTES));
    }
    return ends.toArray();
  }

  /** The template, for those deltas only, from the bytes of its {@link #stretches}. */
  public Template template(List<MemorySegment> fetched) {
    long[] ends = stretches();
    long[] firstWords = new long[fetched.size()];
    Arrays.setAll(firstWords, i -> ends[2 * i] / Long.BYTES);
    return new Template(length, firstWords, fetched);
  }
}
