package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.Command;
import org.seqshard.wire.Settings;

class FollowerTest {
  private static final List<String> NODES = IntStream.range(0, 14).mapToObj(i -> "n" + i).toList();
  private static final CatalogState STATE =
      new MemoryCatalog(Settings.getDefaultInstance(), NODES).state();
  private static final long HEDGE = Intervals.of(STATE).hedgeNanos();
  private static final long NEXT = STATE.index() + 1;
  private static final ChangesReply CHANGE =
      ChangesReply.newBuilder().addCommands(Command.newBuilder().setRaiseFence(1)).build();

  @AutoClose private final HeldCalls peers = new HeldCalls(() -> this.now);
  private final History history = new History();
  private long now;
  private final Follower follower = new Follower("n9", history, peers, Runnable::run);

  FollowerTest() {
    history.learn(STATE);
  }

  @Test
  void deadNodeThatIsAskedAgainAndAgainHoldsUpNoOther() {
    for (int prompt = 0; prompt < 100; prompt++) {
      now += HEDGE / 10;
      follower.heard("dead", NEXT);
      peers.fail("dead");
    }
    assertEquals(10, peers.called.size());

    follower.heard("sound", NEXT);
    peers.answer("sound", CHANGE);
    assertEquals(NEXT, history.index());
  }

  @Test
  void nodeWithoutTheChangeHoldsUpOthersOnlyOnce() {
    for (int wait = 0; wait < 5; wait++) {
      follower.heard("behind", NEXT);
      now += 2 * HEDGE;
      peers.answer("behind", ChangesReply.getDefaultInstance());
    }
    follower.heard("behind", NEXT);

    follower.heard("sound", NEXT);
    peers.answer("sound", CHANGE);
    assertEquals(NEXT, history.index());
  }

  @Test
  void slowFetchesDrawEverFewerOthers() {
    for (; now < 15 * HEDGE; now += HEDGE / 10) {
      NODES.forEach(node -> follower.heard(node, NEXT));
    }
    assertEquals(NODES.subList(0, 4), peers.called);
  }

  @Test
  void fetchThatWasSentElsewhereStillCountsAsUnderWay() {
    follower.heard("busy", NEXT);
    peers.answer("busy", ChangesReply.newBuilder().setElsewhere("other").build());
    follower.heard("third", NEXT);
    assertEquals(List.of("busy", "other"), peers.called);
  }

  @Test
  void hungFetchIsOvertakenAndDoesNotDelayTheNextChange() {
    follower.heard("hung", NEXT);
    now += HEDGE;
    assertFalse(follower.isStuckBelow(NEXT));
    follower.heard("sound", NEXT);
    now += 2 * HEDGE;
    assertTrue(follower.isStuckBelow(NEXT));
    peers.answer("sound", CHANGE);
    assertFalse(follower.isStuckBelow(NEXT + 1) || follower.isFetching());

    follower.heard("hung", NEXT + 1);
    follower.heard("sound", NEXT + 1);
    assertEquals(List.of("hung", "sound", "sound"), peers.called);
  }
}
