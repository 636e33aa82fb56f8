package org.seqshard.ingest.build;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Foreground;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.table.World;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.Order;
import org.seqshard.wire.TaskResult;

/** The real cluster, as one try at a build sees it. Closing it drops the calls still open. */
final class LiveWorld implements World, AutoCloseable {
  /**
   * A stage for each of 400 nodes at once would fill the link for seconds, and the pings behind
   * them would find every node silent.
   */
  private static final int MOST_STAGE_BYTES_UNDER_WAY = 8 << 20;

  /** A smaller stage is not worth a call of its own. */
  private static final int LARGE_STAGE_BYTES = 16 << 10;

  /** A pass over thousands of rows for every answer would leave little for queries and pings. */
  private static final int REST_TO_WORK = 9;

  private final Stopwatch working = Stopwatch.createUnstarted();
  private final Semaphore stageBytes = new Semaphore(MOST_STAGE_BYTES_UNDER_WAY, true);
  private final Catalog catalog;
  private final NodeCalls calls;
  private final BuildTurns.Turn turn;
  private final BuildProgress progress;
  private final RandomGenerator random = new SplittableRandom();
  private final BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();
  private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();

  LiveWorld(Catalog catalog, NodeCalls calls, BuildTurns.Turn turn, BuildProgress progress) {
    this.catalog = catalog;
    this.calls = calls;
    this.turn = turn;
    this.progress = progress;
  }

  @Override
  public long nanos() {
    return calls.clock().listened();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public CatalogState state() {
    return catalog.current();
  }

  @Override
  public Duration downFor(String node) {
    return calls.outOfReachFor(node);
  }

  @Override
  public void send(
      String node, Order order, Consumer<TaskResult> done, Consumer<SeqshardException> failed) {
    callers.execute(
        () -> {
          try {
            Order rest = sendLargeStage(node, order);
            var took = Stopwatch.createStarted();
            TaskResult result = calls.call(node, stub -> stub.obey(rest));
            progress.note(order, result, took.elapsed());
            answers.add(() -> done.accept(result));
          } catch (SeqshardException e) {
            progress.note(e);
            answers.add(() -> failed.accept(e));
          }
        });
  }

  /** Returns what is left of the order. */
  private Order sendLargeStage(String node, Order order) {
    int bytes = Math.min(order.getMake().getStage().size(), MOST_STAGE_BYTES_UNDER_WAY / 2);
    if (bytes < LARGE_STAGE_BYTES) {
      return order;
    }
    var stage = order.getMake().toBuilder().clearRange();
    Order learn = Order.newBuilder().setWork(order.getWork()).setMake(stage).build();
    try {
      stageBytes.acquire(bytes);
    } catch (InterruptedException e) {
      throw Workers.stopping(e);
    }
    try {
      Foreground.giveWay(bytes);
      var _ = calls.call(node, stub -> stub.obey(learn));
    } finally {
      stageBytes.release(bytes);
    }
    return order.toBuilder().setMake(order.getMake().toBuilder().clearStage()).build();
  }

  @Override
  public void await(Duration most) {
    if (!turn.isHeld()) {
      throw BuildSpaces.ended();
    }
    try {
      if (Foreground.isBusy() || catalog.current().head().getLarge()) {
        NANOSECONDS.sleep(Math.min(most.toNanos(), REST_TO_WORK * working.elapsed(NANOSECONDS)));
      }
      for (Runnable answer = answers.poll(most.toNanos(), NANOSECONDS);
          answer != null;
          answer = answers.poll()) {
        answer.run();
      }
      working.reset().start();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Workers.stopping(e);
    }
  }

  @Override
  public void report(String step, int done, int total) {
    progress.reach(step, done, total);
  }

  @Override
  public void close() {
    callers.shutdownNow();
  }
}
