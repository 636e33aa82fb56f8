package org.seqshard.index.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bin;

/** Some bins of one family, one to a lane, as {@link BlockWriter} wrote them. Not thread-safe. */
public final class Block {
  public static final int MAX_LANES = 1 << 14;

  static final String LABEL = "bins";

  private static final int SETS_COLUMN = Roster.COLUMNS;
  private static final int EDITS_COLUMN = SETS_COLUMN + 1;
  private static final int CORE_COLUMN = EDITS_COLUMN + EditTable.COLUMNS;
  private static final int EDGES_COLUMN = CORE_COLUMN + Cover.COLUMNS;
  private static final int ROUGH_COLUMN = EDGES_COLUMN + Cover.COLUMNS;
  private static final int POSITIONS_COLUMN = ROUGH_COLUMN + Cover.COLUMNS;
  private static final int LANES_COLUMN = POSITIONS_COLUMN + Positions.COLUMNS;

  private final int key;
  private final Part part;
  private final Roster roster;
  private final LaneSets sets;
  private final EditTable edits;
  private @Nullable Positions positions;
  private @Nullable Lanes lanes;

  Block(int key, Part part) {
    this.key = key;
    this.part = part;
    this.roster = new Roster(part, 0);
    this.sets = new LaneSets(part, SETS_COLUMN, roster.lanes());
    this.edits = new EditTable(part, EDITS_COLUMN, sets);
  }

  static void fetchHeaders(Part part, Prefetch prefetch) {
    part.fetchHeaders(EDGES_COLUMN, prefetch);
  }

  Part part() {
    return part;
  }

  public Roster roster() {
    return roster;
  }

  /** The number of lanes, holes included. */
  public int size() {
    return roster.lanes();
  }

  /** False for a hole, which is in no set. */
  public boolean has(int lane) {
    return lanes().has(lane);
  }

  public int sample(int lane) {
    return roster.sample(lane);
  }

  public LaneSets sets() {
    return sets;
  }

  public EditTable edits() {
    return edits;
  }

  /** A new reader of the starts at which a bin may own a match of up to 32 bases. */
  public Cover core() {
    return new Cover(part, CORE_COLUMN, sets);
  }

  /** A new reader of those among them where it depends on the match whether it does. */
  public Cover edges() {
    return new Cover(part, EDGES_COLUMN, sets);
  }

  /** A new reader of those edges at which only the bin's position tells. */
  public Cover roughEdges() {
    return new Cover(part, ROUGH_COLUMN, sets);
  }

  public Positions positions() {
    if (positions == null) {
      positions = new Positions(part, POSITIONS_COLUMN);
    }
    return positions;
  }

  public Lanes lanes() {
    if (lanes == null) {
      lanes = new Lanes(key, part, LANES_COLUMN);
    }
    return lanes;
  }

  /** The bins of the wanted lanes, in their order. One pass over the block serves them all. */
  public List<TiledBin> decode(IntPredicate wantedLane) {
    var wanted = new LaneBitmap();
    wanted.clear(sets.words());
    for (int lane = 0; lane < size(); lane++) {
      if (wantedLane.test(lane) && has(lane)) {
        wanted.flip(lane);
      }
    }
    List<TiledBin> bins = new ArrayList<>();
    if (!wanted.isEmpty()) {
      var carried = new CarriedEdits(edits, sets, wanted, size());
      for (int lane = wanted.next(0); lane >= 0; lane = wanted.next(lane + 1)) {
        bins.add(bin(lane, carried.of(lane)));
      }
    }
    return bins;
  }

  private TiledBin bin(int lane, Edit[] byOffset) {
    Bin bin = lanes().bin(lane);
    int[] gaps = lanes().gaps(lane);
    Positions at = positions();
    long[] spans =
        Positions.spans(at.spanStarts(lane), gaps, (int) (bin.textEnd() - bin.textStart()));
    long[] order = new long[byOffset.length];
    for (int i = 0, shift = 0, spanEnd = 0; i < order.length; i++) {
      int offset = byOffset[i].offset();
      if (offset > spanEnd) {
        int span = at.span(lane, offset - 1);
        shift = at.shift(span);
        spanEnd = at.nextOffset(lane, span);
      }
      order[i] = (long) (offset + shift) << Integer.SIZE | i;
    }
    Arrays.sort(order);
    Edit[] byPosition = new Edit[order.length];
    int[] places = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      byPosition[i] = byOffset[(int) order[i]];
      places[i] = (int) (order[i] >>> Integer.SIZE);
    }
    return new TiledBin(sample(lane), bin, gaps, spans, byPosition, places);
  }
}
