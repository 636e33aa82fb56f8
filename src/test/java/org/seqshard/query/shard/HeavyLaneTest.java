package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.seqshard.query.shard.HeavyLane.Rank;
import org.seqshard.query.shard.HeavyLane.Turn;

class HeavyLaneTest {
  private static final long MILLI = 1_000_000;

  private long now;
  private long arrivals;
  private final HeavyLane lane = new HeavyLane(1, () -> now);

  @Test
  void longCallGetsAThirdOfTheTimeWhileShortOnesKeepComing() {
    var old = new Rank(16, ++arrivals);
    Turn ofOld = lane.ask(old);
    Queue<Turn> shortOnes = new ArrayDeque<>();
    int millisOfOld = 0;
    for (int millis = 0; millis < 3_000; millis++) {
      while (shortOnes.size() < 3) {
        shortOnes.add(lane.ask(new Rank(1, ++arrivals)));
      }
      now += MILLI;
      if (!ofOld.isGiven()) {
        assertTrue(shortOnes.element().isGiven());
        shortOnes.remove().leave();
        continue;
      }
      millisOfOld++;
      if (ofOld.isOver(old)) {
        ofOld.leave();
        ofOld = lane.ask(old);
      }
    }
    assertEquals(1_000, millisOfOld, 20);
  }

  @Test
  void shortCallPassesLongOnesThatHaveOnlyWaitedForEachOther() {
    var first = new Rank(16, ++arrivals);
    Turn running = lane.ask(first);
    Turn second = lane.ask(new Rank(16, ++arrivals));
    now += 1_000 * MILLI;
    Turn brief = lane.ask(new Rank(1, ++arrivals));

    assertTrue(running.isOver(first));
    running.leave();
    assertTrue(brief.isGiven());
    assertFalse(second.isGiven());
  }

  @Test
  void slownessIsTheTimeInTurnsForEachOfCpu() {
    for (int stretch = 0; stretch < 100; stretch++) {
      lane.ran(stretch % 4 == 0 ? 21 * MILLI : MILLI, MILLI);
    }
    assertEquals(6, lane.slowness(), 0.2);
  }
}
