package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Prefetch;
import org.seqshard.index.text.Roster;
import org.seqshard.index.text.SpanTable;

/**
 * A block while a scan reads it. Which lanes the scan selects is worked out when first needed.
 * Bitmaps of lanes are as long as {@link Roster#noLanes} makes them, or longer.
 */
final class BlockVisit {
  final int key;
  final Block block;
  final SpanTable core;

  private final long[] samples;
  private long @Nullable [] selected;
  private boolean fetchedRoster;
  private boolean fetchedHeaders;
  private boolean fetchedPositions;

  /** The selected samples are a bitmap of ids. */
  BlockVisit(int key, Block block, long[] samples) {
    this.key = key;
    this.block = block;
    this.core = block.core();
    this.samples = samples;
  }

  void fetchRoster(Prefetch prefetch) {
    if (!fetchedRoster) {
      fetchedRoster = true;
      block.fetchRoster(prefetch);
    }
  }

  void fetchHeaders(Prefetch prefetch) {
    if (!fetchedHeaders) {
      fetchedHeaders = true;
      block.fetchAllHeaders(prefetch);
    }
  }

  void fetchPositions(Prefetch prefetch) {
    if (!fetchedPositions) {
      fetchedPositions = true;
      core.positions().fetchShifts(prefetch);
      block.lanes().fetch(prefetch);
    }
  }

  /** Clears the lanes that the scan does not select, and says whether any are left. */
  boolean keepSelected(long[] lanes) {
    if (selected == null) {
      selected = block.roster().lanesOf(samples);
    }
    long left = 0;
    for (int word = 0; word < core.words(); word++) {
      lanes[word] &= selected[word];
      left |= lanes[word];
    }
    return left != 0;
  }

  /** Those of some lanes whose samples are in a bitmap of ids. */
  long[] among(long[] lanes, long[] ids) {
    long[] kept = block.roster().lanesOf(ids);
    for (int word = 0; word < core.words(); word++) {
      kept[word] &= lanes[word];
    }
    return kept;
  }

  /** Copies those of the lanes that are flipped, or that are not, and says whether any are. */
  boolean facing(long[] lanes, boolean flipped, long[] facing) {
    long any = 0;
    for (int word = 0; word < core.words(); word++) {
      facing[word] = lanes[word] & (block.lanes().flippedLanes(word) ^ (flipped ? 0 : -1));
      any |= facing[word];
    }
    return any != 0;
  }

  /** Adds one to the count of each lane's sample. */
  void count(long[] lanes, Tally tally) {
    Roster roster = block.roster();
    for (int strip = 0; strip < roster.strips(); strip++) {
      long carriers = roster.samplesOf(lanes, strip);
      if (carriers != 0) {
        tally.add(roster.word(strip), carriers);
      }
    }
  }
}
