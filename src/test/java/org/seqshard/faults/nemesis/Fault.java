package org.seqshard.faults.nemesis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;

/** The kinds of fault. After each, the nodes that it stopped are started again. */
public enum Fault {
  KILL(Reach.ONE),
  TERMINATE(Reach.ONE),
  KILL_WHILE_STARTING(Reach.ONE),
  KILL_AT_A_FILE(Reach.ONE),
  PAUSE(Reach.ONE),
  PAUSE_PAST_PATIENCE(Reach.ONE),
  WIPE(Reach.ONE),
  LOSE_UNTIL_REPAIRED(Reach.ONE),
  ROLL_BACK(Reach.ONE),
  DAMAGE_FILES(Reach.ONE),
  FLIP_BITS(Reach.ONE),
  DAMAGE_CATALOG(Reach.ONE),
  DRAIN_AND_WIPE(Reach.ONE),
  DRAIN_AND_PAUSE(Reach.ONE),
  FLOOD(Reach.ONE),
  KILL_DURING_BACKUP(Reach.ONE),
  KILL_TWO(Reach.TWO),
  PAUSE_TWO(Reach.TWO),
  KILL_TWO_WIPE_ONE(Reach.TWO),
  KILL_THEN_WIPE_ANOTHER(Reach.TWO),
  KILL_EVERY_REPLICA(Reach.ALL),
  KILL_ALL(Reach.ALL),
  KILL_ALL_WIPE_ONE(Reach.ALL),
  KILL_ALL_ROLL_ONE_BACK(Reach.ALL),
  KILL_ALL_RECOVER_WITHOUT_ONE(Reach.ALL),
  ROLL_BACK_BESIDE_STALE(Reach.ALL),
  STORM(Reach.ALL),
  ONE_AFTER_ANOTHER(Reach.ALL),
  // The rest need isolated nodes.
  CUT_OFF(Reach.ONE),
  ONE_WAY_PACKETS(Reach.ONE),
  ONE_WAY_CALLS(Reach.ONE),
  FULL_DISK(Reach.ONE),
  HUNG_DISK(Reach.ONE),
  STALLING_DISK(Reach.ONE),
  POWER_LOSS(Reach.ONE),
  CUT_ONE_LINK(Reach.TWO),
  LASTING_CUT_LINK(Reach.TWO),
  CUT_OFF_TWO(Reach.TWO),
  CUT_TWO_FROM_VOTERS(Reach.TWO),
  CUT_IN_TWO(Reach.ALL),
  POWER_LOSS_ALL(Reach.ALL);

  private enum Reach {
    ONE,
    TWO,
    ALL
  }

  private final Reach reach;

  Fault(Reach reach) {
    this.reach = reach;
  }

  int victims(int nodes) {
    return switch (reach) {
      case ONE -> 1;
      case TWO -> 2;
      case ALL -> nodes;
    };
  }

  boolean needsIsolation() {
    return compareTo(CUT_OFF) >= 0;
  }

  void inflict(Scene scene) {
    Machine victim = scene.victim();
    switch (this) {
      case KILL, KILL_TWO, KILL_ALL -> {
        scene.killVictims();
        victim.keepOldCopy();
        scene.linger();
      }
      case TERMINATE -> victim.stop("TERM");
      case KILL_WHILE_STARTING -> {
        victim.kill();
        scene.cluster().startAll();
        scene.lingerUpTo(6);
        victim.kill();
      }
      case KILL_AT_A_FILE -> Plots.killAtAFile(scene);
      case PAUSE, PAUSE_TWO -> scene.pauseVictims();
      case PAUSE_PAST_PATIENCE -> {
        victim.signal("STOP");
        scene.lingerUpTo(60);
        victim.signal("CONT");
      }
      case WIPE, KILL_TWO_WIPE_ONE, KILL_ALL_WIPE_ONE -> {
        scene.killVictims();
        victim.wipe();
      }
      case LOSE_UNTIL_REPAIRED -> {
        victim.kill();
        victim.wipe();
        scene.awaitRepairWithoutVictim();
      }
      case ROLL_BACK, KILL_ALL_ROLL_ONE_BACK -> {
        scene.needOldCopy();
        scene.killVictims();
        victim.rollBack();
      }
      case DAMAGE_FILES -> {
        Damage.inflict(victim, "files", 12, scene.random());
        Damage.inflict(victim, "templates", 2, scene.random());
        scene.lingerUpTo(4);
      }
      case FLIP_BITS -> {
        // Most of a busy node's files are merged away already, and await clean-up.
        Damage.flipSilently(victim, 300, scene.random());
        scene.lingerUpTo(10);
      }
      case KILL_EVERY_REPLICA -> Plots.killEveryReplica(scene);
      case FLOOD -> Plots.flood(scene);
      case KILL_DURING_BACKUP -> Plots.killDuringBackup(scene);
      case KILL_ALL_RECOVER_WITHOUT_ONE -> Plots.recoverWithoutOne(scene);
      case HUNG_DISK -> Plots.hangDisk(scene);
      case STALLING_DISK -> Plots.stallDisk(scene);
      case DAMAGE_CATALOG -> {
        victim.kill();
        Damage.inflict(victim, "catalog", 2, scene.random());
      }
      case DRAIN_AND_WIPE -> Plots.drainAndWipe(scene);
      case DRAIN_AND_PAUSE -> Plots.drainAndPause(scene);
      case KILL_THEN_WIPE_ANOTHER -> Plots.killThenWipeAnother(scene);
      case ROLL_BACK_BESIDE_STALE -> Plots.rollBackBesideStale(scene);
      case STORM -> Plots.storm(scene);
      case ONE_AFTER_ANOTHER -> Plots.oneAfterAnother(scene);
      case LASTING_CUT_LINK -> {
        Network.separate(List.of(victim), scene.victims().subList(1, 2));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMinutes(1));
        Network.heal();
      }
      case FULL_DISK -> {
        for (int round = 0; round < 8; round++) {
          victim.disk().fill();
          scene.lingerUpTo(3);
        }
        victim.disk().free();
      }
      case POWER_LOSS, POWER_LOSS_ALL -> {
        scene.cutPower(scene.victims());
        scene.lingerUpTo(3);
      }
      case CUT_OFF,
          CUT_OFF_TWO,
          CUT_TWO_FROM_VOTERS,
          CUT_IN_TWO,
          CUT_ONE_LINK,
          ONE_WAY_PACKETS,
          ONE_WAY_CALLS -> {
        partition(scene);
        scene.linger();
        Network.heal();
      }
    }
  }

  private void partition(Scene scene) {
    boolean outward = scene.random().nextBoolean();
    List<Machine> from = outward ? scene.victims() : scene.others();
    List<Machine> to = outward ? scene.others() : scene.victims();
    switch (this) {
      case ONE_WAY_PACKETS -> Network.dropPackets(from, to);
      case ONE_WAY_CALLS -> Network.dropCalls(from, to);
      case CUT_ONE_LINK -> Network.separate(List.of(scene.victim()), scene.victims().subList(1, 2));
      case CUT_TWO_FROM_VOTERS -> Network.separate(scene.victims(), scene.otherVoters());
      case CUT_IN_TWO -> {
        List<Machine> half = scene.victims().subList(0, scene.victims().size() / 2);
        Network.separate(half, scene.cluster().without(half));
      }
      default -> Network.separate(from, to);
    }
  }
}
