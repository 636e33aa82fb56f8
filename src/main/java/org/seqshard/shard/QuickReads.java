package org.seqshard.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ShardReply;

/**
 * Tries reads on the thread that received them, since waking another and being woken by it costs as
 * much as a short read. That thread has pings to answer or a query to watch, and no estimate knows
 * a repeat or a page that must come from the disk. So a try is dropped once it proves long, and all
 * tries together get only a share of the time. Thread-safe.
 */
final class QuickReads {
  static final long LONGEST_NANOS = MILLISECONDS.toNanos(1);

  /** A page fault cannot be dropped, so a disk that hangs keeps this many threads. */
  static final int MOST_AT_ONCE = 4;

  /** Tries that succeed may take half of the time, and those that are dropped a tenth. */
  private static final int PRICE = 2;

  private static final int PRICE_IF_DROPPED = 10;

  /** Tries in a row then take half of this, which is less than a gateway waits before it pings. */
  private static final long CREDIT_NANOS = MILLISECONDS.toNanos(30);

  private final LongSupplier clock;
  private final Semaphore places = new Semaphore(MOST_AT_ONCE);

  /** When the tries so far will have been paid for. */
  private final AtomicLong paidNanos;

  QuickReads(LongSupplier nanoClock) {
    this.clock = nanoClock;
    this.paidNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /** Nothing if the read was not tried, took too long or failed. It must then be done elsewhere. */
  Optional<ShardReply> attempt(Function<Cancellation, ShardReply> read) {
    long start = clock.getAsLong();
    if (paidNanos.get() - start > CREDIT_NANOS || !places.tryAcquire()) {
      return Optional.empty();
    }
    try {
      ShardReply reply = read.apply(endingAt(start + LONGEST_NANOS));
      charge(start, PRICE);
      return Optional.of(reply);
    } catch (RuntimeException | Error _) {
      // A failure that is not the time limit comes again in the second try, which reports it.
      charge(start, PRICE_IF_DROPPED);
      return Optional.empty();
    } finally {
      places.release();
    }
  }

  private Cancellation endingAt(long endNanos) {
    var cancellation = new Cancellation();
    cancellation.afterEvery(
        1,
        () -> {
          if (clock.getAsLong() - endNanos > 0) {
            throw new SeqshardException(ErrorCode.CANCELLED, "The read is not a quick one.");
          }
        });
    return cancellation;
  }

  private void charge(long start, int price) {
    long cost = price * (clock.getAsLong() - start);
    paidNanos.updateAndGet(paid -> start + Math.max(0, paid - start) + cost);
  }
}
