package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Some bins of one family, one to a lane, as {@link BlockWriter} wrote them. Not thread-safe. */
public final class Block {
  public static final int MAX_LANES = 1024;

  static final String LABEL = "block";

  private static final int CORE_COLUMN = Roster.COLUMNS;
  private static final int FLANK_COLUMN = CORE_COLUMN + SpanTable.COLUMNS;
  private static final int LANE_COLUMN = FLANK_COLUMN + SpanTable.COLUMNS;

  private final int key;
  private final Part part;
  private final Packed stripWords;
  private final Packed stripMembers;
  private @Nullable Roster roster;
  private @Nullable Lanes lanes;

  Block(int key, Part part) {
    this.key = key;
    this.part = part;
    this.stripWords = part.column(0);
    this.stripMembers = part.column(1);
  }

  static void fetchHeaders(Part part, Prefetch prefetch) {
    part.fetchHeaders(CORE_COLUMN + SpanTable.CARRIER_COLUMNS, prefetch);
  }

  /** Asks for what {@link #lanes} and positions need first. */
  public void fetchAllHeaders(Prefetch prefetch) {
    part.fetchHeaders(LANE_COLUMN + Lanes.COLUMNS, prefetch);
  }

  public void fetchRoster(Prefetch prefetch) {
    stripWords.fetchAll(prefetch);
    stripMembers.fetchAll(prefetch);
  }

  Part part() {
    return part;
  }

  public Roster roster() {
    if (roster == null) {
      roster = new Roster(stripWords, stripMembers);
    }
    return roster;
  }

  /** The number of lanes. */
  public int size() {
    return roster().lanes();
  }

  public int sample(int lane) {
    return roster().sample(lane);
  }

  public Lanes lanes() {
    if (lanes == null) {
      lanes = new Lanes(key, part, LANE_COLUMN);
    }
    return lanes;
  }

  /** A new reader of the starts at which a bin may own a match of up to 32 bases. */
  public SpanTable core() {
    return new SpanTable(part, CORE_COLUMN);
  }

  /** A new reader of all other starts. */
  public SpanTable flanks() {
    return new SpanTable(part, FLANK_COLUMN);
  }

  /** The bins of the wanted lanes, in their order. One pass over the block serves them all. */
  public List<TiledBin> decode(IntPredicate wantedLane) {
    @Nullable LongArrayList[] spansByLane = new LongArrayList[size()];
    boolean any = false;
    for (int lane = 0; lane < size(); lane++) {
      if (wantedLane.test(lane)) {
        spansByLane[lane] = new LongArrayList(128);
        any = true;
      }
    }
    if (any) {
      core().addSpans(spansByLane);
      flanks().addSpans(spansByLane);
    }
    List<TiledBin> bins = new ArrayList<>();
    for (int lane = 0; lane < size(); lane++) {
      LongArrayList unsorted = spansByLane[lane];
      if (unsorted != null) {
        long[] spans = unsorted.toArray();
        Arrays.sort(spans);
        bins.add(new TiledBin(sample(lane), lanes().bin(lane), lanes().gaps(lane), spans));
      }
    }
    return bins;
  }
}
