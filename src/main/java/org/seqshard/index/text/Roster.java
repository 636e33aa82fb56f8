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

  /** Takes words of a bitmap of sample ids. */
  public interface Words {
    void add(int word, long samples);

    /** An array by word, in which the caller sets those from one up to another that it has. */
    long[] run(int firstWord, int endWord);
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
  public void samplesOf(LaneBitmap lanes, Words sink) {
    int end = Math.min(lanes.to, Bits.words(direct));
    int firstWord = firstSample >>> 6;
    int word = lanes.from;
    long carried = 0;
    if (end - word > WORDS_A_RUN) {
      long[] run = sink.run(firstWord + word, firstWord + end - 1);
      for (int last = Math.min(end - 1, run.length - firstWord); word < last; word++) {
        run[firstWord + word] = lanes.words[word] << firstSample | carried;
        carried = lanes.words[word] >>> 1 >>> ~firstSample;
      }
    }
    for (; word < end; word++) {
      long bits = lanes.words[word] & directLanes(word);
      sink.add(firstWord + word, bits << firstSample | carried);
      carried = bits >>> 1 >>> ~firstSample;
    }
    sink.add(firstWord + end, carried);
    for (int lane = lanes.next(direct); lane >= 0; lane = lanes.next(lane + 1)) {
      int sample = sample(lane);
      sink.add(sample >>> 6, 1L << sample);
    }
  }
}
