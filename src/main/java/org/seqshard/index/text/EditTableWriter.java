package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.seqshard.index.store.BitPacking;

/**
 * Writes the edits of a block's lanes in dictionary order, each once however many lanes carry it.
 *
 * <pre>
 * coding   one number, a byte each from its low end: the bits of a bucket's width, those of an
 *          entry below its offset, and the bytes of a set's code
 * buckets  for equal steps of offset, the first entry that reaches so far
 * entries  offset, a code and a kind. A substitution's kind is its base, and its code is that of
 *          its carriers. At any other's code lie a byte each for the bases removed and added, the
 *          code of its carriers, and its letters. These lie together, after the sets.
 * </pre>
 */
final class EditTableWriter {
  private static final int ENTRIES_A_BUCKET = 8;

  private final ObjectIntHashMap<Edit> numberOf = new ObjectIntHashMap<>();
  private final List<Edit> edits = new ArrayList<>();

  /** The numbers of all bins' edits, and where each bin's end. */
  private final IntArrayList carried = new IntArrayList();

  private final IntArrayList binEnds = new IntArrayList();

  /**
   * Takes the edits of the next bin, and puts equal ones that it has in their place, to save heap.
   */
  void add(Edit[] ofBin) {
    for (int i = 0; i < ofBin.length; i++) {
      Edit edit = ofBin[i];
      int slot = numberOf.indexOf(edit);
      if (numberOf.indexExists(slot)) {
        carried.add(numberOf.indexGet(slot));
        ofBin[i] = edits.get(numberOf.indexGet(slot));
      } else {
        numberOf.indexInsert(slot, edit, edits.size());
        carried.add(edits.size());
        edits.add(edit);
      }
    }
    binEnds.add(carried.size());
  }

  /** Each edit once. */
  List<Edit> edits() {
    return edits;
  }

  /** The bins are numbered as they were added; a lane without one has -1. */
  void write(int[] binOfLane, LaneSetWriter sets, PartWriter part) {
    LongArrayList coding = part.numbers();
    LongArrayList buckets = part.numbers();
    LongArrayList entries = part.numbers();
    int[] ends = new int[edits.size()];
    int[] lanes = lanesByEdit(binOfLane, ends);
    long[] order = new long[edits.size()];
    Arrays.setAll(order, number -> (long) edits.get(number).offset() << Integer.SIZE | number);
    Arrays.sort(order);
    for (long place : order) {
      int number = (int) place;
      entries.add(sets.code(lanes, number == 0 ? 0 : ends[number - 1], ends[number]));
    }
    int codeBytes = Math.ceilDiv(BitPacking.bitsFor(sets.nextCode()), 8);
    long allBits = 1 << (EditTable.KIND_BITS - 1);
    for (int i = 0; i < order.length; i++) {
      entries.buffer[i] = entry(edits.get((int) order[i]), entries.buffer[i], codeBytes, sets);
      allBits |= entries.buffer[i];
    }
    int offsetShift = BitPacking.bitsFor(allBits);
    long end = order.length == 0 ? 0 : order[order.length - 1] >>> Integer.SIZE;
    long width = 1 + end * ENTRIES_A_BUCKET / Math.max(1, order.length);
    int bucketShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(width);
    coding.add(codeBytes << 16 | offsetShift << 8 | bucketShift);
    for (int i = 0; i < order.length; i++) {
      Edit edit = edits.get((int) order[i]);
      entries.buffer[i] |= (long) edit.offset() << offsetShift;
      while (buckets.size() <= (edit.offset() + size(edit) - 1) >>> bucketShift) {
        buckets.add(i);
      }
    }
  }

  /** Lists each edit's lanes, ascending, and notes where its list ends. */
  private int[] lanesByEdit(int[] binOfLane, int[] ends) {
    var byLane = new IntArrayList(carried.size());
    int[] laneEnds = new int[binOfLane.length];
    for (int lane = 0; lane < binOfLane.length; lane++) {
      int bin = binOfLane[lane];
      if (bin >= 0) {
        int from = bin == 0 ? 0 : binEnds.get(bin - 1);
        byLane.add(carried.buffer, from, binEnds.get(bin) - from);
      }
      laneEnds[lane] = byLane.size();
    }
    return Transposition.of(byLane.buffer, laneEnds, ends);
  }

  private static int size(Edit edit) {
    return Math.max(edit.removed(), edit.added());
  }

  /** An entry without its offset. */
  private static long entry(Edit edit, long carriers, int codeBytes, LaneSetWriter sets) {
    if (edit.isSubstitution()) {
      return carriers << EditTable.KIND_BITS | edit.letters() >>> (Long.SIZE - 2);
    }
    long code = sets.nextCode();
    sets.addBytes(edit.added() << 8 | edit.removed(), EditTable.SHAPE_BYTES);
    sets.addBytes(carriers, codeBytes);
    int bytes = EditTable.letterBytes(edit.added());
    if (bytes > 0) {
      sets.addBytes(edit.letters() >>> (-8 * bytes), bytes);
    }
    int sizeBits = BitPacking.bitsFor(size(edit) - 1);
    return code << EditTable.KIND_BITS | Math.max(EditTable.SUBSTITUTIONS, sizeBits + 2);
  }
}
