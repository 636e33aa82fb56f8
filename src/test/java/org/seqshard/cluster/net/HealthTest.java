package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.simulation.Machine;
import org.seqshard.simulation.Simulation;

class HealthTest {
  private final Simulation world = new Simulation(1);
  private final Machine asker = world.start("a");
  private final Machine other = world.start("b");
  private final Peer peer = asker.health().of("b");
  private boolean silent;

  private void keepAsking() {
    silent = peer.isSilent(asker.nanos());
    asker.after(100 * MILLI, this::keepAsking);
  }

  private boolean turnsSilentWithin(long nanos) {
    return world.runUntil(() -> silent, nanos);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "cut"})
  void nodeThatIsGoneIsSilentAfterTwoSecondsAndUntilItReturns(String fault) {
    keepAsking();
    assertFalse(turnsSilentWithin(30 * SECOND));

    switch (fault) {
      case "kill" -> {
        other.kill();
        world.after(5 * SECOND, () -> world.start("b"));
      }
      case "pause" -> other.pause(5 * SECOND);
      default -> other.cutOff(5 * SECOND);
    }

    assertFalse(turnsSilentWithin(1_900 * MILLI));
    assertTrue(turnsSilentWithin(SECOND));
    assertTrue(world.runUntil(() -> !silent, 12 * SECOND));
  }

  @Test
  void ownPauseIsNoEvidenceAgainstAnotherNode() {
    keepAsking();
    world.runFor(SECOND);
    peer.ping(asker.nanos());
    asker.pause(60 * SECOND);

    assertFalse(turnsSilentWithin(70 * SECOND));
  }

  @Test
  void slowHandshakeIsNotSilence() {
    other.slowDown(1_000);
    keepAsking();

    assertFalse(turnsSilentWithin(9 * SECOND));
    assertTrue(asker.isConnected("b"));
  }

  /** Counts its pings, and answers none by itself. */
  private static final class CountingLine implements Peer.Line {
    int pings;
    boolean abandoned;

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void ping() {
      pings++;
    }

    @Override
    public void abandon() {
      abandoned = true;
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 3", "400, 16, 33"})
  void connectionIsGivenUpLaterTheMoreNodesWouldDoSo(int nodes, int keptFor, int goneAfter) {
    IntStream.range(1, nodes).forEach(node -> asker.health().of("n" + node));
    var line = new CountingLine();
    peer.use(line);
    keepAsking();

    assertFalse(world.runUntil(() -> line.abandoned, keptFor * SECOND));
    assertTrue(world.runUntil(() -> line.abandoned, (goneAfter - keptFor) * SECOND));
  }

  @Test
  void rumoursOfOneNodeAreCheckedOnceInTwoSeconds() {
    var line = new CountingLine();
    peer.use(line);

    for (int rumour = 0; rumour < 50; rumour++) {
      asker.health().hear(List.of("b"));
      peer.heard();
      world.runFor(200 * MILLI);
    }

    assertEquals(5, line.pings);
  }

  @Test
  void patienceFollowsTheLoadAndNotOneSilentNode() {
    assertEquals(Timing.MOST_PATIENCE, patienceAfter(500, 500));
    assertEquals(Timing.LEAST_PATIENCE, patienceAfter(1, 1));
    assertEquals(Timing.LEAST_PATIENCE, patienceAfter(1, 5_000));
  }

  private long patienceAfter(long mostMillis, long eachTenthMillis) {
    UsualDelay usual = asker.health().usual();
    for (int call = 0; call < 1_000; call++) {
      usual.add(MILLI * (call % 10 == 0 ? eachTenthMillis : mostMillis));
    }
    return usual.patienceNanos();
  }
}
