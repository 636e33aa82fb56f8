package org.seqshard.simulation;

import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.SetVoters;
import org.seqshard.wire.Settings;

/**
 * One-core nodes in whole copies, where node n holds range n modulo the number of ranges. Each
 * collects its garbage as often as beside a load, and a version is committed every few seconds.
 */
final class SimulatedCluster {
  private static final int VOTERS = 5;
  private static final long COLLECTION_GAP = 3 * SECOND;
  private static final long STEAL_GAP = 32 * MILLI;
  private static final long USUAL_STEAL = 2 * MILLI;
  private static final long COMMIT_GAP = 10 * SECOND;

  /** A new process is this many times slower, and the excess halves in each such time. */
  private static final double COLD = 10;

  private static final long HALF_WARM = 2 * SECOND;

  private final Simulation world;
  private final int ranges;
  private final MemoryCatalog catalog;
  private final List<SimulatedNode> all = new ArrayList<>();
  private final List<SimulatedNode> serving = new ArrayList<>();

  /** Returns once the nodes have their leases and connections. */
  SimulatedCluster(Simulation world, int nodes, int ranges) {
    this.world = world;
    this.ranges = ranges;
    List<String> names = IntStream.range(0, nodes).mapToObj(SimulatedCluster::name).toList();
    catalog = new MemoryCatalog(Settings.getDefaultInstance(), names.subList(0, 1));
    catalog.submit(joining(1, nodes)).orThrow();
    for (int count = 2; count <= VOTERS; count++) {
      var voters = SetVoters.newBuilder().addAllVoters(names.subList(0, count));
      catalog
          .submit(Command.newBuilder().setSetVoters(voters.setParentEpoch(catalog.state().epoch())))
          .orThrow();
    }
    names.forEach(name -> serving.add(start(name)));
    all.forEach(this::route);
    all.forEach(SimulatedNode::pretendToBeWarm);
    world.runFor(6 * SECOND + 3L * ranges * Timing.HANDSHAKE_GAP);
    world.atRandom(COMMIT_GAP, this::commit);
  }

  private static String name(int index) {
    return "n" + index;
  }

  private static Command.Builder joining(int from, int to) {
    return MemoryCatalog.joining(
        IntStream.range(from, to)
            .mapToObj(
                index ->
                    NodeRecord.newBuilder()
                        .setName(name(index))
                        .setFolder(index)
                        .setBoot(index + 1L))
            .map(run -> JoinNode.newBuilder().setNode(run))
            .toArray(JoinNode.Builder[]::new));
  }

  /** Like rented cores: up to 2.5 times slower, and taken away for an eighth of the time. */
  void shareCores() {
    for (SimulatedNode node : all) {
      Machine machine = node.machine();
      machine.slowDown(world.random().nextDouble(1.2, 2.5));
      world.atRandom(
          STEAL_GAP,
          () -> {
            machine.pause((long) (USUAL_STEAL * Math.exp(world.random().nextGaussian(0, 1.2))));
            return !machine.isDead();
          });
    }
  }

  int ranges() {
    return ranges;
  }

  /** Node 0 stands for the catalog's leader, and the first two after the voters are relays. */
  Machine machine(int index) {
    return all.get(index).machine();
  }

  /** Those whose HTTP port has opened. */
  List<SimulatedNode> serving() {
    return serving;
  }

  private SimulatedNode start(String name) {
    Machine machine = world.start(name);
    var node = SimulatedNode.on(machine, catalog.state());
    all.add(node);
    world.atRandom(
        COLLECTION_GAP,
        () -> {
          machine.pause(world.random().nextLong(5 * MILLI, 30 * MILLI));
          return !machine.isDead();
        });
    return node;
  }

  /** Cold nodes, which count as replicas at once, and take clients after their warm-up. */
  void add(int count) {
    int first = all.size();
    submit(joining(first, first + count));
    for (int index = first; index < first + count; index++) {
      SimulatedNode node = start(name(index));
      warm(node.machine(), COLD);
      route(node);
      List<Integer> everyRange = IntStream.range(0, ranges).boxed().toList();
      Runnable open = () -> world.after(2 * SECOND, () -> serving.add(node));
      node.gateway().scatter(everyRange, 0, _ -> {}, open, _ -> open.run());
    }
    all.subList(0, first).forEach(node -> node.machine().after(5 * SECOND, () -> route(node)));
  }

  private void warm(Machine machine, double slowness) {
    machine.slowDown(slowness);
    if (slowness > 1.01) {
      world.after(HALF_WARM, () -> warm(machine, (slowness + 1) / 2));
    }
  }

  /** Each gateway has itself first, and then a lasting order of its own. */
  private void route(SimulatedNode node) {
    String self = node.machine().name();
    var order = new Random(self.hashCode() * 0x9E3779B97F4A7C15L);
    int nodes = catalog.state().nodes().size();
    List<List<String>> replicas = new ArrayList<>();
    for (int range = 0; range < ranges; range++) {
      var own = new Random(order.nextLong());
      List<String> holders = new ArrayList<>();
      for (int index = range; index < nodes; index += ranges) {
        holders.add(own.nextInt(holders.size() + 1), name(index));
      }
      if (holders.contains(self)) {
        Collections.swap(holders, 0, holders.indexOf(self));
      }
      replicas.add(holders);
    }
    node.gateway().route(replicas);
  }

  private boolean commit() {
    var commit = CommitVersion.newBuilder().setParentVersion(catalog.state().version());
    submit(Command.newBuilder().setCommitVersion(commit));
    return true;
  }

  private void submit(Command.Builder draft) {
    catalog.submit(draft).orThrow();
    Command command = draft.build();
    CatalogState state = catalog.state();
    for (SimulatedNode voter : all.subList(0, VOTERS)) {
      Machine machine = voter.machine();
      machine.after(
          machine.holdUpNanos() + world.random().nextLong(20 * MILLI),
          () -> voter.catalog().committed(command, state));
    }
  }
}
