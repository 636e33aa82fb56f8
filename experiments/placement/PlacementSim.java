package org.seqshard.cluster.replica;

import static org.seqshard.cluster.replica.SimulatedCluster.MB;
import static org.seqshard.wire.RangeKind.BIN_RANGE;
import static org.seqshard.wire.RangeKind.SUFFIX_RANGE;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.Range;

/**
 * Grows a simulated cluster to the stand-in's size in 45 batches, or to 60 times that, and prints
 * what its placement is like. After {@code ./mvnw test-compile}, with JAR the built seqshard.jar:
 *
 * <pre>
 * javac -proc:none -cp $JAR:target/test-classes -d target/sim experiments/placement/PlacementSim.java
 * java -cp $JAR:target/test-classes:target/sim org.seqshard.replica.PlacementSim
 * </pre>
 */
public class PlacementSim {
  void main() {
    System.out.println(
        "times\tnodes\tseek\tcover\tsuffix copies\tbin copies\tfullest MB\tcopysets\tloss %"
            + "\tmoved MB\tranges kB\tsurvey ms\tassign ms\tassign +10% ms");
    for (int nodes : new int[] {8, 25, 69, 100, 400, 1000}) {
      report(1, nodes);
    }
    report(60, 400);
    report(60, 1000);
  }

  static void report(int times, int nodes) {
    var cluster = new SimulatedCluster(nodes, 0);
    long moved = 0;
    for (int batch = 1; batch <= 45; batch++) {
      cluster.grow(BIN_RANGE, times * 7_300 * MB * batch / 45);
      cluster.grow(SUFFIX_RANGE, times * 3_900 * MB * batch / 45);
      moved += cluster.settle();
    }
    CatalogState state = cluster.state();
    Set<Set<String>> copysets =
        state.ranges().stream()
            .map(range -> Set.copyOf(range.getReplicasList()))
            .collect(Collectors.toSet());
    System.out.printf(
        "%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.3f\t%d\t%d\t%.2f\t%.1f",
        times,
        nodes,
        cluster.cover(SUFFIX_RANGE),
        cluster.cover(BIN_RANGE),
        cluster.teams(SUFFIX_RANGE).stream().mapToInt(Set::size).min().orElseThrow(),
        cluster.teams(BIN_RANGE).stream().mapToInt(Set::size).min().orElseThrow(),
        fullestBytes(state) / MB,
        copysets.size(),
        lossPercent(nodes, copysets),
        moved / MB,
        state.ranges().stream().mapToInt(Range::getSerializedSize).sum() / 1000,
        millis(() -> Placement.of(state, _ -> Duration.ZERO)),
        assignMillis(cluster));
    cluster.addNodes(nodes / 10, 0);
    System.out.printf("\t%.1f%n", assignMillis(cluster));
  }

  static long fullestBytes(CatalogState state) {
    Map<String, Long> bytes = new HashMap<>();
    for (Range range : state.ranges()) {
      range.getReplicasList().forEach(node -> bytes.merge(node, Ranges.bytes(range), Long::sum));
    }
    return bytes.values().stream().max(Long::compare).orElseThrow();
  }

  /** How often losing 3% of the nodes at once, and at least three, loses a range. */
  static double lossPercent(int nodes, Set<Set<String>> copysets) {
    var random = new Random(1);
    List<Set<String>> sets = List.copyOf(copysets);
    int trials = 20_000_000 / Math.max(100, nodes);
    int losses = 0;
    for (int trial = 0; trial < trials; trial++) {
      Set<String> dead = new HashSet<>();
      while (dead.size() < Math.max(3, nodes * 3 / 100)) {
        dead.add("n" + random.nextInt(nodes));
      }
      losses += sets.stream().anyMatch(dead::containsAll) ? 1 : 0;
    }
    return 100.0 * losses / trials;
  }

  static double assignMillis(SimulatedCluster cluster) {
    Placement placement = cluster.placement();
    return millis(() -> new Assigner(placement).changes());
  }

  static double millis(Runnable work) {
    var threads = ManagementFactory.getThreadMXBean();
    double best = Double.MAX_VALUE;
    for (int round = 0; round < 20; round++) {
      long started = threads.getCurrentThreadCpuTime();
      work.run();
      best = Math.min(best, (threads.getCurrentThreadCpuTime() - started) / 1e6);
    }
    return best;
  }
}
