package org.seqshard.cluster.catalog.node;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.seqshard.wire.Command;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.Receipt;

/**
 * Sends the joins that have gathered at this node as one command, and one command at a time. The
 * leader is spared a connection and a log entry for each node. Thread-safe.
 */
final class JoinBatches {
  /** Keeps a command within its limit even if each node holds thousands of ranges. */
  private static final int MAX_JOINS = 256;

  private final Function<Command.Builder, Receipt> send;
  private final Executor oneAtATime;
  private final BlockingQueue<Waiting> queue = new LinkedBlockingQueue<>();

  private record Waiting(JoinNode join, CompletableFuture<Receipt> receipt) {}

  JoinBatches(Function<Command.Builder, Receipt> send, Executor threads) {
    this.send = send;
    this.oneAtATime = MoreExecutors.newSequentialExecutor(threads);
  }

  /** The receipt is the batch's, in which this join may have been void. */
  CompletableFuture<Receipt> add(JoinNode join) {
    String name = join.getNode().getName();
    var waiting = new Waiting(join, new CompletableFuture<>());
    // A node that asks again has given up on its last call.
    queue.removeIf(earlier -> earlier.join().getNode().getName().equals(name));
    queue.add(waiting);
    oneAtATime.execute(this::sendBatch);
    return waiting.receipt();
  }

  private void sendBatch() {
    List<Waiting> batch = new ArrayList<>();
    if (queue.drainTo(batch, MAX_JOINS) == 0) {
      return;
    }
    var command = Command.newBuilder();
    batch.forEach(waiting -> command.getJoinNodesBuilder().addJoins(waiting.join()));
    try {
      Receipt receipt = send.apply(command);
      batch.forEach(waiting -> waiting.receipt().complete(receipt));
    } catch (RuntimeException e) {
      batch.forEach(waiting -> waiting.receipt().completeExceptionally(e));
    }
  }
}
