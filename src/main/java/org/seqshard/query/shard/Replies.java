package org.seqshard.query.shard;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call's way back to its gateway, for a thread that may wait while the gateway is not reading.
 */
public final class Replies {
  private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

  private final long call;
  private final Consumer<ShardAnswer.Builder> out;
  private final Cancellation cancellation = new Cancellation();
  private final Semaphore room;
  private final boolean onBorrowedThread;
  private final long beganNanos = System.nanoTime();
  private long busyNanos;

  Replies(long call, int window, Consumer<ShardAnswer.Builder> out, boolean onBorrowedThread) {
    this.onBorrowedThread = onBorrowedThread;
    this.call = call;
    this.room = new Semaphore(Math.max(1, window));
    this.out = out;
  }

  /** Whether the work runs on its query's own thread, and so must stay light. */
  boolean onBorrowedThread() {
    return onBorrowedThread;
  }

  public Cancellation cancellation() {
    return cancellation;
  }

  /** Runs the work on another thread, and ends the call with the reply that it returns. */
  public void serve(Executor executor, Supplier<ShardReply> work) {
    try {
      executor.execute(() -> finish(work));
    } catch (RejectedExecutionException _) {
      fail(ErrorCode.OVERLOADED, "The nodes are busy. Try again soon.");
    }
  }

  private void finish(Supplier<ShardReply> work) {
    try {
      cancellation.check();
      var last = answer().setReply(work.get()).setEnd(true);
      out.accept(last.setBusyNanos(busyNanos).setHeldNanos(System.nanoTime() - beganNanos));
    } catch (SeqshardException e) {
      fail(e.code(), e.getMessage());
    } catch (RuntimeException | Error e) {
      // Reading a mapped file that was cut short throws an Error, and another replica can answer.
      LOG.error("A read failed", e);
      fail(ErrorCode.INTERNAL, "A node failed to read a range: " + e);
    }
  }

  private void fail(ErrorCode code, String message) {
    out.accept(answer().setErrorCode(code.name()).setErrorMessage(message).setEnd(true));
  }

  private ShardAnswer.Builder answer() {
    return ShardAnswer.newBuilder().setCall(call);
  }

  /** Sends a reply that is not the last. One with rows waits for room first. */
  public void send(ShardReply reply) {
    if (reply.hasRows()) {
      if (!room.tryAcquire()) {
        Effort.standAside();
        room.acquireUninterruptibly();
      }
      cancellation.check();
    }
    out.accept(answer().setReply(reply));
  }

  /** Tells the gateway that the call has taken this much more CPU time. */
  public void spent(long nanos) {
    spent(nanos, 0);
  }

  /** The same for its own work, with {@link HeavyLane#slowness}. */
  void spent(long nanos, double slowness) {
    send(ShardReply.newBuilder().setSpentNanos(nanos).setSlowness((float) slowness).build());
  }

  /** Notes, for the last answer, how long the work would have taken with no waits. */
  public void worked(long nanos) {
    busyNanos = nanos;
  }

  void makeRoom() {
    room.release();
  }

  void cancel() {
    cancellation.cancel(ErrorCode.CANCELLED, "The gateway no longer waits.");
    room.release();
  }
}
