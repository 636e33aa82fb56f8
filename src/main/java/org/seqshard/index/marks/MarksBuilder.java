package org.seqshard.index.marks;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.index.text.TiledBin;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.TrackChoice;

/** Projects the regions of one build through their samples' spans, into a MARKS file. */
public final class MarksBuilder {
  // These bound the heap: a family's bins are decoded for a run of samples at a time.
  private static final int BINS_A_BLOCK = 1024;
  private static final long BASES_A_BLOCK = 1 << 25;
  private static final long REGIONS_A_BLOCK = 1 << 20;
  private static final long SPANS_A_BLOCK = 1 << 18;

  /** So do these: a family is marked for as many tracks at a time as have this many tiles. */
  private static final int TILES_AT_A_TIME = 1 << 16;

  /** Of one sample in a family, which keeps at most one for each base and strand. */
  private static final long MOST_KEPT_REGIONS = 1 << 22;

  private static final int LAYER_BYTES = 512;
  private static final int STRETCH_BYTES = 64;
  private static final int REGION_BYTES = 12;
  private static final int TILE_BYTES = 256;

  /** The samples that get a track, with one generation each. */
  private record Layer(String track, int section, TrackChoice runs, BitSet samples) {}

  /** A track's usual marks in the family at hand, by tile. */
  private static final class Usual {
    final Marks stored;
    final IntObjectHashMap<MarkList> byTile = new IntObjectHashMap<>();
    int fixedEnd;

    Usual(Marks stored) {
      this.stored = stored;
      this.fixedEnd = stored.fixedEnd();
    }

    MarkList of(int tile) {
      if (!byTile.containsKey(tile)) {
        byTile.put(tile, stored.usualMarks(tile));
      }
      return byTile.get(tile);
    }
  }

  private final WorkMemory.Peak stretchMemory = new WorkMemory.Peak();
  private final WorkMemory.Peak regionMemory = new WorkMemory.Peak();
  private final WorkMemory.Peak tileMemory = new WorkMemory.Peak();
  private final RegionIndex regions;
  private final MarksWriter out;
  private final TileMarker marker = new TileMarker();
  private final LongArrayList entries = new LongArrayList();

  // The bins at hand, by sample and ordinal, and their stretches by tile.
  private final LongObjectHashMap<BinRegions> bins = new LongObjectHashMap<>();
  private final IntObjectHashMap<List<Stretch>> tiles = new IntObjectHashMap<>();

  private long stretchCount;

  private MarksBuilder(RegionIndex regions, MarksWriter out) {
    this.regions = regions;
    this.out = out;
  }

  /**
   * Marks every bin of the holders, whether or not it has regions.
   *
   * @param text has all the range's bins of those samples
   * @param earlier all the range's marks so far
   * @param holders the contents of tracks to mark
   */
  public static Optional<FileRef> build(
      TextIndex text,
      MarksIndex earlier,
      RegionIndex regions,
      TrackLayers holders,
      FileStore store) {
    try (var out = new MarksWriter(store)) {
      Map<String, List<Layer>> byTrack = new LinkedHashMap<>();
      var samples = new BitSet();
      for (TrackChoice runs : holders.all()) {
        List<Layer> layers = byTrack.computeIfAbsent(runs.getTrack(), _ -> new ArrayList<>());
        int section = layers.size() + 1;
        layers.add(new Layer(runs.getTrack(), section, runs, TrackHolders.all(runs)));
        WorkMemory.take(LAYER_BYTES + layers.getLast().samples().size() / Byte.SIZE);
        samples.or(layers.getLast().samples());
        out.setHolders(runs.getTrack(), section, runs);
      }
      var builder = new MarksBuilder(regions, out);
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        FamilyText family = text.family(key);
        int tiles = family.dictionary().length() / Marks.WORD_BASES + 1;
        for (var some :
            Iterables.partition(
                byTrack.values(),
                Math.clamp(TILES_AT_A_TIME / tiles, 1, Math.max(1, byTrack.size())))) {
          builder.tileMemory.reach((long) TILE_BYTES * tiles * (some.size() + 1));
          builder.markFamily(
              key, family.blocks(), samples, some.stream().flatMap(List::stream).toList(), earlier);
        }
      }
      return out.finish();
    }
  }

  private void markFamily(
      int key, List<Block> blocks, BitSet samples, List<Layer> layers, MarksIndex earlier) {
    Map<String, Usual> usuals = new HashMap<>();
    IntLongHashMap regionCounts = mostRegions(key, layers);
    int[] cuts = cuts(blocks, samples, regionCounts);
    for (int run = 1; run < cuts.length; run++) {
      int first = cuts[run - 1];
      int end = cuts[run];
      IntPredicate wanted = id -> id >= first && id < end && samples.get(id);
      List<TiledBin> decoded = new ArrayList<>();
      blocks.forEach(
          block -> decoded.addAll(block.decode(lane -> wanted.test(block.sample(lane)))));
      decoded.sort(Comparator.comparingInt(TiledBin::sample));
      bins.clear();
      tiles.clear();
      stretchCount = 0;
      regionMemory.reach(
          REGION_BYTES
              * IntStream.range(first, end)
                  .mapToLong(sample -> Math.min(regionCounts.get(sample), MOST_KEPT_REGIONS))
                  .sum());
      decoded.forEach(this::cut);
      for (Layer layer : layers) {
        markLayer(
            key,
            layer,
            usuals.computeIfAbsent(layer.track(), track -> new Usual(earlier.of(track).apply(key))),
            decoded.getFirst().sample(),
            decoded.getLast().sample());
      }
    }
  }

  /** By sample: the regions of its bins in the family, each bin's in its fullest layer. */
  private IntLongHashMap mostRegions(int key, List<Layer> layers) {
    var byBin = new LongIntHashMap();
    for (Layer layer : layers) {
      regions.forEachList(
          key,
          layer.runs(),
          0,
          layer.samples().length(),
          list -> {
            long bin = id(list.sample(), list.ordinal());
            byBin.put(bin, Math.max(byBin.get(bin), list.size()));
          });
    }
    var bySample = new IntLongHashMap();
    for (var bin : byBin) {
      bySample.addTo((int) (bin.key >>> Integer.SIZE), bin.value);
    }
    return bySample;
  }

  /** The first sample of each run, and then one after the last. No run is without bins. */
  private static int[] cuts(List<Block> blocks, BitSet samples, IntLongHashMap regions) {
    var sizes = new LongArrayList();
    for (Block block : blocks) {
      for (int lane = 0; lane < block.size(); lane++) {
        if (samples.get(block.sample(lane)) && block.has(lane)) {
          long bases = Math.max(block.lanes().length(lane), BASES_A_BLOCK / BINS_A_BLOCK);
          bases =
              Math.clamp(
                  block.positions().spanCount(lane) * (BASES_A_BLOCK / SPANS_A_BLOCK),
                  bases,
                  BASES_A_BLOCK);
          sizes.add((long) block.sample(lane) << Integer.SIZE | bases);
        }
      }
    }
    Arrays.sort(sizes.buffer, 0, sizes.size());
    var cuts = new IntArrayList();
    long bases = BASES_A_BLOCK;
    long held = 0;
    for (int i = 0, last = -1; i < sizes.size(); i++) {
      int sample = (int) (sizes.get(i) >>> Integer.SIZE);
      if (sample != last && (bases >= BASES_A_BLOCK || held >= REGIONS_A_BLOCK)) {
        cuts.add(sample);
        bases = 0;
        held = 0;
      }
      held += sample == last ? 0 : regions.get(sample);
      bases += (int) sizes.get(i);
      last = sample;
    }
    cuts.add(samples.length());
    return cuts.toArray();
  }

  private static long id(int sample, int ordinal) {
    return (long) sample << Integer.SIZE | ordinal;
  }

  private void cut(TiledBin tiled) {
    Bin bin = tiled.bin();
    var itsRegions = new BinRegions(bin);
    bins.put(id(tiled.sample(), bin.ordinal()), itsRegions);
    // Only these windows can hold a short match that the bin owns.
    int from = tiled.ownedStart() - Bases.WINDOW + 1;
    int to = tiled.ownedEnd();
    tiled.forEachSpan(
        (position, offset, starts, inserted) -> {
          for (int at = position, end; at < position + starts; at = end) {
            int place = (offset + at - position) % Marks.WORD_BASES;
            end = Math.min(position + starts, at + Marks.WORD_BASES - place);
            end = Math.min(end, at < from ? from : at < to ? to : end);
            Stretch.Use use =
                inserted
                    ? Stretch.Use.INSERTED
                    : at < from || at >= to ? Stretch.Use.FLANK : Stretch.Use.OWNED;
            stretchesOf((offset + at - position) / Marks.WORD_BASES)
                .add(
                    new Stretch(
                        tiled.sample(), itsRegions, place, place + end - at - 1, at - place, use));
          }
        });
  }

  private List<Stretch> stretchesOf(int tile) {
    stretchMemory.reach(STRETCH_BYTES * ++stretchCount);
    List<Stretch> stretches = tiles.get(tile);
    if (stretches == null) {
      stretches = new ArrayList<>();
      tiles.put(tile, stretches);
    }
    return stretches;
  }

  private void markLayer(int key, Layer layer, Usual usual, int firstSample, int lastSample) {
    int first = layer.samples().nextSetBit(firstSample);
    int last = layer.samples().previousSetBit(lastSample);
    if (first < 0 || first > last) {
      return;
    }
    for (var bin : bins.values()) {
      bin.value.clear();
    }
    regions.forEachList(
        key,
        layer.runs(),
        first,
        last,
        list -> {
          BinRegions bin = bins.get(id(list.sample(), list.ordinal()));
          if (bin != null) {
            bin.set(list);
          }
        });
    boolean holdAll = layer.samples().nextClearBit(firstSample) > lastSample;
    SortedMap<Integer, List<Stretch>> held = new TreeMap<>();
    for (var tile : tiles) {
      held.put(
          tile.key,
          holdAll
              ? tile.value
              : tile.value.stream().filter(s -> layer.samples().get(s.sample())).toList());
    }
    extendUsual(key, layer.track(), held, usual);
    out.startBlock(layer.section(), first, last);
    held.forEach(
        (tile, stretches) ->
            out.addTile(tile, marker.findExceptions(stretches, usual.of(tile), entries), entries));
    out.endBlock(layer.track(), key, 0);
  }

  private void extendUsual(
      int key, String track, SortedMap<Integer, List<Stretch>> held, Usual usual) {
    int fixedEnd = usual.fixedEnd;
    out.startBlock(MarksWriter.USUAL, 0, 0);
    for (var tile : held.tailMap(fixedEnd / Marks.WORD_BASES).entrySet()) {
      int tileStart = tile.getKey() * Marks.WORD_BASES;
      int end = tileStart + tile.getValue().stream().mapToInt(s -> s.last() + 1).max().orElse(0);
      if (end > Math.max(fixedEnd, tileStart)) {
        MarkList added = marker.chooseUsual(tile.getValue(), Math.max(0, fixedEnd - tileStart));
        for (int i = 0; i < added.size(); i++) {
          usual.of(tile.getKey()).join(added.get(i));
          entries.add(MarksWriter.entry(added.get(i), 0));
        }
        out.addTile(tile.getKey(), added.cells(), entries);
        usual.fixedEnd = end;
      }
    }
    out.endBlock(track, key, usual.fixedEnd > fixedEnd ? usual.fixedEnd : 0);
  }
}
