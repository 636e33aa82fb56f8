package org.seqshard.faults.nemesis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Recorder;
import org.seqshard.faults.workload.Inspector;
import org.seqshard.faults.workload.Workload;
import org.seqshard.server.routes.ClusterStatus;

/** What one fault has to work with. */
record Scene(
    Cluster cluster,
    List<Machine> victims,
    SplittableRandom random,
    Inspector inspector,
    Workload workload) {
  Machine victim() {
    return victims.getFirst();
  }

  List<Machine> others() {
    return cluster.without(victims);
  }

  List<Machine> otherVoters() {
    List<String> voters =
        inspector.status(victim().addresses().url()).nodes().stream()
            .filter(ClusterStatus.Node::voter)
            .map(ClusterStatus.Node::name)
            .toList();
    return others().stream().filter(other -> voters.contains(other.addresses().name())).toList();
  }

  /** Shorter than it takes to find a node down, longer than that, or enough to replace a voter. */
  void linger() {
    int dice = random.nextInt(10);
    lingerUpTo(dice < 3 ? 2 : dice < 9 ? 10 : 35);
  }

  void lingerUpTo(int seconds) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(random.nextInt(250 * seconds, 1000 * seconds)));
  }

  void killVictims() {
    victims.parallelStream().forEach(Machine::kill);
  }

  void pauseVictims() {
    victims.forEach(machine -> machine.signal("STOP"));
    linger();
    victims.forEach(machine -> machine.signal("CONT"));
  }

  void cutPower(List<Machine> machines) {
    Network.vanish(machines, () -> machines.parallelStream().forEach(Machine::kill));
    machines.parallelStream().forEach(machine -> machine.disk().loseUnsyncedWrites());
  }

  /** The copy of an earlier fault, or else a snapshot that a few more changes then make old. */
  void needOldCopy() {
    if (!victim().hasOldCopy()) {
      victim().signal("STOP");
      victim().keepOldCopy();
      victim().signal("CONT");
      lingerUpTo(8);
    }
  }

  /** Records something that must hold, with its problems if it does not. */
  void report(String what, List<String> problems) {
    Recorder recorder = inspector.recorder();
    recorder.add(new Event.Inspected(recorder.now(), what, problems));
  }

  /** Until the writers have had a few more changes acknowledged. */
  void awaitChanges(String occasion) {
    long wanted = workload.newestVersion() + 6;
    inspector.await(
        occasion,
        () -> workload.newestVersion() >= wanted ? List.of() : List.of("Changes are held up."));
  }

  void awaitRepairWithoutVictim() {
    inspector.await(
        "the loss of node " + victim().index(),
        () -> {
          ClusterStatus status = inspector.status(others().getFirst().addresses().url());
          return status.ranges().stream()
              .filter(range -> range.available() < status.copies())
              .map(range -> "Too few copies of " + range)
              .toList();
        });
  }
}
