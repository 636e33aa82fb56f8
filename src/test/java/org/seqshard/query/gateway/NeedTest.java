package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Range;

class NeedTest {
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(10);

  private final Security security = new Security("s".repeat(32));
  private final Peers peers = new Peers(security);
  private final FakeShard shard = new FakeShard(FakeShard.Manner.PAUSED, security);
  private final NodeLink replica =
      new NodeLink(shard.name(), new NodeLink.Shared(peers), () -> false, null);
  private final NeededRange need =
      NeededRange.whole(new Route(Range.getDefaultInstance(), 0, List.of(replica)));
  private long now = System.nanoTime();

  @AfterEach
  void stop() {
    peers.close();
    shard.close();
  }

  @Test
  void silentReplicaIsWaitedForFiveSeconds() {
    replica.failed();

    assertEquals(5, secondsUntilLost());
  }

  @Test
  void replicaYetToBeTriedIsWaitedForLonger() {
    assertEquals(20, secondsUntilLost());
  }

  @Test
  void silenceThatEndsInAFailedCallIsNotCountedAsRefusal() {
    replica.failed();
    for (int look = 0; look < 200; look++) {
      now += LOOK_NANOS;
      assertFalse(need.lost(now, false));
    }
    failCall();

    assertEquals(1, secondsUntilLost());
  }

  @Test
  void timeInWhichTheQueryDidNotRunIsNotCounted() {
    failCall();

    assertFalse(need.lost(now, false));
    assertFalse(need.lost(now + SECONDS.toNanos(30), false));
  }

  @Test
  void failureOfLongAgoDoesNotShortenTheWait() {
    failCall();
    now += SECONDS.toNanos(60);
    replica.failed();
    assertEquals(5, secondsUntilLost());
  }

  private void failCall() {
    var call =
        new Call(replica, List.of(need), false, new Inbox(new NodeLink.Shared(peers).lease()), now);
    need.sentIn(call);
    need.ended(call, new SeqshardException(ErrorCode.UNAVAILABLE, "broken"), now);
  }

  private long secondsUntilLost() {
    long start = now;
    while (!need.lost(now, false)) {
      now += LOOK_NANOS;
    }
    return (now - start) / SECONDS.toNanos(1);
  }
}
