package org.seqshard.simulation;

import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Prints what the simulation gives for copies of 133 shared cores. The arguments are a seed, the
 * nodes, and "tail" or rates.
 */
public final class FullSize {
  private FullSize() {}

  public static void main(String[] args) {
    var world = new Simulation(Long.parseLong(args[0]));
    var cluster = new SimulatedCluster(world, Integer.parseInt(args[1]), 133);
    cluster.shareCores();
    var traffic = new Traffic(world, cluster, 28);
    Map<String, Traffic.Report> reports = new LinkedHashMap<>();
    traffic.run(1_000, 20);
    if (args[2].equals("tail")) {
      reports.put("no fault", traffic.run(1_000, 20));
      Map<String, Runnable> faults = new LinkedHashMap<>();
      faults.put("pause", () -> cluster.machine(150).pause(10 * SECOND));
      faults.put("cut off", () -> cluster.machine(260).cutOff(10 * SECOND));
      faults.put("kill", () -> cluster.machine(370).kill());
      faults.put("pause the leader", () -> cluster.machine(0).pause(10 * SECOND));
      faults.put("cut off a relay", () -> cluster.machine(5).cutOff(10 * SECOND));
      faults.put("kill the leader", () -> cluster.machine(0).kill());
      faults.put("add 100 nodes", () -> cluster.add(100));
      faults.forEach(
          (name, fault) -> {
            fault.run();
            reports.put(name, traffic.run(1_000, 10));
            reports.put(name + ", the next 10 s", traffic.run(1_000, 10));
          });
    } else {
      for (int at = 2; at < args.length; at++) {
        reports.put(
            args[at] + " a second, the first 4 s", traffic.run(Integer.parseInt(args[at]), 4));
        reports.put(
            args[at] + " a second, the next 4 s", traffic.run(Integer.parseInt(args[at]), 4));
      }
    }
    world.runFor(20 * SECOND);
    reports.forEach((name, report) -> System.out.printf("%-34s %s%n", name, report));
  }
}
