package org.seqshard.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.simulation.Traffic.Report;

/**
 * The product's scatter, health table, leases and admission on simulated machines. Its times are
 * simulated too, so the limits hold on any host. Another seed is given as -Dseed.
 */
class ClusterSimulationTest {
  private static final long SEED = Long.getLong("seed", 1);

  /** What the benchmark gives a census. */
  private static final long DEADLINE_MILLIS = 10_000;

  private Simulation world = new Simulation(SEED);

  private static void assertAllAnswered(Report report, long p99Millis) {
    String what = "seed " + SEED + ": " + report;
    assertTrue(report.failures.isEmpty() && report.unfinished() == 0, what);
    assertTrue(report.p99Millis() <= p99Millis, what);
  }

  @Test
  void noFaultOfOneNodeAndNoJoinFailsACensusOrLiftsTheTail() {
    var cluster = new SimulatedCluster(world, 200, 66);
    var traffic = new Traffic(world, cluster);
    List<Runnable> faults =
        List.of(
            () -> cluster.machine(0).pause(4 * SECOND),
            () -> cluster.machine(5).cutOff(4 * SECOND),
            () -> cluster.machine(100).kill(),
            () -> cluster.add(20));
    Report quiet = traffic.run(500, 10);
    List<Report> afterFaults = new ArrayList<>();
    for (Runnable fault : faults) {
      fault.run();
      afterFaults.add(traffic.run(500, 10));
    }
    world.runFor(SECOND);

    assertAllAnswered(quiet, 100);
    afterFaults.forEach(report -> assertAllAnswered(report, 150));
    assertTrue(traffic.newestVersion() > 0, "versions were committed meanwhile");
  }

  @Test
  void overloadIsRefusedAndWhatIsAdmittedEndsSoon() {
    int peak = 4_000;
    var traffic = new Traffic(world, new SimulatedCluster(world, 30, 15));
    Report atPeak = traffic.run(peak, 3);
    Report onset = traffic.run(5 * peak, 3);
    Report overloaded = traffic.run(5 * peak, 2);
    traffic.run(peak / 2, 3);
    Report afterwards = traffic.run(peak / 2, 3);
    world.runFor(SECOND);

    String what = "seed " + SEED + ": " + overloaded;
    assertAllAnswered(atPeak, 1_000);
    assertEquals(0, onset.unfinished() + overloaded.unfinished(), what);
    assertEquals(Set.of(ErrorCode.OVERLOADED), overloaded.failures.elementSet(), what);
    assertTrue(overloaded.answered() >= 2 * peak && overloaded.p99Millis() < 1_000, what);
    assertTrue(Math.max(onset.longestMillis(), overloaded.longestMillis()) < DEADLINE_MILLIS, what);
    assertAllAnswered(afterwards, 100);
  }

  @Test
  void rangeWithNoReplicaLeftFailsItsQueriesAndNoOthers() {
    var cluster = new SimulatedCluster(world, 30, 15);
    cluster.machine(10).pause(60 * SECOND);
    cluster.machine(25).kill();

    Report report = new Traffic(world, cluster).run(100, 10);
    world.runFor(7 * SECOND);

    assertEquals(Set.of(ErrorCode.RANGES_UNAVAILABLE), report.failures.elementSet());
    assertEquals(0, report.unfinished());
    assertTrue(report.answered() > 2 * report.failures.size(), report.toString());
  }

  @Test
  void seedReplaysARunExactly() {
    assertEquals(traceOfAStorm(SEED), traceOfAStorm(SEED));
    assertNotEquals(traceOfAStorm(SEED), traceOfAStorm(SEED + 1));
  }

  /** Every census ends, once and at a version that has not gone back, whatever fails. */
  private long traceOfAStorm(long seed) {
    world = new Simulation(seed);
    var cluster = new SimulatedCluster(world, 40, 10);
    long end = world.now() + 30 * SECOND;
    world.atRandom(
        SECOND,
        () -> {
          Machine victim =
              cluster.machine(world.random().nextInt(world.random().nextBoolean() ? 7 : 40));
          long nanos = world.random().nextLong(8 * SECOND);
          if (world.random().nextBoolean()) {
            victim.pause(nanos);
          } else {
            victim.cutOff(nanos);
          }
          return world.now() < end;
        });
    Report report = new Traffic(world, cluster).run(200, 30);
    world.runFor(30 * SECOND);

    assertEquals(0, report.unfinished(), "seed " + seed);
    return world.trace();
  }
}
