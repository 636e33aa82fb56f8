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
final class Lanes {
  private final World world;
  private final long work;
  private final Map<Holder, Lane> lanes = new HashMap<>();

  private static final class Lane {
    int open;
    long openBytes;
    long movedNanos;
  }

  Lanes(World world, long work) {
    this.world = world;
    this.work = work;
  }

  void send(
      Holder node,
      Order.Builder order,
      long bytes,
      Consumer<TaskResult> done,
      Consumer<SeqshardException> failed) {
    Lane lane = lanes.computeIfAbsent(node, _ -> new Lane());
    if (lane.open++ == 0) {
      lane.movedNanos = world.nanos();
    }
    lane.openBytes += bytes;
    Runnable close =
        () -> {
          lane.open--;
          lane.openBytes -= bytes;
          lane.movedNanos = world.nanos();
        };
    world.send(
        node.getNode(),
        order.setWork(work).build(),
        result -> {
          close.run();
          done.accept(result);
        },
        failure -> {
          close.run();
          failed.accept(failure);
        });
  }

  int open(Holder node) {
    Lane lane = lanes.get(node);
    return lane == null ? 0 : lane.open;
  }

  /** Whether the node has answered none for the slack and the time that their bytes may take. */
  boolean isStuck(Holder node, Duration slack, long nanosAByte) {
    Lane lane = lanes.get(node);
    return lane != null
        && lane.open > 0
        && world.nanos() - lane.movedNanos > slack.toNanos() + lane.openBytes * nanosAByte;
  }
}
