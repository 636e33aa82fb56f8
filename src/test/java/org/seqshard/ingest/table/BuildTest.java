package org.seqshard.ingest.table;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.simulation.Simulation;
import org.seqshard.wire.AddReplica;
import org.seqshard.wire.Command;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.ReplaceFiles;

class BuildTest {
  private static final long TASK_NANOS = 20 * MILLI;
  private static final long HUMAN_BASES = 3_000_000_000L;

  /** A silent node is found in seconds. One that answers pings is given time for its copies. */
  private static final long MOST_NANOS = 8 * SECOND;

  private static final long MOST_NANOS_IF_STALLED = 12 * SECOND;

  enum Fault {
    KILL,
    RESTART,
    PAUSE,
    CUT_LINK,
    FULL_DISK,
    STALLED_DISK,
    KILL_COORDINATOR,
    MERGE;

    void strike(SimulatedBuilds cluster, String node) {
      switch (this) {
        case KILL -> cluster.kill(node);
        case RESTART -> cluster.restart(node);
        case PAUSE -> cluster.pause(node, 10 * SECOND);
        case CUT_LINK -> {
          List<String> others = new ArrayList<>(cluster.nodes.keySet());
          others.remove(node);
          cluster.cutLink(node, others.get(cluster.simulation.random().nextInt(others.size())));
        }
        case FULL_DISK -> cluster.node(node).diskFull = true;
        case STALLED_DISK ->
            cluster.node(node).diskStallsUntil = cluster.simulation.now() + 600 * SECOND;
        case KILL_COORDINATOR -> cluster.kill(cluster.coordinator());
        case MERGE -> mergeAllOnTwoReplicas(cluster);
      }
    }
  }

  static Stream<Arguments> faultsAndSizes() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(3, 5, 7).map(nodes -> Arguments.of(fault, nodes)));
  }

  /** At every order of a first build and of a second. */
  @ParameterizedTest
  @MethodSource("faultsAndSizes")
  void faultAtAnyStepCostsOnlyTheWorkThatWasLost(Fault fault, int nodes) {
    for (int step = 0; survives(fault, nodes, step); step++) {
      assertTrue(step < 1000);
    }
  }

  /** Returns false if the builds take fewer steps. */
  private static boolean survives(Fault fault, int nodes, int step) {
    var cluster = new SimulatedBuilds(step, nodes, TASK_NANOS);
    var orders = new AtomicInteger();
    cluster.beforeOrder =
        node -> {
          if (orders.getAndIncrement() == step) {
            fault.strike(cluster, node);
          }
        };
    for (int load = 0; load < 2; load++) {
      String where = "step %d, load %d".formatted(step, load);
      Set<FileRef> earlier = Set.copyOf(cluster.madeFrom.keySet());
      cluster.tasksMade.clear();
      long began = cluster.simulation.now();

      assertDoesNotThrow(() -> cluster.load(1), where);

      assertSound(cluster, earlier, where);
      int again = cluster.tasksMade.size() - cluster.catalog.state().ranges().size();
      assertTrue(again <= 3, where + ": tasks made twice: " + again);
      long nanos = cluster.simulation.now() - began;
      assertTrue(
          nanos < (fault == Fault.STALLED_DISK ? MOST_NANOS_IF_STALLED : MOST_NANOS),
          where + " took ms " + nanos / MILLI);
    }
    return orders.get() > step;
  }

  @Test
  void everyNodeBuildsInTheFirstBatch() {
    var cluster = new SimulatedBuilds(1, 400, TASK_NANOS);

    cluster.load(HUMAN_BASES);

    assertTrue(cluster.tasksMade.elementSet().size() >= 390, cluster.tasksMade::toString);
    assertSound(cluster, Set.of(), "");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void longBuildTakesAtMostHalfAsLongAgainWhileNodesFailInTurn(long seed) {
    double ratio = timesAsLongWhileNodesFail(seed);
    assertTrue(ratio <= 1.5, "seed %d took %.2f times as long".formatted(seed, ratio));
  }

  @Test
  void longBuildOfTheUnluckiestSeedIsSound() {
    assertTrue(timesAsLongWhileNodesFail(10) > 1);
  }

  @Test
  @ExpectedToFail("It takes about 1.6 times as long.")
  void longBuildOfTheUnluckiestSeedTakesAtMostHalfAsLongAgain() {
    assertTrue(timesAsLongWhileNodesFail(10) <= 1.5);
  }

  private static double timesAsLongWhileNodesFail(long seed) {
    var calm = new SimulatedBuilds(seed, 10, 40 * SECOND);
    calm.load(HUMAN_BASES);
    var cluster = new SimulatedBuilds(seed, 10, 40 * SECOND);
    failEvery30Seconds(cluster);

    cluster.load(HUMAN_BASES);

    assertSound(cluster, Set.of(), "seed " + seed);
    return (double) cluster.simulation.now() / calm.simulation.now();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void slowNodesDoNotSetThePace(long seed) {
    int nodes = 45;
    long nanosANode = 60 * SECOND;
    int ranges =
        BuildWidth.binRanges(new SimulatedBuilds(seed, nodes, 0).catalog.state(), HUMAN_BASES, 0);
    var cluster = new SimulatedBuilds(seed, nodes, nanosANode * nodes / ranges);
    double speed = 0;
    for (SimulatedBuilder node : cluster.nodes.values()) {
      node.machine.slowDown(cluster.simulation.random().nextDouble(1, 3));
      speed += 1 / node.machine.slowness();
    }

    cluster.load(HUMAN_BASES);

    assertSound(cluster, Set.of(), "seed " + seed);
    double ratio = cluster.binsEndedNanos / (nanosANode * nodes / speed);
    assertTrue(ratio < 1.3, "seed %d took %.2f times the ideal".formatted(seed, ratio));
  }

  @Test
  void buildEndsWhileReplicasKeepArriving() {
    var cluster = new SimulatedBuilds(1, 12, TASK_NANOS);
    cluster.load(1);
    cluster.fileBytes = 50_000_000;
    Set<FileRef> earlier = Set.copyOf(cluster.madeFrom.keySet());
    cluster.simulation.atRandom(100 * MILLI, () -> moveAReplica(cluster));

    cluster.load(1);

    assertSound(cluster, earlier, "");
    assertTrue(cluster.simulation.now() < 10 * SECOND, "s: " + cluster.simulation.now() / SECOND);
  }

  private static boolean moveAReplica(SimulatedBuilds cluster) {
    CatalogState state = cluster.catalog.state();
    RandomGenerator random = cluster.simulation.random();
    Range range = state.ranges().get(random.nextInt(state.ranges().size()));
    String node = "node" + random.nextInt(cluster.nodes.size());
    if (!range.getReplicasList().contains(node)) {
      cluster.node(node).files.addAll(range.getFilesList());
      var drop = DropReplica.newBuilder().setRange(range.getId()).setLost(true);
      drop.addAllNodes(range.getReplicasList().subList(2, range.getReplicasCount()));
      cluster.catalog.submit(Command.newBuilder().setDropReplica(drop)).orThrow();
      var add =
          AddReplica.newBuilder()
              .setHolder(state.holder(node))
              .putHoldings(range.getId(), Ranges.fingerprint(range.getFilesList()));
      cluster.catalog.submit(Command.newBuilder().setAddReplica(add)).orThrow();
    }
    return true;
  }

  @Test
  void commitDoesNotWaitLongForALargeThirdCopy() {
    var orders = new AtomicInteger();
    var calm = new SimulatedBuilds(1, 5, TASK_NANOS);
    calm.fileBytes = 500_000_000;
    calm.beforeOrder = _ -> orders.incrementAndGet();
    calm.load(1);
    var cluster = new SimulatedBuilds(1, 5, TASK_NANOS);
    cluster.fileBytes = calm.fileBytes;
    cluster.beforeOrder =
        node -> {
          if (orders.decrementAndGet() == 0) {
            Fault.STALLED_DISK.strike(cluster, node);
          }
        };

    cluster.load(1);

    assertSound(cluster, Set.of(), "");
    long delay = cluster.simulation.now() - calm.simulation.now();
    assertTrue(delay < 70 * SECOND, "s: " + delay / SECOND);
  }

  @Test
  void seedReplaysABuild() {
    List<Long> traces = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      var cluster = new SimulatedBuilds(7, 10, 20 * SECOND);
      failEvery30Seconds(cluster);
      cluster.load(HUMAN_BASES);
      traces.add(cluster.simulation.trace());
    }
    assertEquals(traces.getFirst(), traces.getLast());
  }

  private static void failEvery30Seconds(SimulatedBuilds cluster) {
    Simulation simulation = cluster.simulation;
    simulation.after(
        30 * SECOND,
        () -> {
          String node = "node" + simulation.random().nextInt(cluster.nodes.size());
          if (simulation.random().nextBoolean()) {
            cluster.pause(node, 10 * SECOND);
          } else {
            cluster.kill(node);
            simulation.after(10 * SECOND, () -> cluster.restart(node));
          }
          failEvery30Seconds(cluster);
        });
  }

  private static void mergeAllOnTwoReplicas(SimulatedBuilds cluster) {
    CatalogState state = cluster.catalog.state();
    for (Range range : state.ranges()) {
      FileRef merged = cluster.newFile(range.getFiles(0).getKind());
      var replace = ReplaceFiles.newBuilder().addRemoved(range.getFiles(0).getName());
      replace.getAddedBuilder().setRange(range.getId()).addFiles(merged);
      for (String node : range.getReplicasList().subList(0, 2)) {
        cluster.node(node).files.add(merged);
        replace.getAddedBuilder().addHolders(state.holder(node));
      }
      cluster.catalog.submit(Command.newBuilder().setReplaceFiles(replace)).orThrow();
    }
  }

  /** Replicas are whole, and each new run has the suffixes of just the text that was committed. */
  private static void assertSound(SimulatedBuilds cluster, Set<FileRef> earlier, String where) {
    Set<FileRef> text = new HashSet<>();
    for (Range range : cluster.catalog.state().ranges()) {
      assertTrue(range.getReplicasCount() >= 2, where);
      range
          .getReplicasList()
          .forEach(
              node ->
                  assertTrue(cluster.node(node).files.containsAll(range.getFilesList()), where));
      FileRef added =
          Iterables.getOnlyElement(
              range.getFilesList().stream()
                  .filter(file -> cluster.madeFrom.containsKey(file) && !earlier.contains(file))
                  .toList());
      if (range.getKind() == RangeKind.BIN_RANGE) {
        text.addAll(cluster.madeFrom.get(added));
      } else {
        assertEquals(text, cluster.madeFrom.get(added), where);
      }
    }
  }
}
