package org.seqshard.server.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

class LaneTest {
  private long now;
  private boolean crowded;

  private Lane lane(int places, int perUser, int queue) {
    return lane(places, perUser, queue, Lane.Control.NONE);
  }

  private Lane lane(int places, int perUser, int queue, Lane.Control control) {
    var size =
        new Lane.Size("test", places, perUser, queue, Duration.ofHours(1), Duration.ofDays(1));
    return new Lane(size, control, () -> now);
  }

  private Lane controlled() {
    return lane(
        32,
        32,
        1_000,
        new Lane.Control(
            2, Duration.ofMillis(40), () -> crowded, Duration.ofMillis(30), () -> 4, () -> true));
  }

  private static List<Lane.Place> ask(Lane lane, String user, int times) {
    return Stream.generate(() -> lane.ask(user)).limit(times).toList();
  }

  private static boolean isRefused(Lane.Place place) {
    return !place.given.getNow(true);
  }

  @Test
  void oneUserCannotTakeEveryPlace() {
    var lane = lane(3, 2, 10);
    ask(lane, "greedy", 8);

    assertTrue(lane.ask("modest").given.getNow(false));
    assertEquals(6, lane.waiting());
  }

  @Test
  void freePlaceGoesToTheUserWhoHoldsFewest() {
    var lane = lane(2, 2, 10);
    var greedy = ask(lane, "greedy", 5);
    var modest = lane.ask("modest");

    greedy.getFirst().leave(0);

    assertTrue(modest.given.getNow(false));
    assertFalse(greedy.get(2).given.isDone());
  }

  @Test
  void backlogRefusesItsUserAtOnceUntilItHasCleared() {
    var lane = lane(1, 1, 10);
    var greedy = ask(lane, "greedy", 2);
    now = Duration.ofHours(2).toNanos();

    assertTrue(isRefused(lane.ask("greedy")));
    var modest = lane.ask("modest");
    assertFalse(modest.given.isDone());
    greedy.getFirst().leave(0);
    modest.leave(0);
    assertFalse(lane.ask("greedy").given.isDone());
  }

  @Test
  void anotherUsersFloodIsNoBacklog() {
    var lane = lane(1, 8, 100);
    ask(lane, "greedy", 20);
    ask(lane, "modest", 2);
    now = Duration.ofHours(2).toNanos();

    assertFalse(lane.ask("modest").given.isDone());
    assertTrue(isRefused(lane.ask("greedy")));
  }

  @Test
  void fullQueueShedsTheUserWhoFillsIt() {
    var lane = lane(1, 1, 3);
    var greedy = ask(lane, "greedy", 4);

    var modest = lane.ask("modest");

    assertFalse(modest.given.isDone());
    assertTrue(isRefused(greedy.getLast()));
    assertTrue(isRefused(lane.ask("greedy")));
    assertEquals(3, lane.waiting());
  }

  @Test
  void queueingAtTheShardsNarrowsTheLaneUntilItHasPassed() {
    var lane = controlled();
    var running = ask(lane, "ann", 20);
    now += 200 * MILLI;
    running.forEach(place -> place.leave(190 * MILLI));
    assertEquals(10, lane.places(), "one cut for all that began before it");

    now += 5 * SECOND;
    assertEquals(32, lane.places());
  }

  @Test
  void crowdedNodeNarrowsTheLaneThoughNoShardHasAQueue() {
    var lane = controlled();
    var running = ask(lane, "ann", 10);
    now += 200 * MILLI;
    crowded = true;
    running.getFirst().leave(0);

    assertEquals(7, lane.places());
  }

  @Test
  void burstWaitsButAQueueThatStandsRefusesTheUserWhoFillsIt() {
    var lane = controlled();
    var greedy = ask(lane, "greedy", 200);
    now += SECOND;
    greedy.subList(0, 32).forEach(place -> place.leave(0));
    assertFalse(isRefused(lane.ask("greedy")));

    now += 2 * SECOND;
    assertTrue(isRefused(lane.ask("greedy")));
    assertTrue(ask(lane, "modest", 20).stream().noneMatch(LaneTest::isRefused));
    greedy.subList(65, 200).forEach(place -> place.leave(0));
    assertTrue(isRefused(lane.ask("greedy")));
  }

  @Test
  void crowdOfUsersWithOneQueryEachIsRefusedToo() {
    var lane = controlled();
    var crowd = IntStream.range(0, 200).mapToObj(user -> lane.ask("user" + user)).toList();
    now += 3 * SECOND;
    crowd.subList(0, 32).forEach(place -> place.leave(0));

    assertTrue(isRefused(lane.ask("one more")));
  }

  @Test
  void cancelledRequestLeavesTheQueueAndTakesNoPlace() {
    var lane = lane(1, 1, 3);
    var admission = new Admission(1, () -> 1, () -> now, _ -> List.of(lane));
    var first = admission.admit("first", new Cancellation());
    var cancellation = new Cancellation();
    cancellation.cancel(ErrorCode.CANCELLED, "Gone.");

    var failure =
        assertThrows(SeqshardException.class, () -> admission.admit("second", cancellation));
    first.close();

    assertEquals(ErrorCode.CANCELLED, failure.code());
    assertEquals(List.of(0, 0), List.of(lane.running(), lane.waiting()));
  }

  @Test
  void queryTurnsHeavyByItsEstimatesOrByLoopingHere() {
    var admission = new Admission(1, () -> 3, () -> false, () -> now);
    try (var costly = admission.admit("ann", new Cancellation());
        var looping = admission.admit("ann", new Cancellation())) {
      costly.charge(200e6);
      IntStream.range(0, 10_000).forEach(_ -> looping.cancellation().check());
      assertEquals(List.of("costly", "light"), List.of(costly.state(), looping.state()));

      costly.charge(200e6);
      IntStream.range(0, 1_000_000).forEach(_ -> looping.cancellation().check());
      assertEquals(List.of("heavy", "heavy"), List.of(costly.state(), looping.state()));
    }
  }

  @Test
  void crowdedShardsRefuseTheUserWhoSendsMostAndNoOther() {
    var admission = new Admission(1, () -> 100, () -> false, () -> now);
    IntStream.range(0, 100).forEach(_ -> admission.admit("greedy", new Cancellation()).close());
    try (var greedy = admission.admit("greedy", new Cancellation());
        var modest = admission.admit("modest", new Cancellation())) {
      modest.crowded();

      assertFalse(modest.cancellation().isCancelled());
      assertEquals(
          ErrorCode.OVERLOADED, assertThrows(SeqshardException.class, greedy::crowded).code());
    }
  }

  @Test
  void heavyQueriesShareAQuarterOfACoreOnlyWhileLightOnesAreSlow() {
    var share = new HeavyShare(1, now);
    share.lightEnded(2 * MILLI, now);
    assertEquals(0, share.restNanos(now - 10 * MILLI, now));

    share.lightEnded(200 * MILLI, now);
    long began = now;
    now += 10 * MILLI;
    assertEquals(30 * MILLI, share.restNanos(began, now));
    assertEquals(70 * MILLI, share.restNanos(began, now), "a second query waits behind it");

    now += 2 * SECOND;
    assertEquals(0, share.restNanos(began, now));
  }

  @Test
  void heavyQueriesLeaveTheLightLaneFree() {
    var lanes = Stream.generate(() -> lane(1, 1, 0)).limit(3).toList();
    var admission = new Admission(1, () -> 1, () -> now, _ -> lanes);
    try (var heavy = admission.admit("ann", new Cancellation())) {
      heavy.becomeHeavy();
      try (var second = admission.admit("ann", new Cancellation())) {
        assertEquals(
            ErrorCode.OVERLOADED,
            assertThrows(SeqshardException.class, second::becomeHeavy).code());
      }
      admission.admit("ann", new Cancellation()).close();
    }

    assertEquals(List.of(0, 0, 0), lanes.stream().map(Lane::running).toList());
    assertEquals(List.of(), admission.tickets());
  }
}
