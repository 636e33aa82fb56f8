package org.seqshard.index.filter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;

/** Sums a scan's measures by group. A full table is sent as it is, and a new one begun. */
public final class RowGroups extends RowCollector {
  private static final int MAX_GROUPS = 1 << 15;
  private static final long SPREAD = 0x9E37_79B9_7F4A_7C15L;

  // A group's cells in totals. Summing every measure is cheaper than asking which are wanted.
  private static final int COUNT = 0;
  private static final int LEFT_LENGTH = 1;
  private static final int OVERLAP_LENGTH = 2;
  private static final int COVERED = 3;
  private static final int COVERED_UP_TO = 4;
  private static final int COVERED_IN_RUN = 5;
  private static final int CELLS = 6;

  private final List<Measure> measures;
  private final boolean covers;
  private final long[] key;
  private final LongConsumer take = WorkMemory.taker();

  /** Open addressing; holds a group's number plus one. */
  private int[] slots = new int[64];

  private long[] totals = new long[slots.length / 2 * CELLS];
  private long run;

  public RowGroups(Scan scan, Consumer<RowBatch> sink) {
    super(scan, sink);
    this.measures = scan.getMeasuresList();
    this.covers = measures.contains(Measure.COVERED_BASES);
    this.key = new long[columns.length];
  }

  @Override
  public void add(Row left, Row right) {
    long overlap = overlap(left.start, left.end, right.start, right.end);
    addSums(left, right, 1, left.end - left.start, overlap);
  }

  public static long overlap(long startA, long endA, long startB, long endB) {
    return Math.max(0, Math.min(endA, endB) - Math.max(startA, startB));
  }

  /** Adds the measures of several rows that are all in the group of this one. */
  public void addSums(Row left, Row right, long count, long leftLength, long overlapLength) {
    int groups = rows;
    int at = group(left, right) * CELLS;
    totals[at + COUNT] += count;
    totals[at + LEFT_LENGTH] += leftLength;
    totals[at + OVERLAP_LENGTH] += overlapLength;
    if (rows != groups && !covers && isFull(MAX_GROUPS)) {
      finish();
    }
  }

  /** Begins a run of calls to {@link #cover}, in which a group counts each base once. */
  public void startRun() {
    run++;
    if (isFull(MAX_GROUPS)) {
      finish();
    }
  }

  /** Marks bases from to to - 1 as covered in the row's group. Within a run, from never falls. */
  public void cover(Row row, long from, long to) {
    int at = group(row, row) * CELLS;
    long upTo = totals[at + COVERED_IN_RUN] == run ? totals[at + COVERED_UP_TO] : from;
    totals[at + COVERED] += Math.max(0, to - Math.max(from, upTo));
    totals[at + COVERED_UP_TO] = Math.max(to, upTo);
    totals[at + COVERED_IN_RUN] = run;
  }

  private int group(Row left, Row right) {
    long hash = 0;
    for (int i = 0; i < key.length; i++) {
      key[i] = columns[i].encode(left, right);
      hash = (hash + key[i]) * SPREAD;
    }
    for (int slot = firstSlot(hash); ; slot = (slot + 1) & (slots.length - 1)) {
      int group = slots[slot] - 1;
      if (group < 0) {
        return newGroup(slot);
      }
      if (hasKey(group)) {
        return group;
      }
    }
  }

  private int firstSlot(long hash) {
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  private boolean hasKey(int group) {
    for (int i = 0; i < key.length; i++) {
      if (columns[i].get(group) != key[i]) {
        return false;
      }
    }
    return true;
  }

  private int newGroup(int slot) {
    for (int i = 0; i < key.length; i++) {
      columns[i].set(rows, key[i]);
    }
    slots[slot] = ++rows;
    if (2 * rows == slots.length) {
      grow();
    }
    return rows - 1;
  }

  private void grow() {
    take.accept((long) totals.length * Long.BYTES + (long) slots.length * Integer.BYTES);
    totals = Arrays.copyOf(totals, 2 * totals.length);
    slots = new int[2 * slots.length];
    for (int group = 0; group < rows; group++) {
      long hash = 0;
      for (ColumnBuilder column : columns) {
        hash = (hash + column.get(group)) * SPREAD;
      }
      int slot = firstSlot(hash);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = group + 1;
    }
  }

  @Override
  List<Column> takeMeasures() {
    List<Column> taken = new ArrayList<>();
    for (Measure measure : measures) {
      int cell = cell(measure);
      long[] sums = new long[rows];
      Arrays.setAll(sums, group -> totals[group * CELLS + cell]);
      taken.add(new Column.Longs(sums));
    }
    Arrays.fill(slots, 0);
    Arrays.fill(totals, 0);
    return taken;
  }

  private static int cell(Measure measure) {
    return switch (measure) {
      case COUNT -> COUNT;
      case SUM_LEFT_LENGTH -> LEFT_LENGTH;
      case SUM_OVERLAP_LENGTH -> OVERLAP_LENGTH;
      case COVERED_BASES -> COVERED;
      case UNRECOGNIZED -> throw new IllegalArgumentException("unknown measure");
    };
  }
}
