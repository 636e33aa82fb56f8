package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Cover;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.LaneSets;
import org.seqshard.index.text.Prefetch;

/**
 * A block while a scan reads it. What it needs of the block is worked out when first needed.
 * Bitmaps of lanes have at least {@link #words} words.
 */
final class BlockVisit {
  final int key;
  final Block block;
  final EditTable edits;
  final LaneSets sets;
  final int words;

  private final long[] samples;
  private @Nullable Cover core;
  private @Nullable Cover edges;
  private long @Nullable [] selected;
  private boolean fetchedCore;

  /** The selected samples are a bitmap of ids. */
  BlockVisit(int key, Block block, long[] samples) {
    this.key = key;
    this.block = block;
    this.edits = block.edits();
    this.sets = block.sets();
    this.words = sets.words();
    this.samples = samples;
  }

  void fetchCore(Prefetch prefetch) {
    if (!fetchedCore) {
      fetchedCore = true;
      core().fetch(prefetch);
    }
  }

  Cover core() {
    if (core == null) {
      core = block.core();
    }
    return core;
  }

  /** The lanes of the scan's samples, holes included. The caller must not change the bitmap. */
  long[] selected() {
    if (selected == null) {
      selected = block.roster().lanesOf(samples);
    }
    return selected;
  }

  /** Keeps the selected lanes whose core has an offset, and says whether any are left. */
  boolean keepCore(int offset, long[] lanes) {
    var _ = core().moveTo(offset);
    long[] inCore = core().lanes();
    long[] chosen = selected();
    long left = 0;
    for (int word = 0; word < words; word++) {
      lanes[word] &= inCore[word] & chosen[word];
      left |= lanes[word];
    }
    return left != 0;
  }

  /** Moves the lanes that have an edge at an offset to another bitmap. False if there are none. */
  boolean takeEdges(int offset, long[] lanes, long[] taken) {
    var _ = core().moveTo(offset);
    if (!core().flagged()) {
      return false;
    }
    var _ = edges().moveTo(offset);
    return take(edges().lanes(), lanes, taken);
  }

  Cover edges() {
    if (edges == null) {
      edges = block.edges();
    }
    return edges;
  }

  /** Those of some lanes whose samples are in a bitmap of ids. */
  long[] among(long[] lanes, long[] ids) {
    long[] kept = block.roster().lanesOf(ids);
    for (int word = 0; word < words; word++) {
      kept[word] &= lanes[word];
    }
    return kept;
  }

  private boolean take(long[] wanted, long[] lanes, long[] taken) {
    long any = 0;
    for (int word = 0; word < words; word++) {
      taken[word] = lanes[word] & wanted[word];
      lanes[word] ^= taken[word];
      any |= taken[word];
    }
    return any != 0;
  }

  /** Copies those of the lanes that are flipped, or that are not, and says whether any are. */
  boolean facing(long[] lanes, boolean flipped, long[] facing) {
    long any = 0;
    for (int word = 0; word < words; word++) {
      facing[word] = lanes[word] & (block.lanes().flippedLanes(word) ^ (flipped ? 0 : -1));
      any |= facing[word];
    }
    return any != 0;
  }

  /** Adds a number to the count of each lane's sample. */
  void count(long[] lanes, Tally tally, int times) {
    block.roster().samplesOf(lanes, (word, carriers) -> tally.add(word, carriers, times));
  }
}
