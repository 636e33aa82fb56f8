package org.seqshard.index.released;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.Names;
import org.seqshard.index.text.Packed;
import org.seqshard.index.text.Packing;
import org.seqshard.index.text.Part;

/**
 * Up to 1,024 bins of one family, one to a lane, as a TEXT file of format 3 has them.
 *
 * <pre>
 * sample words, sample bits   the lanes' samples, as words of a bitmap of ids
 * two tables of spans         each: coding, buckets, events, sets, usual positions, ranks, shift
 *                             ends, shift ranks, shifts
 * ordinals, chrom numbers, chrom lengths, starts, lengths, flipped, gap ends, gaps, chrom names
 * </pre>
 */
public final class ReleasedBlock {
  private static final int CORE = 2;
  private static final int FLANKS = 11;
  private static final int LANES = 20;
  private static final int WHOLE = 2;
  private static final int FLAG_BITS = 2;

  /** Bounds the text that is in the heap at once. */
  private static final int LANES_AT_ONCE = 64;

  private final int key;
  private final Part part;
  private final Dictionary dictionary;

  public ReleasedBlock(int key, Part part, Dictionary dictionary) {
    this.key = key;
    this.part = part;
    this.dictionary = dictionary;
  }

  /** Gives the sink each bin of these samples, with its sample. */
  public void texts(BitSet wanted, ObjIntConsumer<BinText> sink) {
    int[] samples = samples();
    for (int first = 0; first < samples.length; first += LANES_AT_ONCE) {
      Bin[] bins =
          IntStream.range(first, Math.min(samples.length, first + LANES_AT_ONCE))
              .mapToObj(this::bin)
              .toArray(Bin[]::new);
      long[][] texts = new long[bins.length][];
      Arrays.setAll(
          texts, i -> new long[Bases.words((int) (bins[i].textEnd() - bins[i].textStart()))]);
      fill(CORE, first, texts);
      fill(FLANKS, first, texts);
      for (int i = 0; i < bins.length; i++) {
        if (wanted.get(samples[first + i])) {
          sink.accept(Packing.asLoaded(bins[i], texts[i], gaps(first + i)), samples[first + i]);
        }
      }
    }
  }

  private int[] samples() {
    Packed words = part.column(0);
    Packed bits = part.column(1);
    return IntStream.range(0, words.size())
        .flatMap(
            strip ->
                BitSet.valueOf(new long[] {bits.word(strip)}).stream()
                    .map(bit -> words.getInt(strip) * Long.SIZE + bit))
        .toArray();
  }

  private Bin bin(int lane) {
    long start = part.column(LANES + 3).get(lane);
    return new Bin(
        key,
        part.column(LANES).getInt(lane),
        new Names(part, LANES + 8).get(part.column(LANES + 1).getInt(lane)),
        part.column(LANES + 2).get(lane),
        start,
        start + part.column(LANES + 4).get(lane),
        part.column(LANES + 5).get(lane) != 0);
  }

  private int[] gaps(int lane) {
    Packed ends = part.column(LANES + 6);
    return IntStream.range(ends.listStart(lane), ends.getInt(lane))
        .map(part.column(LANES + 7)::getInt)
        .toArray();
  }

  /** Copies the spans of one table into the texts of the 64 lanes from one on. */
  private void fill(int table, int firstLane, long[][] texts) {
    int coding = part.column(table).getInt(0);
    int offsetShift = coding >>> 8 & 0xff;
    int lanes = coding >>> 16;
    Packed events = part.column(table + 2);
    Packed sets = part.column(table + 3);
    Packed usual = part.column(table + 4);
    Packed ranks = part.column(table + 5);
    Packed shiftEnds = part.column(table + 6);
    Packed shiftRanks = part.column(table + 7);
    Packed shifts = part.column(table + 8);
    int word = firstLane / Long.SIZE;
    int[] openedAt = new int[Long.SIZE];
    long inSpan = 0;
    for (int event = 0; event < events.size(); event++) {
      long entry = events.get(event);
      // A set is no lane, one lane, or a stored bitmap. Unless whole, it is the lanes that change.
      int code = (int) ((entry & ~(-1L << offsetShift)) >>> FLAG_BITS);
      long set =
          code > lanes
              ? sets.word((code - lanes - 1) * Math.ceilDiv(lanes, Long.SIZE) + word)
              : (code - 1) >> 6 == word ? 1L << (code - 1) : 0;
      long changed = (entry & WHOLE) != 0 ? set ^ inSpan : set;
      for (long bits = changed; bits != 0; bits &= bits - 1) {
        int i = Long.numberOfTrailingZeros(bits);
        if ((inSpan >>> i & 1) != 0) {
          int lane = firstLane + i;
          int shift =
              shiftRanks.floor(
                  shiftEnds.listStart(lane) + 1, shiftEnds.getInt(lane), ranks.get(openedAt[i]));
          copy(
              (int) (events.get(openedAt[i]) >>> offsetShift),
              (int) (entry >>> offsetShift),
              texts[i],
              usual.getInt(openedAt[i]) + shifts.getInt(shift));
        }
        openedAt[i] = event;
      }
      inSpan ^= changed;
    }
  }

  private void copy(int from, int to, long[] text, int position) {
    for (int offset = from; offset < to; offset += Bases.WINDOW) {
      long window = Packing.prefix(dictionary.window(offset), to - offset);
      Packing.put(text, position + offset - from, window);
    }
  }
}
