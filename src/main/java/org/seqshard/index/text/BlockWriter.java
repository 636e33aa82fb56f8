package org.seqshard.index.text;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;

/**
 * Collects bins of one family as the lanes of a block.
 *
 * <pre>
 * samples        see {@link Roster}
 * core table     the starts at which a bin may own a match of up to 32 bases
 * flank table    all other starts; both tables as in {@link SpanTableWriter}
 * ordinals, chrom numbers, chrom lengths, starts, lengths, flipped   for each lane
 * gap ends       for each lane, where its part of the next column ends
 * gaps           pairs of start and end, as the dictionary reads the text
 * chrom names    see {@link Names}
 * </pre>
 */
final class BlockWriter {
  /** Bounds the heap that a block of long and diverse bins takes to write or decode. */
  private static final int MAX_SPANS = 1 << 18;

  private static final int OVERHANG = Bases.WINDOW - 1;

  private final List<TiledBin> bins = new ArrayList<>();
  private final SpanTableWriter core = new SpanTableWriter();
  private final SpanTableWriter flanks = new SpanTableWriter();

  private int spans;

  void add(TiledBin bin) {
    bins.add(bin);
    spans += bin.spans.length;
  }

  private void addLane(TiledBin bin) {
    int[] gaps = bin.gaps;
    int ownedStart = bin.ownedStart();
    int ownedEnd = bin.ownedEnd();
    int gap = 0;
    for (long span : bin.spans) {
      while (gap < gaps.length && gaps[gap] < Span.end(span)) {
        gap += 2;
      }
      int plainEnd = Math.min(ownedEnd, gap < gaps.length ? gaps[gap] : ownedEnd) - OVERHANG;
      plainEnd = Math.max(plainEnd, ownedStart);
      addCut(flanks, span, 0, ownedStart - OVERHANG, false);
      addCut(core, span, ownedStart - OVERHANG, ownedStart, true);
      addCut(core, span, ownedStart, plainEnd, false);
      addCut(core, span, plainEnd, ownedEnd, true);
      addCut(flanks, span, ownedEnd, Integer.MAX_VALUE, false);
    }
    core.endLane();
    flanks.endLane();
  }

  private static void addCut(SpanTableWriter table, long span, int from, int to, boolean edge) {
    int start = Math.max(from, Span.position(span));
    int end = Math.min(to, Span.end(span));
    if (start < end) {
      table.add(Span.of(start, Span.offsetAt(span, start), end - start), edge);
    }
  }

  boolean isEmpty() {
    return bins.isEmpty();
  }

  boolean isFull() {
    return bins.size() >= Block.MAX_LANES || spans >= MAX_SPANS;
  }

  PartWriter finish() {
    var part = new PartWriter();
    sortBins();
    bins.forEach(this::addLane);
    Roster.write(bins.stream().mapToInt(TiledBin::sample).toArray(), part);
    core.writeTo(part);
    flanks.writeTo(part);
    writeBins(part);
    return part;
  }

  /** Puts each sample's first bin before any second one, so that a roster has few strips. */
  private void sortBins() {
    var binsBySample = new IntIntHashMap();
    long[] order = new long[bins.size()];
    for (int i = 0; i < order.length; i++) {
      int sample = bins.get(i).sample;
      order[i] = ((long) binsBySample.addTo(sample, 1) << 32 | sample) * Block.MAX_LANES + i;
    }
    Arrays.sort(order);
    List<TiledBin> unsorted = List.copyOf(bins);
    for (int lane = 0; lane < order.length; lane++) {
      bins.set(lane, unsorted.get((int) (order[lane] % Block.MAX_LANES)));
    }
  }

  private void writeBins(PartWriter part) {
    LongArrayList ordinals = part.numbers();
    LongArrayList chroms = part.numbers();
    LongArrayList chromLengths = part.numbers();
    LongArrayList starts = part.numbers();
    LongArrayList lengths = part.numbers();
    LongArrayList flipped = part.numbers();
    LongArrayList gapEnds = part.numbers();
    LongArrayList gaps = part.numbers();
    var names = new Names.Writer(part);
    for (TiledBin tiled : bins) {
      Bin bin = tiled.bin;
      ordinals.add(bin.ordinal());
      chroms.add(names.number(bin.chrom()));
      chromLengths.add(bin.chromLength());
      starts.add(bin.start());
      lengths.add(bin.end() - bin.start());
      flipped.add(bin.flipped() ? 1 : 0);
      for (int bound : tiled.gaps) {
        gaps.add(bound);
      }
      gapEnds.add(gaps.size());
    }
  }
}
