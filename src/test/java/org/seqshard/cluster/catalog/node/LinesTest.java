package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.RelayReply;

class LinesTest {
  private static final long TIMEOUT = Duration.ofSeconds(8).toNanos();
  private static final String RELAY = "relay";

  @AutoClose private final HeldCalls peers = new HeldCalls();
  private long listened;
  private final VoterCalls lines = new VoterCalls(peers, () -> listened);

  private void call() {
    lines.<RelayReply>call(
        RELAY,
        TIMEOUT,
        (stub, reply) -> stub.relay(GlanceRequest.getDefaultInstance(), reply),
        (_, _) -> {});
  }

  private void failAfter(long listenedNanos) {
    listened += listenedNanos;
    peers.fail(RELAY);
  }

  @Test
  void connectionIsGivenUpOnlyForSilenceThatThisNodeHasListenedTo() {
    call();
    peers.connected.add(RELAY);
    failAfter(TIMEOUT);
    assertEquals(List.of(), peers.reconnected, "the handshake took the time");

    call();
    failAfter(TIMEOUT / 4);
    assertEquals(List.of(), peers.reconnected, "this node did not run");

    call();
    failAfter(TIMEOUT);
    assertEquals(List.of(RELAY), peers.reconnected);
  }

  @Test
  void lineIsOpeningUntilACallHasHadTheConnectionFromItsStart() {
    call();
    peers.connected.add(RELAY);
    peers.answer(RELAY, RelayReply.getDefaultInstance());
    call();
    assertTrue(lines.isOpening(RELAY));
    peers.answer(RELAY, RelayReply.getDefaultInstance());
    assertFalse(lines.isAnyOpening());
  }

  @Test
  void nodeThatHasFailedGivesNoHopeByBeingTriedAgain() {
    call();
    failAfter(0);
    call();
    assertFalse(lines.isAnyOpening());
  }
}
