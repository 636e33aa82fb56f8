package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;

/**
 * Writes the samples of some lanes as steps that add up to how often each is among them. A step is
 * an int with its kind in the low bits and a sample id above.
 */
public final class SampleSteps implements Roster.Samples {
  public static final int KIND_BITS = 2;

  /** The sample, once more. */
  public static final int PLUS = 0;

  /** The sample, once less. */
  public static final int MINUS = 1;

  /** Each sample from this one up to the one in the next int. */
  public static final int RANGE = 2;

  /**
   * The samples of a bitmap, from this one, which begins a word, up to the one in the next int. The
   * halves of its words follow, the low one first.
   */
  public static final int BITMAP = 3;

  final IntArrayList steps = new IntArrayList();
  private final LaneBitmap others = new LaneBitmap();
  private long[] run = {};
  private int firstWord;
  private int endWord;

  /** Few samples are listed, nearly all are a range less the others, and else it takes a bitmap. */
  void add(Roster roster, LaneBitmap lanes) {
    if (lanes.isEmpty()) {
      return;
    }
    if (!roster.hasNearlyAllDirect(lanes)) {
      roster.samplesOf(lanes, this);
      return;
    }
    steps.add(roster.sample(0) << KIND_BITS | RANGE, roster.sample(0) + roster.direct());
    others.fill(roster.lanes());
    Bits.flip(others.words, roster.direct(), roster.lanes());
    others.xor(lanes);
    for (int lane = others.next(0); lane >= 0; lane = others.next(lane + 1)) {
      steps.add(roster.sample(lane) << KIND_BITS | (lane < roster.direct() ? MINUS : PLUS));
    }
  }

  @Override
  public void add(int sample) {
    steps.add(sample << KIND_BITS | PLUS);
  }

  @Override
  public void add(int word, long samples) {
    for (long rest = samples; rest != 0; rest &= rest - 1) {
      add(word * Long.SIZE + Long.numberOfTrailingZeros(rest));
    }
  }

  @Override
  public long[] room(int first, int end) {
    firstWord = first;
    endWord = end;
    run = run.length < end ? new long[end] : run;
    return run;
  }

  @Override
  public void add(long[] samples) {
    if (Bits.count(samples, firstWord, endWord) < 2 * (endWord - firstWord)) {
      for (int word = firstWord; word < endWord; word++) {
        add(word, samples[word]);
      }
      return;
    }
    steps.add((firstWord * Long.SIZE) << KIND_BITS | BITMAP, endWord * Long.SIZE);
    for (int word = firstWord; word < endWord; word++) {
      steps.add((int) samples[word], (int) (samples[word] >>> Integer.SIZE));
    }
  }
}
