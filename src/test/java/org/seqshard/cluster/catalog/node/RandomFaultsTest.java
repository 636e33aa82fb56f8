package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.catalog.node.Nodes.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;

/**
 * Seeded faults while every node reads, and submits enough commands to make Ratis snapshot and
 * purge its log. For a long run, set -Dcatalog.seeds and -Dcatalog.faults; -Dcatalog.nodes=13
 * brings in relays.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsTest {
  private static final int FAULTS = Integer.getInteger("catalog.faults", 3);
  private static final int LEAST_NODES = Integer.getInteger("catalog.nodes", 3);

  private final AtomicLong newestSeen = new AtomicLong();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Path> oldFolders = new HashMap<>();
  private volatile boolean stopped;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("catalog.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReadGoesBackAndAllNodesEndAlike(int seed, @TempDir Path root) throws IOException {
    var random = new Random(seed);
    try (var nodes = new Nodes(root, LEAST_NODES + seed % 4)) {
      try (var clients = Executors.newCachedThreadPool()) {
        for (int node : nodes.all()) {
          clients.execute(() -> repeat(5_000_000, () -> read(nodes, node)));
          clients.execute(() -> repeat(20_000_000, () -> write(nodes, node)));
        }
        try {
          for (int fault = 0; fault < FAULTS; fault++) {
            hurt(nodes, random);
            commit(nodes, random.nextInt(nodes.all().length));
          }
        } finally {
          stopped = true;
        }
      }
      assertEquals(List.of(), List.copyOf(violations), "seed " + seed);
      assertTrue(newestSeen.get() >= FAULTS);
      await(
          () ->
              Arrays.stream(nodes.all())
                  .allMatch(
                      n ->
                          nodes.at(n).current().toImage().equals(nodes.at(0).current().toImage())));
    }
  }

  private void hurt(Nodes nodes, Random random) throws IOException {
    int count = nodes.all().length;
    int victim = random.nextBoolean() ? nodes.leader() : random.nextInt(count);
    int other = (victim + 1 + random.nextInt(count - 1)) % count;
    int[] stopping =
        switch (random.nextInt(6)) {
          case 0 -> nodes.all();
          case 1 -> new int[] {victim, other};
          case 2, 3 -> new int[] {victim};
          default -> new int[0];
        };
    if (stopping.length == 0) {
      nodes.isolate(victim);
      commit(nodes, other);
      nodes.heal();
      return;
    }
    nodes.kill(stopping);
    if (stopping.length == 1 && random.nextBoolean()) {
      commit(nodes, other);
    }
    Path old = oldFolders.put(victim, nodes.save(victim));
    if (old != null && random.nextBoolean()) {
      nodes.rollBack(victim, old);
    } else if (random.nextBoolean()) {
      nodes.wipe(victim);
    }
    nodes.start(stopping);
  }

  private void commit(Nodes nodes, int node) {
    await(
        () -> {
          if (nodes.tryCommit(node) instanceof Outcome.Done done) {
            check(newestSeen.get(), done.version());
            return true;
          }
          return false;
        });
  }

  private void read(Nodes nodes, int node) {
    long before = newestSeen.get();
    nodes
        .find(node)
        .ifPresent(
            catalog -> {
              try (StateHold hold = catalog.hold()) {
                check(before, hold.state().version());
              } catch (SeqshardException _) {
                // Refusing is always allowed.
              }
            });
  }

  private static void write(Nodes nodes, int node) {
    nodes.find(node).ifPresent(catalog -> catalog.submit(Command.newBuilder().setRaiseFence(1)));
  }

  private void check(long seenBefore, long version) {
    if (version < seenBefore) {
      violations.add("version " + version + " after " + seenBefore);
    }
    newestSeen.accumulateAndGet(version, Math::max);
  }

  private void repeat(long pauseNanos, Runnable step) {
    try {
      while (!stopped) {
        step.run();
        LockSupport.parkNanos(pauseNanos);
      }
    } catch (RuntimeException e) {
      violations.add(e.toString());
    }
  }
}
