package org.seqshard.faults.nemesis;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.workload.Backup;
import org.seqshard.faults.workload.Inspector;
import org.seqshard.faults.workload.Target;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;

/** Faults of several steps. */
final class Plots {
  private static final int BLOWS_IN_TURN = 6;
  private static final int BLOWS_IN_A_STORM = 20;
  private static final Duration STALL = Duration.ofSeconds(22);
  private static final int HUNG_DISK_EXIT_CODE = 1;

  /** Until leases have run out and what was under way has ended. */
  private static final Duration OUTAGE_SETTLES = Duration.ofSeconds(10);

  private Plots() {}

  static void drainAndWipe(Scene scene) {
    whileDrained(
        scene,
        () -> {
          scene.victim().kill();
          scene.victim().wipe();
          scene.cluster().startAll();
        });
  }

  /** The cluster removes the node meanwhile, which then wakes as a stranger. */
  static void drainAndPause(Scene scene) {
    Machine victim = scene.victim();
    Inspector inspector = scene.inspector();
    whileDrained(
        scene,
        () -> {
          victim.signal("STOP");
          inspector.await(
              "the removal of a drained node",
              () ->
                  inspector.status(scene.others().getFirst().addresses().url()).nodes().stream()
                      .filter(node -> node.name().equals(victim.addresses().name()))
                      .map(node -> "Still listed: " + node)
                      .toList());
          victim.signal("CONT");
        });
  }

  private static void whileDrained(Scene scene, Runnable leaveAndReturn) {
    Machine victim = scene.victim();
    String name = victim.addresses().name();
    Inspector inspector = scene.inspector();
    inspector.await(
        "a drain",
        () -> {
          inspector.client().send(Call.post("/v1/drain").with("node", name)).close();
          return inspector.status(victim.addresses().url()).nodes().stream()
              .filter(node -> node.name().equals(name) && (node.voter() || node.ranges() > 0))
              .map(node -> "Not empty: " + node)
              .toList();
        });
    leaveAndReturn.run();
    inspector.awaitWhole("a drained node's return");
    inspector.await(
        "the end of a drain",
        () -> {
          inspector.client().send(Call.delete("/v1/drain").with("node", name)).close();
          return List.of();
        });
  }

  /** What was acknowledged while one node was down must be on two of the rest. */
  static void killThenWipeAnother(Scene scene) {
    scene.victim().kill();
    scene.lingerUpTo(16);
    Machine second = scene.victims().get(1);
    second.kill();
    second.wipe();
  }

  /**
   * Leaves a majority that has missed the last versions: some nodes slept through them, and one has
   * forgotten them. It must wait for the rest.
   */
  static void rollBackBesideStale(Scene scene) {
    List<Machine> all = scene.victims();
    int firstSleeper = all.size() - (all.size() - 1) / 2;
    List<Machine> informed = all.subList(1, firstSleeper);
    List<Machine> sleepers = all.subList(firstSleeper, all.size());
    scene.needOldCopy();
    sleepers.forEach(machine -> machine.signal("STOP"));
    scene.lingerUpTo(16);
    informed.forEach(machine -> machine.signal("STOP"));
    scene.victim().kill();
    scene.victim().rollBack();
    sleepers.forEach(machine -> machine.signal("CONT"));
    scene.cluster().startAll();
    scene.lingerUpTo(30);
    informed.forEach(machine -> machine.signal("CONT"));
  }

  /**
   * Every step of a load, merge, split, move or clean-up begins, names or deletes a file. A kill at
   * a random time mostly falls between such steps, and this one falls within them.
   */
  static void killAtAFile(Scene scene) {
    Path files = scene.victim().folder().resolve("files");
    try (WatchService watch = files.getFileSystem().newWatchService()) {
      files.register(watch, scene.random().nextBoolean() ? ENTRY_CREATE : ENTRY_DELETE);
      String last = "no file";
      for (int left = 1 + scene.random().nextInt(40); left > 0; ) {
        WatchKey key = watch.poll(20, SECONDS);
        if (key == null) {
          break;
        }
        for (WatchEvent<?> event : key.pollEvents()) {
          last = event.kind() + " " + event.context();
          left--;
        }
        key.reset();
      }
      scene.victim().killAtOnce();
      scene.victim().note("killed at " + last);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A range with no replica alive cannot change, so there is one right error on each other node.
   */
  static void killEveryReplica(Scene scene) {
    List<ClusterStatus.Range> bins =
        scene.inspector().status(scene.victim().addresses().url()).ranges().stream()
            .filter(range -> range.kind().equals("bin"))
            .toList();
    Set<String> dead = Set.copyOf(bins.get(scene.random().nextInt(bins.size())).replicas());
    List<Machine> replicas =
        scene.victims().stream().filter(m -> dead.contains(m.addresses().name())).toList();
    replicas.parallelStream().forEach(Machine::kill);
    Uninterruptibles.sleepUninterruptibly(OUTAGE_SETTLES);
    scene.cluster().without(replicas).forEach(m -> scene.inspector().askInOutage(m.index(), dead));
  }

  static void flood(Scene scene) {
    int refused = scene.workload().flood(scene.victim().index(), scene.random());
    scene.victim().note(refused + " queries of the flood were refused");
  }

  /** The backup loses a source, and changes and merges go on while it lies unread. */
  static void killDuringBackup(Scene scene) {
    try (Cluster spare = scene.cluster().spare()) {
      var backup = new Backup(scene.cluster().newFolder("backup"));
      backup.take(
          scene.inspector().client(),
          scene.others().getFirst().index(),
          () -> {
            scene.victim().kill();
            scene.lingerUpTo(16);
          });
      try (Target restored = spare.found()) {
        long version = backup.restoreTo(restored.admin());
        scene.workload().readRestored(restored.admin(), version, scene.random());
      }
    } catch (IOException | UncheckedIOException | SeqshardException e) {
      scene.report("a backup and its restore", List.of(e.toString()));
    }
  }

  /** All restart but one, which is gone for good and later replaced by an empty machine. */
  static void recoverWithoutOne(Scene scene) {
    Cluster cluster = scene.cluster();
    List<Machine> rest = cluster.without(List.of(scene.victim()));
    scene.killVictims();
    scene.victim().wipe();
    cluster.start(rest.getFirst(), "--recover");
    rest.forEach(cluster::start);
    scene.awaitChanges("a start with --recover");
    cluster.startAll();
    scene.inspector().awaitWhole("the return of a voter that was given up");
    // The flag must not outlast its use.
    rest.getFirst().kill();
  }

  static void hangDisk(Scene scene) {
    Machine victim = scene.victim();
    victim.disk().freeze();
    try {
      scene.lingerUpTo(8);
      scene.awaitChanges("a hung disk");
    } finally {
      victim.disk().thaw();
    }
    if (victim.death().filter(code -> code != HUNG_DISK_EXIT_CODE).isEmpty()) {
      victim.killUnlessEnded();
    }
  }

  /** Longer in all than a disk may hang, but it answers in between, so the node must not end. */
  static void stallDisk(Scene scene) {
    for (int stall = 0; stall < 2; stall++) {
      scene.victim().disk().freeze();
      Uninterruptibles.sleepUninterruptibly(STALL);
      scene.victim().disk().thaw();
      scene.lingerUpTo(2);
    }
  }

  /** Faults that overlap, with no time to recover. None destroys anything that was synced. */
  static void storm(Scene scene) {
    Cluster cluster = scene.cluster();
    List<Machine> all = scene.victims();
    for (int blow = 0; blow < BLOWS_IN_A_STORM; blow++) {
      Machine one = all.get(scene.random().nextInt(all.size()));
      switch (scene.random().nextInt(cluster.isolated() ? 12 : 7)) {
        case 0 -> one.kill();
        case 1, 2 -> one.signal("STOP");
        case 3, 4 -> all.forEach(machine -> machine.signal("CONT"));
        case 5, 6 -> cluster.startAll();
        case 7 -> scene.cutPower(List.of(one));
        case 8 -> Network.separate(List.of(one), cluster.without(List.of(one)));
        case 9 -> Network.dropCalls(cluster.without(List.of(one)), List.of(one));
        default -> Network.heal();
      }
      scene.lingerUpTo(2);
    }
    all.forEach(machine -> machine.signal("CONT"));
    if (cluster.isolated()) {
      Network.heal();
    }
  }

  /** Some node is paused or cut off two thirds of the time, and none is given time to catch up. */
  static void oneAfterAnother(Scene scene) {
    Cluster cluster = scene.cluster();
    for (int blow = 0; blow < BLOWS_IN_TURN; blow++) {
      Machine one = scene.victims().get(blow % scene.victims().size());
      boolean cut = cluster.isolated() && scene.random().nextBoolean();
      if (cut) {
        Network.separate(List.of(one), cluster.without(List.of(one)));
      } else {
        one.signal("STOP");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
      if (cut) {
        Network.heal();
      } else {
        one.signal("CONT");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
    }
  }
}
