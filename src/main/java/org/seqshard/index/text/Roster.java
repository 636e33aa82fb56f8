package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * The samples of a block's lanes. The first lanes are <i>direct</i>: they stand for consecutive
 * sample ids, so a shift turns a word of them into samples or back, and neither selecting nor
 * counting has to visit them one by one. The lane of an id that has no bin here is a hole.
 *
 * <pre>
 * direct  one number: the first lane's sample, and in its low 16 bits how many lanes are direct
 * listed  the sample of each other lane
 * </pre>
 */
public final class Roster {
  static final int COLUMNS = 2;

  /** With fewer bins than one for so many ids, no lanes are direct. */
  private static final int MOST_IDS_A_BIN = 3;

  /** With fewer words, each is given alone. */
  private static final int WORDS_A_RUN = 16;

  /** Takes samples, one at a time or as parts of a bitmap of ids. */
  public interface Samples {
    void add(int sample);

    void add(int word, long samples);

    /** A bitmap of any length, in which the caller sets all from one word up to another. */
    long[] room(int firstWord, int endWord);

    /** Takes back the {@link #room}. */
    void add(long[] samples);
  }

  private final int firstSample;
  private final int direct;
  private final Packed listed;

  Roster(Part part, int firstColumn) {
    long coding = part.constant(firstColumn);
    firstSample = (int) (coding >>> 16);
    direct = (int) coding & 0xffff;
    listed = part.column(firstColumn + 1);
  }

  /** Gives lanes to the bins of these samples, and returns each lane's bin, or -1 for a hole. */
  static int[] write(int[] samples, PartWriter part) {
    int[] ids = Arrays.stream(samples).sorted().toArray();
    int distinct = 1;
    for (int i = 1; i < ids.length; i++) {
      distinct += ids[i] == ids[i - 1] ? 0 : 1;
    }
    int direct = ids[ids.length - 1] - ids[0] + 1;
    if (direct > MOST_IDS_A_BIN * distinct || direct + ids.length - distinct > Block.MAX_LANES) {
      direct = 0;
    }
    part.numbers().add((long) ids[0] << 16 | direct);
    LongArrayList listed = part.numbers();
    var binOfLane = new IntArrayList();
    binOfLane.resize(direct);
    Arrays.fill(binOfLane.buffer, -1);
    for (int bin = 0; bin < samples.length; bin++) {
      int lane = samples[bin] - ids[0];
      if (lane < direct && binOfLane.get(lane) < 0) {
        binOfLane.set(lane, bin);
      } else {
        binOfLane.add(bin);
        listed.add(samples[bin]);
      }
    }
    return binOfLane.toArray();
  }

  /** Holes included. */
  public int lanes() {
    return direct + listed.size();
  }

  int direct() {
    return direct;
  }

  /** Whether a bitmap lacks so few of the direct lanes that those are best listed. */
  boolean hasNearlyAllDirect(LaneBitmap lanes) {
    int whole = direct >>> 6;
    int members = Bits.count(lanes.words, lanes.from, Math.min(lanes.to, whole));
    members += whole < lanes.to ? Long.bitCount(lanes.words[whole] & directLanes(whole)) : 0;
    int others = direct - members;
    return others + 2 < members && (Bits.words(direct) <= WORDS_A_RUN || others < 2 * whole);
  }

  public int sample(int lane) {
    return lane < direct ? firstSample + lane : listed.getInt(lane - direct);
  }

  /** Keeps the lanes of the samples in a bitmap of ids of any length. */
  public void keep(long[] samples, LaneBitmap lanes) {
    int end = Math.min(lanes.to, Bits.words(direct));
    for (int word = lanes.from, at = (firstSample >>> 6) + word; word < end; word++, at++) {
      long low = at < samples.length ? samples[at] : 0;
      long high = at + 1 < samples.length ? samples[at + 1] : 0;
      lanes.words[word] &= low >>> firstSample | high << 1 << ~firstSample | ~directLanes(word);
    }
    for (int lane = lanes.next(direct); lane >= 0; lane = lanes.next(lane + 1)) {
      int sample = sample(lane);
      if (sample >>> 6 >= samples.length || !Bits.get(samples, sample)) {
        Bits.clear(lanes.words, lane);
      }
    }
  }

  /** Of a word that has any. */
  private long directLanes(int word) {
    return word < direct >>> 6 ? -1 : ~(-1L << direct);
  }

  /** Gives the sample of each lane in a bitmap. */
  public void samplesOf(LaneBitmap lanes, Samples sink) {
    int end = Math.min(lanes.to, Bits.words(direct));
    int firstWord = firstSample >>> 6;
    int word = lanes.from;
    long carried = 0;
    if (end - word > WORDS_A_RUN) {
      long[] run = sink.room(firstWord + word, firstWord + end - 1);
      shift(lanes.words, word, Math.min(end - 1, run.length - firstWord), run);
      sink.add(run);
      word = end - 1;
      carried = lanes.words[word - 1] >>> 1 >>> ~firstSample;
    }
    for (; word < end; word++) {
      long bits = lanes.words[word] & directLanes(word);
      sink.add(firstWord + word, bits << firstSample | carried);
      carried = bits >>> 1 >>> ~firstSample;
    }
    sink.add(firstWord + end, carried);
    for (word = Math.max(lanes.from, direct >>> 6); word < lanes.to; word++) {
      long bits = lanes.words[word] & (word == direct >>> 6 ? -1L << direct : -1);
      if (bits != 0) {
        addListed(word * Long.SIZE - direct, bits, sink);
      }
    }
  }

  /** Turns words of direct lanes into words of samples. No lane lies before the first. */
  private void shift(long[] lanes, int from, int to, long[] samples) {
    if (from >= to) {
      return;
    }
    int firstWord = firstSample >>> 6;
    int up = firstSample & 63;
    System.arraycopy(lanes, from, samples, firstWord + from, to - from);
    if (up != 0) {
      long carried = 0;
      for (int word = firstWord + from; word < firstWord + to; word++) {
        long bits = samples[word];
        samples[word] = bits << up | carried;
        carried = bits >>> -up;
      }
    }
  }

  private void addListed(int first, long lanes, Samples sink) {
    listed.check(
        first + Long.numberOfTrailingZeros(lanes), first + 63 - Long.numberOfLeadingZeros(lanes));
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      sink.add((int) listed.unchecked(first + Long.numberOfTrailingZeros(rest)));
    }
  }

  /** Asks for what {@link #samplesOf} may read, unless that is much. */
  public void fetch(Prefetch prefetch) {
    listed.fetchAll(prefetch);
  }
}
