package org.seqshard.index.suffix;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.seqshard.common.WorkMemory;

/** Collects the candidates of a seek, up to a limit. Not thread-safe. */
public final class Found implements LongConsumer {
  /** Ends a seek that has found too many. */
  public static final class Overflow extends RuntimeException {
    private static final long serialVersionUID = 1;

    Overflow() {
      super(null, null, false, false);
    }
  }

  private final LongArrayList candidates = new LongArrayList();
  private final long limit;

  public Found(long limit) {
    this.limit = limit;
  }

  @Override
  public void accept(long candidate) {
    if (candidates.size() >= limit) {
      throw new Overflow();
    }
    if (candidates.size() == candidates.buffer.length) {
      WorkMemory.take((long) candidates.size() * Long.BYTES);
    }
    candidates.add(candidate);
  }

  /** Ascending, and each once: a text and its variants are found at the same offsets. */
  public long[] distinct() {
    return distinct(candidates);
  }

  /** The same of a list, which it leaves in disorder. */
  public static long[] distinct(LongArrayList candidates) {
    long[] sorted = candidates.buffer;
    Arrays.sort(sorted, 0, candidates.size());
    int distinct = 0;
    for (int i = 0; i < candidates.size(); i++) {
      if (distinct == 0 || sorted[i] != sorted[distinct - 1]) {
        sorted[distinct++] = sorted[i];
      }
    }
    return Arrays.copyOf(sorted, distinct);
  }
}
