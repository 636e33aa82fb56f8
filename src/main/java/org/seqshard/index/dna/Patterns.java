package org.seqshard.index.dna;

import java.util.AbstractList;
import java.util.RandomAccess;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.wire.MatchSource;

/**
 * Makes each pattern when it is first needed, since a node has candidates for few of a batch's.
 * Thread-safe: threads that race make equal records, whose fields are final.
 */
final class Patterns extends AbstractList<Pattern> implements RandomAccess {
  private static final int PATTERN_BYTES = 128;

  private final MatchSource source;
  private final LongConsumer take = WorkMemory.taker();
  private final @Nullable Pattern[] made;

  Patterns(MatchSource source) {
    this.source = source;
    this.made = new Pattern[2 * source.getMotifsCount()];
  }

  @Override
  public Pattern get(int number) {
    Pattern pattern = made[number];
    if (pattern == null) {
      pattern = Pattern.of(source, number / 2, number % 2 == 1);
      take.accept(PATTERN_BYTES + pattern.sets().length);
      made[number] = pattern;
    }
    return pattern;
  }

  @Override
  public int size() {
    return made.length;
  }
}
