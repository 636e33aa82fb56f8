package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.RelayReply;

class LinesTest {
  private static final long TIMEOUT = Duration.ofSeconds(8).toNanos();
  private static final String RELAY = "relay";

  private long listened;
  @AutoClose private final HeldCalls peers = new HeldCalls(() -> listened);
  private final VoterCalls lines = new VoterCalls(peers);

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
    peers.connected.add(RELAY);
    call();
    call();
    listened += Timing.SILENT / 2;
    call();
    assertEquals(List.of(), peers.reconnected);

    listened += Timing.SILENT;
    call();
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
