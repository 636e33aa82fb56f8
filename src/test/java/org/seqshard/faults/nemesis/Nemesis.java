package org.seqshard.faults.nemesis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Recorder;
import org.seqshard.faults.workload.Inspector;
import org.seqshard.faults.workload.Workload;
import org.seqshard.tools.client.Call;

/** Deals faults from a shuffled deck, each once the cluster has recovered from the last. */
public record Nemesis(
    Cluster cluster, Workload workload, Inspector inspector, SplittableRandom random) {
  /** Stops early if the cluster does not recover, since one more fault might rightly lose data. */
  public void rage(List<Fault> kinds, Duration duration, Duration calm) {
    long deadline = System.nanoTime() + duration.toNanos();
    List<Fault> deck = new ArrayList<>();
    boolean whole = inspector.awaitWhole("the start");
    while (whole && System.nanoTime() < deadline) {
      if (deck.isEmpty()) {
        kinds.stream().filter(k -> cluster.isolated() || !k.needsIsolation()).forEach(deck::add);
        Collections.shuffle(deck, random);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(3000)));
      whole = inflict(deck.removeLast());
      Uninterruptibles.sleepUninterruptibly(calm);
    }
  }

  private boolean inflict(Fault fault) {
    List<Machine> machines = new ArrayList<>(cluster.machines());
    Collections.shuffle(machines, random);
    List<Machine> relays = withRole(machines, "relay");
    List<Machine> leaders = withRole(machines, "leader");
    if (random.nextBoolean()) {
      putFirst(machines, leaders);
    }
    if (!relays.isEmpty() && random.nextBoolean()) {
      putFirst(machines, relays);
    }
    List<Machine> victims = machines.subList(0, fault.victims(machines.size()));
    List<Integer> nodes = victims.stream().map(Machine::index).toList();
    Machine first = victims.getFirst();
    String detail =
        leaders.contains(first) ? "leader first" : relays.contains(first) ? "relays first" : "";
    Recorder recorder = inspector.recorder();
    long start = recorder.now();
    System.err.printf("%4d s  %s %s %s%n", start / 1_000_000, fault, nodes, detail);
    cluster.machines().forEach(machine -> machine.note(fault + " " + nodes));
    fault.inflict(new Scene(cluster, victims, random.split(), inspector, workload));
    for (Machine machine : machines) {
      machine
          .death()
          .map(code -> List.of("Node " + machine.index() + " died with exit code " + code + "."))
          .ifPresent(
              death -> recorder.add(new Event.Inspected(recorder.now(), fault.name(), death)));
    }
    cluster.startAll();
    boolean whole = inspector.awaitWhole(fault.name());
    List<String> names = victims.stream().map(victim -> victim.addresses().name()).toList();
    recorder.add(new Event.Fault(start, recorder.now(), fault.name(), nodes, names, detail));
    return whole;
  }

  private static void putFirst(List<Machine> machines, List<Machine> some) {
    machines.removeAll(some);
    machines.addAll(0, some);
  }

  private List<Machine> withRole(List<Machine> machines, String role) {
    return machines.stream().filter(machine -> hasRole(machine, role)).toList();
  }

  private boolean hasRole(Machine machine, String role) {
    try {
      String metrics =
          inspector.client().send(machine.addresses().url(), Call.get("/metrics")).text();
      return metrics.contains("\nseqshard_" + role + " 1");
    } catch (SeqshardException _) {
      return false;
    }
  }
}
