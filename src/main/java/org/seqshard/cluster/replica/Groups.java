package org.seqshard.cluster.replica;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;

/**
 * How large groups are. A call costs more than the work that it asks for, and a query calls one
 * node of each group that it needs. So where the nodes can cache many copies, a group is as large
 * as a node's memory allows, and a few nodes form a <i>cell</i> with one whole copy. Elsewhere
 * groups of bins are small, to share the needed copies evenly. See journal/cells.md.
 */
public final class Groups {
  /** Enough to share out a small build or a repeat, and few enough to call them all. */
  private static final int MOST_BIN_RANGES_FOR_NODES = 32;

  private static final int FIRST_SUFFIX_RANGES = 8;
  private static final int BIN_GROUPS_A_NODE = 2;
  private static final int FULL_RANGES_A_BIN_GROUP = 2;

  /** For nodes that name no cache. */
  private static final int FULL_RANGES_A_SUFFIX_GROUP = 4;

  /** Of a node's cache, for the smallest layers of suffixes, which every node holds whole. */
  private static final double WHOLE_LAYERS_SHARE = 0.6;

  /** Of a node's cache, below which a group of suffixes is not halved. */
  private static final double SUFFIX_GROUP_SHARE = 0.125;

  /**
   * A seek in a track calls about half of its groups. So those of a large one may take this much of
   * the cache, until they are as few as these.
   */
  private static final double TRACK_GROUP_SHARE = 0.3;

  private static final int FEW_TRACK_GROUPS = 16;

  /** A cell is wide enough that a node gets no more of a usual batch: 9 s beside queries. */
  private static final double BATCH_BYTES_A_NODE = 72e6;

  /**
   * Cells of one or two nodes save most calls, so their nodes may hold and receive this many times
   * as much. Censuses read about a quarter of the bytes.
   */
  private static final double NARROW_CELL_ALLOWANCE = 3;

  private static final double BATCH_SAMPLES = 200;

  /** Sizes swing with merges, so groups are joined only if this far under the limit. */
  static final double JOINED_SHARE = 0.8;

  private final int members;
  private final long rangeBytes;
  private final long cacheBytes;
  private final Map<Layer, Long> layerBytes = new HashMap<>();
  private final Map<Layer, Long> wholeLayerRoom = new HashMap<>();

  /** The most of each layer that a node of a cell holds, or 0 if there are no cells. */
  private final double share;

  Groups(Placement placement) {
    CatalogState state = placement.state();
    this.members = placement.members();
    this.rangeBytes = state.settings().getRangeBytes();
    this.cacheBytes =
        placement.hosts().stream().mapToLong(NodeRecord::getCacheBytes).min().orElse(0);
    state.ranges().forEach(r -> layerBytes.merge(Layer.of(r), Ranges.bytes(r), Long::sum));
    long wholeBytes = chooseWholeLayers();
    double bytes = 1.0 + layerBytes.values().stream().mapToLong(b -> b).sum() - wholeBytes;
    double batchBytes = bytes * BATCH_SAMPLES / Math.max(BATCH_SAMPLES, state.nextSampleId());
    double byBatch = BATCH_BYTES_A_NODE / batchBytes;
    double wide = Math.min((cacheBytes - wholeBytes) / bytes, byBatch);
    double narrow =
        NARROW_CELL_ALLOWANCE
            * Math.min((cacheBytes - wholeBytes / NARROW_CELL_ALLOWANCE) / bytes, byBatch);
    // The allowance fades out, so that a small change of size never moves much.
    double most = Math.max(wide, narrow * Math.min(1, 2 * narrow));
    this.share = cellsPay(most, placement) ? most : 0;
  }

  /** Returns their bytes. */
  private long chooseWholeLayers() {
    long room = (long) (WHOLE_LAYERS_SHARE * cacheBytes);
    long taken = 0;
    for (var layer : layerBytes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      if (!layer.getKey().isBins() && taken + layer.getValue() <= room) {
        wholeLayerRoom.put(layer.getKey(), room - taken);
        taken += layer.getValue();
      }
    }
    return taken;
  }

  /**
   * Halving leaves up to twice the fewest groups, and each needs its copies on nodes of its own.
   * Cells are formed only with a margin beyond that, since doing so copies much.
   */
  private boolean cellsPay(double most, Placement placement) {
    long groups =
        placement.state().ranges(RangeKind.BIN_RANGE).stream()
            .map(Range::getGroup)
            .distinct()
            .count();
    boolean formed = groups * placement.copies() <= members;
    return most >= (formed ? 1 : 1 / JOINED_SHARE)
        || most * members >= (formed ? 2 : 3) * placement.copies();
  }

  /** The fewest ranges of a kind that share out the work. Beyond these, only data adds ranges. */
  public static int leastRanges(RangeKind kind, int nodes) {
    boolean bins = kind == RangeKind.BIN_RANGE;
    return Math.min(2 * nodes, bins ? MOST_BIN_RANGES_FOR_NODES : FIRST_SUFFIX_RANGES);
  }

  boolean isOnEveryNode(Layer layer) {
    return wholeLayerRoom.containsKey(layer);
  }

  int least(Layer layer) {
    return layer.isBins() && share == 0 ? BIN_GROUPS_A_NODE * members : 1;
  }

  /** For new ranges, which are at most half full. Every node takes part in building their bins. */
  int first(Layer layer, int ranges) {
    long groupBytes = layer.isBins() ? binGroupBytes() : suffixGroupBytes();
    long bySize = Math.ceilDiv(ranges * rangeBytes, Math.max(1, 2 * groupBytes));
    return Math.clamp(
        Math.max(bySize, layer.isBins() ? BIN_GROUPS_A_NODE * members : 1), 1, ranges);
  }

  long mostBytes(Layer layer) {
    long ofCell = (long) (share * (1 + layerBytes.getOrDefault(layer, 0L)));
    if (layer.isBins()) {
      return share == 0 ? binGroupBytes() : ofCell;
    }
    long ofTrack =
        layer.track().isEmpty()
            ? 0
            : Math.min(
                (long) (TRACK_GROUP_SHARE * cacheBytes),
                layerBytes.getOrDefault(layer, 0L) / FEW_TRACK_GROUPS);
    return Longs.max(ofCell, ofTrack, suffixGroupBytes(), wholeLayerRoom.getOrDefault(layer, 0L));
  }

  private long binGroupBytes() {
    return FULL_RANGES_A_BIN_GROUP * rangeBytes;
  }

  private long suffixGroupBytes() {
    return cacheBytes == 0
        ? FULL_RANGES_A_SUFFIX_GROUP * rangeBytes
        : (long) (SUFFIX_GROUP_SHARE * cacheBytes);
  }
}
