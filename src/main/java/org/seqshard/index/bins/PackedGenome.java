package org.seqshard.index.bins;

import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.seqshard.index.delta.Delta;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.spill.Bisect;

/**
 * A genome's contigs end to end, outside the heap.
 *
 * @param bases with A in the gaps, and in the 1 to 32 bases that fill the last word
 * @param gaps ascending pairs of start and end
 * @param spelling as in {@link Spelling}
 */
record PackedGenome(List<Contig> contigs, Delta bases, MemorySegment gaps, MemorySegment spelling) {
  static final int STEP_BASES = 1 << 16;

  private static final int GAP_BYTES = 2 * Long.BYTES;

  /** The positions {@code start} to {@code end - 1} of the whole genome. */
  record Contig(String name, String header, long start, long end) {}

  interface Steps {
    /** The words hold so many bases from a position on, a multiple of 32, and any next 32. */
    void take(long at, int count, long[] words);
  }

  /** Goes once through all the packed words. */
  void forEachStep(Steps steps) {
    long[] words = new long[Bases.words(STEP_BASES + Bases.WINDOW)];
    long end = padded(length());
    for (long at = 0; at < end; at += STEP_BASES) {
      bases.read(at, (int) Math.min(STEP_BASES + Bases.WINDOW, end - at), words);
      steps.take(at, (int) Math.min(STEP_BASES, end - at), words);
    }
  }

  /** The length of the packed words of so many bases. */
  static long padded(long bases) {
    return (bases / Bases.WINDOW + 1) * Bases.WINDOW;
  }

  long length() {
    return contigs.isEmpty() ? 0 : contigs.getLast().end();
  }

  /** The gaps between two positions, clipped to them and counted from the first. */
  int[] gapsWithin(long from, long to) {
    long count = gaps.byteSize() / GAP_BYTES;
    long first = Bisect.first(0, count, gap -> gapEnd(gap) > from);
    var found = new IntArrayList(0);
    for (long gap = first; gap < count && Math.max(gapStart(gap), from) < to; gap++) {
      found.add((int) Math.max(gapStart(gap) - from, 0), (int) (Math.min(gapEnd(gap), to) - from));
    }
    return found.toArray();
  }

  private long gapStart(long gap) {
    return gaps.get(LONG, gap * GAP_BYTES);
  }

  private long gapEnd(long gap) {
    return gaps.get(LONG, gap * GAP_BYTES + Long.BYTES);
  }
}
