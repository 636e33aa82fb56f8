package org.seqshard.server.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.admission.Admission.State;

class LaneTest {
  private static Lane.Size size(int places, int perUser, int queue) {
    return new Lane.Size("test", places, perUser, queue, Duration.ofHours(1), Duration.ofDays(1));
  }

  private static List<CompletableFuture<Boolean>> ask(Lane lane, String user, int times) {
    return Stream.generate(() -> lane.ask(user)).limit(times).toList();
  }

  @Test
  void oneUserCannotTakeEveryPlace() {
    var lane = new Lane(size(3, 2, 10));
    ask(lane, "greedy", 8);

    assertTrue(lane.ask("modest").getNow(false));
    assertEquals(6, lane.waiting());
  }

  @Test
  void freePlaceGoesToTheUserWhoHoldsFewest() {
    var lane = new Lane(size(2, 2, 10));
    var greedy = ask(lane, "greedy", 5);
    var modest = lane.ask("modest");

    lane.leave("greedy");

    assertTrue(modest.getNow(false));
    assertFalse(greedy.get(2).isDone());
  }

  @Test
  void backlogRefusesItsUserAtOnceUntilItHasCleared() {
    var nanos = new AtomicLong();
    var lane = new Lane(size(1, 1, 10), nanos::get);
    ask(lane, "greedy", 2);
    nanos.set(Duration.ofHours(2).toNanos());

    assertFalse(lane.ask("greedy").getNow(true));
    assertFalse(lane.ask("modest").isDone());
    lane.leave("greedy");
    lane.leave("modest");
    assertFalse(lane.ask("greedy").isDone());
  }

  @Test
  void fullQueueShedsTheUserWhoFillsIt() {
    var lane = new Lane(size(1, 1, 3));
    var greedy = ask(lane, "greedy", 4);

    var modest = lane.ask("modest");

    assertFalse(modest.isDone());
    assertFalse(greedy.getLast().getNow(true));
    var refusal =
        assertThrows(SeqshardException.class, () -> lane.enter("greedy", new Cancellation()));
    assertEquals(ErrorCode.OVERLOADED, refusal.code());
    assertEquals(3, lane.waiting());
  }

  @Test
  void cancelledRequestLeavesTheQueueAndTakesNoPlace() {
    var lane = new Lane(size(1, 1, 3));
    ask(lane, "first", 1);
    var cancellation = new Cancellation();
    cancellation.cancel(ErrorCode.CANCELLED, "Gone.");

    var failure = assertThrows(SeqshardException.class, () -> lane.enter("second", cancellation));
    lane.leave("first");

    assertEquals(ErrorCode.CANCELLED, failure.code());
    assertEquals(List.of(0, 0), List.of(lane.running(), lane.waiting()));
  }

  @Test
  void queryTurnsHeavyByItsEstimatesOrByLoopingHere() {
    var admission = new Admission();
    try (var costly = admission.admit("ann", new Cancellation());
        var looping = admission.admit("ann", new Cancellation())) {
      costly.charge(200e6);
      IntStream.range(0, 10_000).forEach(_ -> looping.cancellation().check());
      assertEquals(List.of(State.LIGHT, State.LIGHT), List.of(costly.state(), looping.state()));

      costly.charge(200e6);
      IntStream.range(0, 1_000_000).forEach(_ -> looping.cancellation().check());
      assertEquals(List.of(State.HEAVY, State.HEAVY), List.of(costly.state(), looping.state()));
    }
  }

  @Test
  void heavyQueriesLeaveTheLightLaneFree() {
    var admission = new Admission(size(1, 1, 0), size(1, 1, 0));
    try (var heavy = admission.admit("ann", new Cancellation())) {
      heavy.becomeHeavy();
      try (var second = admission.admit("ann", new Cancellation())) {
        assertEquals(
            ErrorCode.OVERLOADED,
            assertThrows(SeqshardException.class, second::becomeHeavy).code());
      }
      admission.admit("ann", new Cancellation()).close();
    }

    assertEquals(List.of(0, 0), admission.lanes().stream().map(Lane::running).toList());
    assertEquals(List.of(), admission.tickets());
  }
}
