package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;

/** A block's edits turned round: for each of some lanes, those that it carries. */
final class CarriedEdits {
  private final Edit[] edits;
  private final int[] ends;
  private final int[] carried;

  CarriedEdits(EditTable table, LaneSets sets, LaneBitmap wanted, int lanes) {
    edits = new Edit[table.size()];
    ends = new int[lanes];
    var carriers = new IntArrayList();
    int[] carrierEnds = new int[edits.length];
    int[] listed = new int[lanes];
    for (int i = 0; i < edits.length; i++) {
      long entry = table.entry(i);
      int count = sets.list(table.carriers(entry), wanted, listed);
      if (count > 0) {
        edits[i] = table.edit(entry);
        carriers.add(listed, 0, count);
      }
      carrierEnds[i] = carriers.size();
    }
    carried = Transposition.of(carriers.buffer, carrierEnds, ends);
  }

  /** In dictionary order. */
  Edit[] of(int lane) {
    int from = lane == 0 ? 0 : ends[lane - 1];
    Edit[] ofLane = new Edit[ends[lane] - from];
    for (int i = 0; i < ofLane.length; i++) {
      ofLane[i] = edits[carried[from + i]];
    }
    return ofLane;
  }
}
