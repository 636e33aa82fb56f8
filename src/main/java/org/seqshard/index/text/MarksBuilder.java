package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.regions.RegionList;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Projects the regions of one build through their samples' spans, into a MARKS file. */
public final class MarksBuilder {
  /** A bin that would make more deep cells shallow than this makes its sample an outlier. */
  private static final int SPOILED_CELLS = 8;

  /** Where more than one bin in so many would be an outlier, the samples just do not agree. */
  private static final int BINS_AN_OUTLIER = 8;

  private record BinId(int sample, int ordinal) {}

  private final int key;
  private final MarksIndex earlier;
  private final int mostOutliers;
  private final Map<String, MarkCells> cellsByTrack = new TreeMap<>();
  private final Map<BinId, TiledBin> bins = new LinkedHashMap<>();
  private final Map<String, Set<BinId>> listed = new HashMap<>();

  // The cells of the current bin and track, as pairs of first and last.
  private final IntArrayList touched = new IntArrayList();
  private final IntArrayList shallow = new IntArrayList();

  private MarksBuilder(int key, MarksIndex earlier, List<Block> blocks) {
    this.key = key;
    this.earlier = earlier;
    this.mostOutliers = blocks.stream().mapToInt(Block::size).sum() / BINS_AN_OUTLIER;
  }

  /**
   * Marks every bin of the holders, whether or not it has regions.
   *
   * @param text has all the range's bins of those samples
   * @param earlier the range's marks so far, which show who is an outlier
   * @param holders for each track, the samples that get it in this build
   */
  public static Optional<FileRef> build(
      TextIndex text,
      MarksIndex earlier,
      RegionIndex regions,
      Map<String, BitSet> holders,
      FileStore store) {
    var samples = new BitSet();
    holders.values().forEach(samples::or);
    try (var out = new PartFileWriter(store, FileKind.MARKS)) {
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        List<Block> blocks = text.family(key).blocks();
        var family = new MarksBuilder(key, earlier, blocks);
        for (Block block : blocks) {
          family.markBins(block.decode(lane -> samples.get(block.sample(lane))), regions, holders);
        }
        family.cellsByTrack.forEach((track, cells) -> cells.write(family.key, track, out));
      }
      return out.finish();
    }
  }

  private void markBins(List<TiledBin> decoded, RegionIndex regions, Map<String, BitSet> holders) {
    if (decoded.isEmpty()) {
      return;
    }
    bins.clear();
    listed.clear();
    decoded.forEach(bin -> bins.put(new BinId(bin.sample, bin.bin.ordinal()), bin));
    regions.forEachList(key, this::markList);
    holders.forEach(this::markUnlisted);
  }

  private void markUnlisted(String track, BitSet holders) {
    bins.forEach(
        (id, bin) -> {
          if (holders.get(id.sample()) && !listed(track).contains(id)) {
            addCells(shallow, bin, Long.MIN_VALUE, Long.MAX_VALUE);
            endBin(track, bin);
          }
        });
  }

  private void markList(String track, RegionList list) {
    var id = new BinId(list.sample(), list.ordinal());
    TiledBin bin = bins.get(id);
    if (bin == null) {
      return;
    }
    listed(track).add(id);
    long touchedUpTo = Long.MIN_VALUE;
    long deepUpTo = Long.MIN_VALUE;
    for (int region = 0; region < list.size(); region++) {
      long start = list.start(region);
      long end = list.end(region);
      addCells(touched, bin, Math.max(touchedUpTo, start - Bases.WINDOW), end + 1);
      touchedUpTo = Math.max(touchedUpTo, end + 1);
      if (end - start >= Bases.WINDOW) {
        addCells(shallow, bin, deepUpTo, start);
        deepUpTo = Math.max(deepUpTo, end - Bases.WINDOW + 1);
      }
    }
    addCells(shallow, bin, deepUpTo, Long.MAX_VALUE);
    // With a halo shorter than a window, a match can reach regions that the list lacks.
    addCells(touched, bin, list.haloEnd() - Bases.WINDOW + 1, Long.MAX_VALUE);
    endBin(track, bin);
  }

  private void endBin(String track, TiledBin bin) {
    MarkCells cells =
        cellsByTrack.computeIfAbsent(track, _ -> new MarkCells(earlier.of(track).apply(key)));
    if (cells.deepAmong(shallow) > SPOILED_CELLS && cells.outliers() < mostOutliers) {
      cells.addOutlier(bin.sample);
    } else {
      cells.makeShallow(shallow);
    }
    cells.touch(touched);
    touched.elementsCount = 0;
    shallow.elementsCount = 0;
  }

  /** Adds the starts whose windows begin, on the forward strand, from one place up to another. */
  private static void addCells(IntArrayList cells, TiledBin bin, long from, long to) {
    // Only these windows can hold a short match that the bin owns.
    long first = Math.max(from, bin.bin.start() - Bases.WINDOW + 1);
    long end = Math.min(to, bin.bin.end());
    if (first >= end) {
      return;
    }
    long mirror = bin.bin.textEnd() - Bases.WINDOW + 1;
    int position = (int) (bin.bin.flipped() ? mirror - end : first - bin.bin.textStart());
    int endPosition = position + (int) (end - first);
    for (int i = Math.max(0, bin.spanAt(position)); i < bin.spans.length; i++) {
      long span = bin.spans[i];
      if (Span.position(span) >= endPosition) {
        break;
      }
      int firstOffset = Span.offsetAt(span, Math.max(position, Span.position(span)));
      int endOffset = Span.offsetAt(span, Math.min(endPosition, Span.end(span)));
      if (firstOffset < endOffset) {
        cells.add(firstOffset / Marks.CELL_BASES, (endOffset - 1) / Marks.CELL_BASES);
      }
    }
  }

  private Set<BinId> listed(String track) {
    return listed.computeIfAbsent(track, _ -> new HashSet<>());
  }
}
