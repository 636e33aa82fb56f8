package org.seqshard.ingest.table;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.TaskResult;

/** The orders of one kind that each node has yet to answer. */
final class OpenOrders {
  private final World world;
  private final long work;
  private final Map<Holder, Backlog> backlogs = new HashMap<>();

  private double slowestNanosAByte;

  private static final class Backlog {
    int open;
    long openBytes;
    long movedNanos;
  }

  OpenOrders(World world, long work) {
    this.world = world;
    this.work = work;
  }

  void send(
      Holder node,
      Order.Builder order,
      long bytes,
      Consumer<TaskResult> done,
      Consumer<SeqshardException> failed) {
    Backlog backlog = backlogs.computeIfAbsent(node, _ -> new Backlog());
    if (backlog.open++ == 0) {
      backlog.movedNanos = world.nanos();
    }
    backlog.openBytes += bytes;
    long sentNanos = world.nanos();
    Runnable close =
        () -> {
          backlog.open--;
          backlog.openBytes -= bytes;
          backlog.movedNanos = world.nanos();
        };
    world.send(
        node.getNode(),
        order.setWork(work).build(),
        result -> {
          close.run();
          if (bytes > 0) {
            slowestNanosAByte =
                Math.max(slowestNanosAByte, (world.nanos() - sentNanos + 1.0) / bytes);
          }
          done.accept(result);
        },
        failure -> {
          close.run();
          failed.accept(failure);
        });
  }

  int open(Holder node) {
    Backlog backlog = backlogs.get(node);
    return backlog == null ? 0 : backlog.open;
  }

  /** Of the orders that any node has carried out; 0 if there is none yet. */
  double slowestNanosAByte() {
    return slowestNanosAByte;
  }

  /** Whether the node has answered none for the slack and the time that their bytes may take. */
  boolean isStuck(Holder node, Duration slack, long nanosAByte) {
    Backlog backlog = backlogs.get(node);
    return backlog != null
        && backlog.open > 0
        && world.nanos() - backlog.movedNanos > slack.toNanos() + backlog.openBytes * nanosAByte;
  }
}
