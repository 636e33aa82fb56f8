package org.seqshard.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.simulation.SimulatedNode.Query;
import org.seqshard.simulation.SimulatedNode.Step;

/**
 * The benchmark's censuses, with the costs that they are to have at full size. It fails the test if
 * one reads an older version than another that ended before it began.
 */
final class Traffic {
  static final String USER = "bench";

  private static final double REPEATS = 0.03;
  private static final double IN_GENES = 0.2;
  private static final long LIGHT_CALL = 200_000;
  private static final long REPEAT_IN_PROMOTERS = 3 * MILLI;
  private static final long REPEAT_IN_GENES = 9 * MILLI;

  /** After this a client checks its node, and takes its census elsewhere if that is silent. */
  private static final long PATIENCE = 300 * MILLI;

  private final Simulation world;
  private final SimulatedCluster cluster;
  private final List<Integer> everyRange;
  private final int seekCalls;
  private long newestVersion;

  /** What became of the censuses that began in one stretch of time. */
  static final class Report {
    private final List<Long> waits = new ArrayList<>();
    private final List<Long> waitsOfRepeats = new ArrayList<>();
    final Multiset<ErrorCode> failures = HashMultiset.create();
    private int sent;

    int answered() {
      return waits.size();
    }

    int unfinished() {
      return sent - answered() - failures.size();
    }

    long p99Millis() {
      return millis(waits, 0.99);
    }

    long longestMillis() {
      return waits.stream().mapToLong(Long::longValue).max().orElse(0) / MILLI;
    }

    private static long millis(List<Long> nanos, double quantile) {
      return nanos.stream().sorted().skip((long) (quantile * nanos.size())).findFirst().orElse(0L)
          / MILLI;
    }

    @Override
    public String toString() {
      return "%d answered, p50 %d, p99 %d, p99.9 %d, longest %d ms; %d repeats, p50 %d, p99 %d ms; failed %s"
          .formatted(
              answered(),
              millis(waits, 0.5),
              p99Millis(),
              millis(waits, 0.999),
              longestMillis(),
              waitsOfRepeats.size(),
              millis(waitsOfRepeats, 0.5),
              millis(waitsOfRepeats, 0.99),
              failures);
    }
  }

  Traffic(Simulation world, SimulatedCluster cluster) {
    this(world, cluster, 6);
  }

  /** A seek in genes needs up to so many ranges. */
  Traffic(Simulation world, SimulatedCluster cluster, int seekCalls) {
    this.seekCalls = seekCalls;
    this.world = world;
    this.cluster = cluster;
    this.everyRange = IntStream.range(0, cluster.ranges()).boxed().toList();
  }

  long newestVersion() {
    return newestVersion;
  }

  /** The report goes on filling as the last censuses end. */
  Report run(int perSecond, int seconds) {
    var report = new Report();
    long end = world.now() + seconds * SECOND;
    world.atRandom(
        (double) SECOND / perSecond,
        () -> {
          if (world.now() < end) {
            new Census(report).send();
          }
          return world.now() < end;
        });
    world.runFor(seconds * SECOND);
    return report;
  }

  private final class Census {
    private final Report report;
    private final long began = world.now();
    private final long leastVersion = newestVersion;
    private final boolean repeat = world.random().nextDouble() < REPEATS;
    private final List<Step> steps;
    private int tries;

    Census(Report report) {
      this.report = report;
      report.sent++;
      boolean genes = world.random().nextDouble() < IN_GENES;
      Step bins =
          repeat
              ? new Step(everyRange, genes ? REPEAT_IN_GENES : REPEAT_IN_PROMOTERS)
              : new Step(someRanges(world.random().nextInt(1, 4)), LIGHT_CALL);
      steps = genes ? List.of(new Step(someRanges(seekCalls), LIGHT_CALL), bins) : List.of(bins);
    }

    private List<Integer> someRanges(int count) {
      return world.random().ints(count, 0, cluster.ranges()).distinct().boxed().toList();
    }

    void send() {
      SimulatedNode node;
      do {
        node = cluster.serving().get(world.random().nextInt(cluster.serving().size()));
      } while (!node.machine().isServing());
      int thisTry = ++tries;
      node.serve(
          new Query(
              USER,
              steps,
              version -> end(thisTry, () -> answered(version)),
              code -> end(thisTry, () -> report.failures.add(code))));
      watch(node.machine(), thisTry);
    }

    private void watch(Machine machine, int thisTry) {
      world.after(
          PATIENCE,
          () -> {
            if (tries == thisTry && machine.isServing()) {
              watch(machine, thisTry);
            } else if (tries == thisTry) {
              send();
            }
          });
    }

    private void end(int thisTry, Runnable outcome) {
      if (tries == thisTry) {
        tries++;
        outcome.run();
      }
    }

    private void answered(long version) {
      assertTrue(version >= leastVersion, "a version went back");
      newestVersion = Math.max(newestVersion, version);
      report.waits.add(world.now() - began);
      if (repeat) {
        report.waitsOfRepeats.add(world.now() - began);
      }
    }
  }
}
