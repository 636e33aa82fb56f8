package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.MemoryBudget.Claim;
import org.seqshard.common.MemoryBudget.Lease;

/** With the sizes of the default heap. */
class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  private final HeapRoom room = new HeapRoom(1024 * MIB);
  private final MemoryBudget budget = new MemoryBudget(256 * MIB, 384 * MIB, room);
  private final Cancellation cancellation = new Cancellation();

  @Test
  void oneUsersQueriesLeaveRoomForAnothers() {
    while (lease(query("ada")).tryTake(MIB)) {}

    assertTrue(lease(query("bob")).tryTake(50 * MIB));
    assertTrue(lease(query("cy")).tryTake(10 * MIB));
  }

  @Test
  void leasesOfOneQueryShareOneLimit() {
    Claim query = query("ada");
    Lease groups = lease(query);
    groups.take(200 * MIB);

    assertEquals(ErrorCode.TOO_LARGE, failure(() -> lease(query).take(150 * MIB)));
    assertEquals(ErrorCode.OVERLOADED, failure(() -> lease(query("ada")).take(150 * MIB)));
    groups.close();
    assertTrue(lease(query).tryTake(256 * MIB));
  }

  @Test
  void smallSortIsNotRefusedBesideLargeOnes() {
    fill();
    try (var account = budget.new Account()) {
      MemoryBudget.Holding holding = account.holdAfresh(this, "ORDER BY");
      holding.add(100_000);
      assertEquals(ErrorCode.OVERLOADED, failure(() -> holding.add(MIB)));
    }
  }

  @Test
  void listingsThatHaveBegunOverdrawABoundedAmount() {
    fill();

    assertTrue(lease(begun()).tryTake(40 * MIB));
    assertFalse(lease(begun()).tryTake(40 * MIB));
    assertFalse(lease(query("bob")).tryTake(MIB));
  }

  @Test
  void listingThatHasBegunWaitsForMore() {
    Lease others = fill();
    CompletableFuture<Boolean> taken = startWaiting(200 * MIB);

    others.close();
    assertTrue(taken.join());
  }

  @Test
  void waitEndsWithItsQuery() {
    fill();
    CompletableFuture<Boolean> taken = startWaiting(200 * MIB);

    cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Time is up.");
    assertFalse(taken.join());
  }

  /** The one that the others wait for borrows if the room holds them all, and else is refused. */
  @ParameterizedTest
  @CsvSource({"0, 1, true", "190, 1, true", "191, 1, false", "384, 1, false", "0, 2, false"})
  @Timeout(120)
  void listingsNeverWaitForEachOther(long catalogMebibytes, int waiters, boolean borrows) {
    room.setCatalogBytes(catalogMebibytes * MIB);
    Lease holder = lease(begun());
    holder.take(200 * MIB);
    List<CompletableFuture<Boolean>> waiting =
        Stream.generate(() -> lease(begun()))
            .limit(waiters)
            .map(lease -> startWaiting(lease, 200 * MIB).whenComplete((_, _) -> lease.close()))
            .toList();

    Lease others = budget.new Lease("others");
    others.take(150 * MIB);
    if (borrows) {
      holder.take(50 * MIB);
    } else {
      assertEquals(ErrorCode.OVERLOADED, failure(() -> holder.take(50 * MIB)));
    }
    assertFalse(Thread.currentThread().isInterrupted(), "it waited");
    holder.close();
    others.close();
    waiting.forEach(taken -> assertTrue(taken.join()));
  }

  @Test
  void listingsThatHaveBegunAndGrowSideBySideAllEnd() {
    growSideBySide();
  }

  private void growSideBySide() {
    Lease first = lease(begun());
    first.take(150 * MIB);
    Lease second = lease(begun());
    second.take(150 * MIB);
    CompletableFuture<Boolean> firstTaken = startWaiting(first, 50 * MIB);
    var _ = firstTaken.thenRun(first::close);

    try (second) {
      assertDoesNotThrow(() -> second.take(50 * MIB));
    }
    assertTrue(firstTaken.join());
  }

  @Test
  @ExpectedToFail("Sorts and groups cannot go to disk")
  void listingsThatGrowSideBySideAllEndBesideTheFullestCatalog() {
    room.setCatalogBytes(384 * MIB);
    growSideBySide();
  }

  @Test
  void sixLargestSortsOfListingsThatHaveBegunAllEnd() {
    var listings = Stream.generate(() -> lease(begun())).limit(6).toList();
    listings.forEach(listing -> listing.take(53 * MIB));

    var _ =
        InParallel.map(
            listings,
            listings.size(),
            listing -> {
              try (listing) {
                IntStream.range(53, 256).forEach(_ -> listing.take(MIB));
                return true;
              }
            });

    assertEquals(384 * MIB, budget.freeBytes());
    assertEquals(768 * MIB, room.freeBytes());
  }

  @Test
  void listingsThatWaitCountTheRepliesThatCameMeanwhile() throws Exception {
    Lease first = lease(begun());
    first.take(160 * MIB);
    Lease second = lease(begun());
    second.take(140 * MIB);
    Lease others = fill();
    var taken = List.of(startWaiting(first, 8 * MIB), startWaiting(second, 8 * MIB));

    second.insist(15 * MIB);
    others.close();

    assertTrue(taken.getFirst().get(1, TimeUnit.MINUTES));
    first.close();
    assertTrue(taken.getLast().join());
  }

  @Test
  void listingThatBorrowsLeavesOtherUsersTheirShare() {
    Lease first = lease(begun());
    first.take(150 * MIB);
    Lease second = lease(begun());
    second.take(160 * MIB);
    CompletableFuture<Boolean> firstTaken = startWaiting(first, 50 * MIB);
    second.take(90 * MIB);

    assertTrue(lease(query("bob")).tryTake(50 * MIB));
    assertFalse(firstTaken.isDone());
    second.close();
    assertTrue(firstTaken.join());
  }

  private CompletableFuture<Boolean> startWaiting(long bytes) {
    return startWaiting(lease(begun()), bytes);
  }

  private static CompletableFuture<Boolean> startWaiting(Lease lease, long bytes) {
    var taken = new CompletableFuture<Boolean>();
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    lease.take(bytes);
                    taken.complete(true);
                  } catch (SeqshardException _) {
                    taken.complete(false);
                  }
                });
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertFalse(taken.isDone(), "it does not wait");
      Thread.onSpinWait();
    }
    return taken;
  }

  private Lease fill() {
    Lease others = budget.new Lease("others");
    others.insist(384 * MIB);
    return others;
  }

  private Claim query(String user) {
    return budget.new Claim(user, () -> false, cancellation);
  }

  private Claim begun() {
    return budget.new Claim("ada", () -> true, cancellation);
  }

  private Lease lease(Claim claim) {
    List<Lease> opened = new ArrayList<>();
    claim.run(() -> opened.add(budget.new Lease("a step")));
    return opened.getFirst();
  }

  private static ErrorCode failure(Executable taking) {
    return assertThrows(SeqshardException.class, taking).code();
  }
}
