package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Cover;
import org.seqshard.index.text.EditTable;
import org.seqshard.index.text.LaneBitmap;
import org.seqshard.index.text.LaneSets;
import org.seqshard.index.text.Prefetch;

/** A block while a scan reads it. What it needs of the block is opened when first needed. */
final class BlockVisit {
  final int key;
  final Block block;
  final EditTable edits;
  final LaneSets sets;

  private @Nullable Cover core;
  private @Nullable Cover edges;
  private @Nullable Cover roughEdges;

  BlockVisit(int key, Block block) {
    this.key = key;
    this.block = block;
    this.edits = block.edits();
    this.sets = block.sets();
  }

  void fetchCore(Prefetch prefetch) {
    if (core == null) {
      core = block.core();
      core.fetch(prefetch);
      block.roster().fetch(prefetch);
    }
  }

  /** After {@link #fetchCore}. */
  Cover core() {
    return requireNonNull(core);
  }

  /** Like the next two, moved to an offset. */
  Cover core(int offset) {
    if (core == null) {
      core = block.core();
    }
    return core.at(offset);
  }

  Cover edges(int offset) {
    if (edges == null) {
      edges = block.edges();
    }
    return edges.at(offset);
  }

  Cover roughEdges(int offset) {
    if (roughEdges == null) {
      roughEdges = block.roughEdges();
    }
    return roughEdges.at(offset);
  }

  /** Copies those of some lanes whose samples are in a bitmap of ids. False if there are none. */
  boolean among(LaneBitmap lanes, long[] ids, LaneBitmap target) {
    target.set(lanes);
    block.roster().keep(ids, target);
    return !target.isEmpty();
  }

  /** Copies those of some lanes that are flipped, or that are not. False if there are none. */
  boolean facing(LaneBitmap lanes, boolean flipped, LaneBitmap target) {
    target.set(lanes);
    block.lanes().keepFacing(flipped, target);
    return !target.isEmpty();
  }
}
