package org.seqshard.tools.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Counts what one try has read of the input, so that a failure can take it back. Thread-safe. */
final class BytesRead implements LongConsumer {
  private final LongConsumer total;
  private final AtomicLong own = new AtomicLong();

  BytesRead(LongConsumer total) {
    this.total = total;
  }

  @Override
  public void accept(long bytes) {
    own.addAndGet(bytes);
    total.accept(bytes);
  }

  void takeBack() {
    total.accept(-own.getAndSet(0));
  }
}
