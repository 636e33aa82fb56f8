package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.HeapRoom.ChangeLease;

/** With the sizes of the default heap. */
class HeapRoomTest {
  private static final long MIB = 1 << 20;
  private static final long FULLEST_CATALOG = 400 * MIB;

  private final HeapRoom room = new HeapRoom(1024 * MIB);
  private final MemoryBudget gateway = new MemoryBudget(256 * MIB, 384 * MIB, room);
  private final MemoryBudget shards = new MemoryBudget(256 * MIB, 256 * MIB, room);
  private final BulkMemory bulk = new BulkMemory(room, List.of(gateway, shards), Duration.ZERO);

  /** They leave a quarter of the heap beside the catalog, until that would be below their floor. */
  @ParameterizedTest
  @CsvSource({"200, 568", "319, 449", "320, 448", "400, 448", "900, 448"})
  void budgetsTogetherLeaveSlackBesideTheCatalog(long catalogMebibytes, int mebibytes) {
    room.setCatalogBytes(catalogMebibytes * MIB);

    assertEquals(mebibytes, fill(gateway) + fill(shards));
    assertEquals(ErrorCode.OVERLOADED, failure(() -> bulk.once(() -> take(10))));
    assertEquals(ErrorCode.OVERLOADED, failure(() -> change(1)));
  }

  @Test
  void largestQueryFitsAloneBesideTheFullestCatalog() {
    room.setCatalogBytes(FULLEST_CATALOG);

    gateway.new Claim("ada", () -> false, new Cancellation())
        .run(() -> assertTrue(gateway.new Lease("A sort").tryTake(256 * MIB)));
    assertTrue(shards.new Lease("Its scan").tryTake(64 * MIB));
  }

  @Test
  void taskThatCannotFitBesideTheCatalogAndItsChangeIsRefused() {
    room.setCatalogBytes(FULLEST_CATALOG);
    assertTrue(bulk.untilDone(() -> take(576)));
    assertEquals(448 * MIB, room.freeBytes());
    assertEquals(ErrorCode.TOO_LARGE, failure(() -> bulk.untilDone(() -> take(577))));

    try (var _ = change(10)) {
      assertEquals(ErrorCode.TOO_LARGE, failure(() -> bulk.untilDone(() -> take(576))));
    }
    room.setCatalogBytes(0);
    assertTrue(bulk.untilDone(() -> take(704)));
  }

  @Test
  @ExpectedToFail("journal/bugs/passing-shortage-is-too-large.md")
  void taskThatFitsOnceAnotherChangeHasEndedIsNotTooLarge() {
    try (var _ = change(1);
        var _ = change(96)) {
      assertNotEquals(ErrorCode.TOO_LARGE, failure(() -> bulk.untilDone(() -> take(650))));
    }
  }

  @Test
  void uploadThatFitsOnceAChangeHasEndedMayTryAgain() {
    try (var _ = change(96)) {
      assertEquals(ErrorCode.OVERLOADED, failure(() -> bulk.once(() -> take(704))));
      assertEquals(ErrorCode.TOO_LARGE, failure(() -> bulk.once(() -> take(705))));
    }
    assertTrue(bulk.once(() -> take(704)));
  }

  @Test
  void queryKeepsItsLimitBesideItsStreamsWhateverTheCatalogWeighs() {
    room.setCatalogBytes(900 * MIB);
    shards.new Lease("Its streams").take(100 * MIB);

    assertTrue(queryTakes(false, 256, 60));
    assertFalse(gateway.new Lease("A census").tryTake(33 * MIB));
    assertDoesNotThrow(() -> change(1));
  }

  @Test
  void listingThatHasBegunNeverWaitsForItsOwnStreams() {
    room.setCatalogBytes(FULLEST_CATALOG);
    shards.new Lease("Its streams").take(256 * MIB);

    assertFalse(queryTakes(false, 193));
    assertTrue(queryTakes(true, 256, 60));
  }

  private boolean queryTakes(boolean begun, long... mebibytes) {
    List<Boolean> taken = new ArrayList<>();
    gateway.new Claim("ada", () -> begun, new Cancellation())
        .run(
            () -> {
              for (long step : mebibytes) {
                taken.add(gateway.new Lease("A step").tryTake(step * MIB));
              }
            });
    return !taken.contains(false);
  }

  @Test
  void changesLeaveRoomForTheirBuilds() {
    try (var _ = change(96);
        var _ = change(16)) {
      assertEquals(ErrorCode.OVERLOADED, failure(() -> change(16)));
      assertDoesNotThrow(() -> change(1).close());
      assertTrue(bulk.untilDone(() -> take(400)));
    }
    assertEquals(768 * MIB, room.freeBytes());
  }

  @Test
  void changeOfMoreAttributesThanTheHeapHoldsIsRefused() {
    try (ChangeLease sheet = room.new ChangeLease()) {
      sheet.reach(16 * MIB, 2 * 1_500_000);
      assertEquals(ErrorCode.TOO_LARGE, failure(() -> sheet.reach(19 * MIB, 2 * 1_800_000)));
    }
  }

  private ChangeLease change(long mebibytesOfJson) {
    ChangeLease lease = room.new ChangeLease();
    lease.reach(mebibytesOfJson * MIB, 0);
    return lease;
  }

  private static int fill(MemoryBudget budget) {
    int mebibytes = 0;
    while (budget.new Lease("A step").tryTake(MIB)) {
      mebibytes++;
    }
    return mebibytes;
  }

  private static boolean take(long mebibytes) {
    WorkMemory.take(mebibytes * MIB);
    return true;
  }

  private static ErrorCode failure(Executable taking) {
    return assertThrows(SeqshardException.class, taking).code();
  }
}
