package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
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
  private static final Intervals INTERVALS = Intervals.of(STATE);

  private long now;
  @AutoClose private final HeldCalls peers = new HeldCalls(() -> now);
  private final Watch watch;

  WatchTest() {
    var history = new History();
    history.learn(STATE);
    var follower = new Follower("n40", history, peers, Runnable::run);
    watch = new Watch(STATE.holder("n40"), history, follower, peers);
  }

  private void beatFor(int rounds) {
    for (int round = 0; round < rounds; round++) {
      watch.beat();
      now += INTERVALS.renewalNanos();
    }
  }

  private long patiencesUntilRefusal() {
    long began = now;
    var wait = watch.holds().new Wait(0, INTERVALS.patienceNanos());
    assertThrows(
        SeqshardException.class,
        () -> {
          while (wait.poll() == null) {
            now += INTERVALS.patienceNanos() / 4;
          }
        });
    return (now - began) / INTERVALS.patienceNanos();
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
