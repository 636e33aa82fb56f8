package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Command;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.Range;
import org.seqshard.wire.RemoveNode;

/** A cluster whose upkeep moves only when the test steps it, on a clock that the test winds. */
final class SteppedCluster implements AutoCloseable {
  private static final int MOST_ROUNDS = 200;

  /** More than it takes to note an index, raise the fence, seal and delete. */
  private static final int STILL_ROUNDS = 4;

  final LoadCluster cluster;
  final List<SampleInput> loaded = new ArrayList<>();
  final Map<Integer, Long> busyNanos = new HashMap<>();

  /** Stands between upkeep and the catalog. */
  BiFunction<Node, Command.Builder, Outcome> submit;

  private final Cohort cohort = new Cohort(new CohortSpec(1, 6000, 2, false, false));
  private final Map<Node, Upkeep> upkeeps = new HashMap<>();
  private Instant now = Instant.EPOCH;

  SteppedCluster(Path folder, int nodes, long rangeBytes) {
    var settings = LoadCluster.SETTINGS.toBuilder().setRangeBytes(rangeBytes).build();
    cluster = new LoadCluster(folder, nodes, settings);
    submit = (_, command) -> cluster.catalog.submit(command);
  }

  CatalogState state() {
    return cluster.catalog.state();
  }

  Node node(int index) {
    return cluster.nodes.get(index);
  }

  void load() {
    loaded.add(cohort.sample(loaded.size()));
    cluster.load(List.of(loaded.getLast()));
  }

  /** A first load before the last node has joined leaves too few ranges for all of them. */
  void loadTooFewRanges() {
    String last = cluster.nodes.getLast().name;
    var remove = RemoveNode.newBuilder().setNode(last);
    cluster.catalog.submit(Command.newBuilder().setRemoveNode(remove)).orThrow();
    load();
    cluster.catalog.join(last);
  }

  void drain(int node, boolean draining) {
    drain(node(node).name, draining);
  }

  void drain(String node, boolean draining) {
    var drain = DrainNode.newBuilder().setNode(node).setDraining(draining);
    cluster.catalog.submit(Command.newBuilder().setDrainNode(drain)).orThrow();
  }

  void pass(Duration time) {
    now = now.plus(time);
  }

  Upkeep upkeep(Node node) {
    return upkeeps.computeIfAbsent(
        node,
        _ ->
            new Upkeep(
                view(node),
                node.store,
                node.copy,
                node.loads.turns(),
                () -> Map.copyOf(busyNanos),
                () -> now));
  }

  private Catalog view(Node node) {
    Catalog real = cluster.catalog.at(node.name);
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) ->
            method.getName().equals("submit")
                ? submit.apply(node, (Command.Builder) arguments[0])
                : method.invoke(real, arguments));
  }

  /** Planning is no step of the work under test, so it has the catalog as it is. */
  void assign() {
    var hooked = submit;
    submit = (_, command) -> cluster.catalog.submit(command);
    cluster.live().forEach(node -> upkeep(node).assign());
    submit = hooked;
  }

  /** Has one node take one step, if any has one to take. */
  boolean step(Predicate<Upkeep> step) {
    assign();
    boolean taken = cluster.live().stream().map(this::upkeep).anyMatch(step);
    assertReplicasAreWhole();
    return taken;
  }

  void exhaust(Predicate<Upkeep> step) {
    for (int steps = 0; step(step); steps++) {
      assertTrue(steps < 1000, "upkeep never rests");
    }
  }

  void tidyForLong() {
    for (int round = 0; round < STILL_ROUNDS; round++) {
      pass(CleanUp.FENCE_LAG);
      cluster.live().forEach(node -> upkeep(node).tidy());
    }
    assertReplicasAreWhole();
  }

  /** Runs all upkeep until the catalog stays as it is. */
  void settle() {
    for (int round = 0; round < MOST_ROUNDS; round++) {
      long index = state().index();
      tidyForLong();
      exhaust(upkeep -> upkeep.repair() || upkeep.rewrite());
      if (state().index() == index && cluster.live().stream().allMatch(this::isIdle)) {
        return;
      }
    }
    fail("upkeep never settles");
  }

  private boolean isIdle(Node node) {
    return upkeep(node).tasks().isEmpty();
  }

  private void assertReplicasAreWhole() {
    for (Node node : cluster.live()) {
      assertTrue(node.store.names().containsAll(filesOf(node)), node.name + " lacks a file");
    }
  }

  /** Right answers, two copies, and not a file to spare. */
  void assertSound() {
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(loaded);
    for (Node node : cluster.live()) {
      assertEquals(filesOf(node), Set.copyOf(node.store.names()));
    }
  }

  List<Range> rangesOf(Node node) {
    return state().ranges().stream().filter(r -> r.getReplicasList().contains(node.name)).toList();
  }

  Set<String> filesOf(Node node) {
    Set<String> names = new HashSet<>();
    rangesOf(node).forEach(range -> range.getFilesList().forEach(f -> names.add(f.getName())));
    return names;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
