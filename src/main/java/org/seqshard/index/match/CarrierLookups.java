package org.seqshard.index.match;

import java.util.Arrays;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Positions;
import org.seqshard.index.text.Prefetch;
import org.seqshard.index.text.Roster;

/**
 * Finds the carriers of short hits in blocks. A look-up is a chain of reads that each miss the
 * cache, so many look-ups take each step together, and their misses overlap.
 */
final class CarrierLookups {
  private static final int BATCH = 128;

  private final HitOutput output;
  private final Prefetch prefetch;
  private final DictionaryHit[] hits = new DictionaryHit[BATCH];
  private final BlockVisit[] visits = new BlockVisit[BATCH];
  private final int[] events = new int[BATCH];
  private final long[] carriers = Roster.noLanes(Block.MAX_LANES);
  private final long[] order = new long[BATCH];
  private int size;

  CarrierLookups(HitOutput output, Prefetch prefetch) {
    this.output = output;
    this.prefetch = prefetch;
  }

  void add(DictionaryHit hit, BlockVisit visit) {
    if (visit.core.reaches(hit.offset)) {
      visit.core.fetchBucket(hit.offset, prefetch);
      hits[size] = hit;
      visits[size++] = visit;
      if (size == BATCH) {
        flush();
      }
    }
  }

  void flush() {
    prefetch.run();
    for (int i = 0; i < size; i++) {
      visits[i].core.fetchEvents(hits[i].offset, prefetch);
    }
    prefetch.run();
    boolean positions = findEvents();
    prefetch.run();
    if (positions) {
      fetchPositions();
      prefetch.run();
      finishByRank();
    } else {
      for (int i = 0; i < size; i++) {
        finish(i);
      }
    }
    size = 0;
  }

  /** Takes each block's hits in the order in which its lanes pass them, for {@link Positions}. */
  private void finishByRank() {
    for (int i = 0, first = 0; i < size; i++) {
      first = visits[i] == visits[first] ? first : i;
      int rank =
          events[i] >= 0 && needsPositions(i) ? visits[i].core.positions().rank(events[i]) : 0;
      order[i] = ((long) first << Integer.SIZE | rank) * BATCH + i;
    }
    Arrays.sort(order, 0, size);
    for (int i = 0; i < size; i++) {
      finish((int) (order[i] % BATCH));
    }
  }

  private void finish(int i) {
    if (events[i] >= 0 && findCarriers(i)) {
      output.addCarriers(hits[i], visits[i], events[i], carriers);
    }
  }

  /** Returns whether any are selected. */
  private boolean findCarriers(int i) {
    visits[i].core.carriers(events[i], carriers);
    return visits[i].keepSelected(carriers);
  }

  /** Returns whether any look-up needs positions. */
  private boolean findEvents() {
    boolean positions = false;
    for (int i = 0; i < size; i++) {
      BlockVisit visit = visits[i];
      events[i] = visit.core.event(hits[i].offset);
      if (events[i] >= 0) {
        visit.core.fetchCarriers(events[i], prefetch);
        visit.fetchRoster(prefetch);
        if (needsPositions(i)) {
          visit.fetchHeaders(prefetch);
          positions = true;
        }
      }
    }
    return positions;
  }

  private void fetchPositions() {
    for (int i = 0; i < size; i++) {
      if (events[i] < 0 || !needsPositions(i)) {
        continue;
      }
      if (findCarriers(i)) {
        visits[i].core.positions().fetchPlace(events[i], prefetch);
        visits[i].fetchPositions(prefetch);
      } else {
        events[i] = -1;
      }
    }
  }

  private boolean needsPositions(int i) {
    return output.needsPositions(hits[i], visits[i].core.nearEdge(events[i]));
  }
}
