package org.seqshard.index.marks;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.index.regions.Retained;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;
import org.seqshard.wire.TrackChoice;

/** Merges one track's sections, a tile at a time. */
final class MarksMerge {
  private static final int DROPPED = -1;

  private final String track;
  private final List<Section> inputs;
  private final MarksWriter out;
  private final LongArrayList entries = new LongArrayList();

  /** For each input, the section that each of its samples goes to. */
  private final IdentityHashMap<Section, int[]> targets = new IdentityHashMap<>();

  private final TrackLayers layers = new TrackLayers();

  MarksMerge(String track, List<Section> inputs, Retained retained, MarksWriter out) {
    this.track = track;
    this.inputs = inputs;
    this.out = out;
    for (Section input : inputs) {
      targets.put(
          input,
          input.number() == MarksWriter.USUAL
              ? new int[] {MarksWriter.USUAL}
              : assign(Generations.holders(input), retained));
    }
  }

  private int[] assign(TrackChoice runs, Retained retained) {
    int[] sections = new int[runs.getEnds(runs.getEndsCount() - 1)];
    Arrays.fill(sections, DROPPED);
    for (int run = 0; run < runs.getEndsCount(); run++) {
      for (int sample = runs.getFirsts(run); sample < runs.getEnds(run); sample++) {
        if (retained.test(track, sample, runs.getGenerations(run))) {
          sections[sample] = 1 + layers.add(track, sample, runs.getGenerations(run));
        }
      }
    }
    return sections;
  }

  void run(int lowKey, int highKey) {
    write(MarksWriter.USUAL, 0, lowKey, highKey);
    int section = MarksWriter.USUAL;
    for (TrackChoice runs : layers.all()) {
      out.setHolders(track, ++section, runs);
      write(section, runs.getEnds(runs.getEndsCount() - 1) - 1, lowKey, highKey);
    }
  }

  private void write(int section, int lastSample, int lowKey, int highKey) {
    List<BlockCursor> cursors =
        inputs.stream()
            .filter(
                input ->
                    Arrays.stream(requireNonNull(targets.get(input))).anyMatch(to -> to == section))
            .map(BlockCursor::new)
            .toList();
    int key = BlockCursor.nextFamily(cursors, lowKey);
    for (; key < highKey; key = BlockCursor.nextFamily(cursors, key + 1)) {
      writeBlock(section, lastSample, key, TrackMarks.open(cursors, key));
    }
  }

  private void writeBlock(int section, int lastSample, int key, List<MarkBlock> blocks) {
    var tiles = new BitSet();
    int first = Integer.MAX_VALUE;
    int last = 0;
    int fixedEnd = 0;
    for (MarkBlock block : blocks) {
      IntStream.range(0, block.tiles).map(block::tile).forEach(tiles::set);
      first = Math.min(first, block.firstSample);
      last = Math.max(last, block.lastSample);
      fixedEnd = Math.max(fixedEnd, block.fixedEnd());
    }
    last = Math.min(last, lastSample);
    if (first > last) {
      return;
    }
    out.startBlock(section, first, last);
    for (int tile = tiles.nextSetBit(0); tile >= 0; tile = tiles.nextSetBit(tile + 1)) {
      long cells = 0;
      for (MarkBlock block : blocks) {
        int[] sections = requireNonNull(targets.get(block.section));
        cells |= block.cellsOfTile(tile);
        block.forEach(
            tile,
            entry -> {
              if (sections[MarksWriter.sample(entry)] == section) {
                entries.add(entry);
              }
            });
      }
      out.addTile(tile, cells, entries);
    }
    out.endBlock(track, key, fixedEnd);
  }
}
