package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * The samples of a block's lanes. A strip is a run of lanes whose samples ascend within one word of
 * a bitmap of sample ids. One instruction turns a strip's lanes into samples or back, so neither
 * selecting nor counting has to visit lanes one by one.
 *
 * <pre>
 * words    for each strip, its sample ids divided by 64
 * members  for each strip, that word of the bitmap of its samples
 * </pre>
 */
public final class Roster {
  static final int COLUMNS = 2;

  private final int[] words;
  private final long[] members;
  private final int[] firstLanes;

  Roster(Packed words, Packed members) {
    this.words = new int[words.size()];
    this.members = new long[words.size()];
    this.firstLanes = new int[words.size() + 1];
    for (int strip = 0; strip < words.size(); strip++) {
      this.words[strip] = words.getInt(strip);
      this.members[strip] = members.word(strip);
      firstLanes[strip + 1] = firstLanes[strip] + Long.bitCount(this.members[strip]);
    }
  }

  /** The samples are those of the lanes, in order. */
  static void write(int[] samples, PartWriter part) {
    LongArrayList words = part.numbers();
    LongArrayList members = part.words();
    for (int lane = 0; lane < samples.length; lane++) {
      int sample = samples[lane];
      if (lane == 0 || sample <= samples[lane - 1] || sample >>> 6 != samples[lane - 1] >>> 6) {
        words.add(sample >>> 6);
        members.add(0);
      }
      members.buffer[members.size() - 1] |= 1L << sample;
    }
  }

  /** An empty bitmap of lanes, with the spare word that the methods here need. */
  public static long[] noLanes(int lanes) {
    return new long[Bits.words(lanes) + 1];
  }

  public int lanes() {
    return firstLanes[words.length];
  }

  public int strips() {
    return words.length;
  }

  /** Which word of a bitmap of sample ids a strip lies in. */
  public int word(int strip) {
    return words[strip];
  }

  public int sample(int lane) {
    int found = Arrays.binarySearch(firstLanes, lane);
    int strip = found < 0 ? -found - 2 : found;
    long sample = Long.expand(1L << (lane - firstLanes[strip]), members[strip]);
    return words[strip] * Long.SIZE + Long.numberOfTrailingZeros(sample);
  }

  /** The lanes of the samples in a bitmap of any length. */
  public long[] lanesOf(long[] samples) {
    long[] lanes = noLanes(lanes());
    for (int strip = 0; strip < words.length; strip++) {
      if (words[strip] < samples.length) {
        long bits = Long.compress(samples[words[strip]], members[strip]);
        int first = firstLanes[strip];
        lanes[first >>> 6] |= bits << first;
        lanes[(first >>> 6) + 1] |= bits >>> 1 >>> ~first;
      }
    }
    return lanes;
  }

  /** The samples of those lanes that are in a strip, as the strip's {@link #word}. */
  public long samplesOf(long[] lanes, int strip) {
    return Long.expand(fromStrip(lanes, strip), members[strip]);
  }

  /** Lists the lanes of a bitmap, and their samples, and returns how many there are. */
  public int list(long[] lanes, int[] listedLanes, int[] listedSamples) {
    int count = 0;
    for (int strip = 0; strip < words.length; strip++) {
      long bits = fromStrip(lanes, strip);
      for (long ids = Long.expand(bits, members[strip]); ids != 0; ids &= ids - 1) {
        listedLanes[count] = firstLanes[strip] + Long.numberOfTrailingZeros(bits);
        listedSamples[count++] = words[strip] * Long.SIZE + Long.numberOfTrailingZeros(ids);
        bits &= bits - 1;
      }
    }
    return count;
  }

  /** The 64 lanes from a strip's first. */
  private long fromStrip(long[] lanes, int strip) {
    int first = firstLanes[strip];
    return lanes[first >>> 6] >>> first | lanes[(first >>> 6) + 1] << 1 << ~first;
  }
}
