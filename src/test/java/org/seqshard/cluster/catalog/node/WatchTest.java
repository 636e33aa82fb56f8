package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Settings;

/** A node of a large cluster whose calls get no answer. */
class WatchTest {
  private static final List<String> NODES = IntStream.range(0, 400).mapToObj(i -> "n" + i).toList();
  private static final CatalogState STATE =
      new MemoryCatalog(Settings.getDefaultInstance(), NODES).state();
  private static final Pace PACE = Pace.of(STATE);

  @AutoClose private final HeldCalls peers = new HeldCalls();
  private final Watch watch;
  private long now;
  private long step;
  private long waited;
  private int readings;

  WatchTest() {
    var history = new History();
    history.learn(STATE);
    var stoppedTimer = new ScheduledThreadPoolExecutor(1, new DiscardPolicy());
    stoppedTimer.shutdown();
    var follower = new Follower("n40", history, peers, Runnable::run, this::listened);
    watch = new Watch(STATE.holder("n40"), history, follower, peers, stoppedTimer, this::listened);
  }

  /** A pin reads the clock before and after each of its waits. */
  private long listened() {
    waited += readings++ % 2 * step;
    return now + waited;
  }

  private void beatFor(int rounds) {
    for (int round = 0; round < rounds; round++) {
      watch.beat();
      now += PACE.renewalNanos();
    }
  }

  private long patiencesUntilRefusal() {
    readings = 0;
    step = PACE.patienceNanos() / 4;
    assertThrows(SeqshardException.class, () -> watch.pin(0));
    return waited / PACE.patienceNanos();
  }

  @Test
  void slowHandshakesDrawOneSpareAndMakeQueriesWait() {
    beatFor(8);
    assertEquals(3, peers.called.size());
    assertEquals(3, patiencesUntilRefusal());
  }

  @Test
  void silenceOnConnectionsThatAreMadeIsNotWaitedOut() {
    peers.connected.addAll(NODES);
    beatFor(8);
    assertEquals(1, patiencesUntilRefusal());
  }
}
