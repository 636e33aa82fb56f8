package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BulkMemoryTest {
  private static final long MIB = 1 << 20;

  private final HeapRoom room = new HeapRoom(1024 * MIB);
  private final MemoryBudget gateway = new MemoryBudget(256 * MIB, 384 * MIB, room);
  private final MemoryBudget shards = new MemoryBudget(256 * MIB, 256 * MIB, room);
  private final BulkMemory bulk = withPatience(Duration.ofHours(1));

  private BulkMemory withPatience(Duration patience) {
    return new BulkMemory(room, List.of(gateway, shards), patience);
  }

  @AfterEach
  void allIsGivenBack() {
    room.setCatalogBytes(0);
    assertEquals(768 * MIB, room.freeBytes());
    assertEquals(384 * MIB, gateway.freeBytes());
    assertEquals(256 * MIB, shards.freeBytes());
  }

  private static <T> CompletableFuture<T> start(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  private static boolean take(long mebibytes) {
    WorkMemory.take(mebibytes * MIB);
    return true;
  }

  @Test
  void allButAnEighthOfTheHeapIsBorrowedFromQueries() {
    long left = bulk.untilDone(() -> take(428) ? gateway.freeBytes() + shards.freeBytes() : 0);
    assertEquals((640 - 300) * MIB, left);
  }

  @Test
  void taskThatCouldNeverFitIsRefused() {
    var refusal = assertThrows(SeqshardException.class, () -> bulk.untilDone(() -> take(705)));
    assertEquals(ErrorCode.TOO_LARGE, refusal.code());
  }

  @Test
  void tasksThatGrowSideBySideAllEndAndNeverPassTheLimit() {
    var most = new AtomicLong();
    var held = new AtomicLong();
    var tasks =
        IntStream.range(0, 24)
            .mapToObj(seed -> start(() -> bulk.untilDone(() -> grow(seed, held, most))))
            .toList();
    tasks.forEach(CompletableFuture::join);
    assertTrue(most.get() <= 704, most + " MiB");
  }

  private static int grow(int seed, AtomicLong held, AtomicLong most) {
    var random = new Random(seed);
    long own = 0;
    try {
      for (int goal = random.nextInt(600); own < goal; ) {
        int more = 3 + random.nextInt(100);
        var _ = take(more);
        own += more;
        most.accumulateAndGet(held.addAndGet(more), Math::max);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      return seed;
    } finally {
      held.addAndGet(-own);
    }
  }

  @Test
  void uploadThatWaitsGivesWayToTheLeader() {
    var holds = new CompletableFuture<Boolean>();
    var leads = new CompletableFuture<Boolean>();
    var upload =
        start(() -> bulk.once(() -> holds.complete(take(300)) && leads.join() && take(100)));
    assertTrue(holds.join());

    assertTrue(bulk.untilDone(() -> leads.complete(take(100)) && take(500)));

    var failure = assertThrows(CompletionException.class, upload::join).getCause();
    assertTrue(failure instanceof SeqshardException e && e.code() == ErrorCode.OVERLOADED);
  }

  @Test
  void uploadThatLeadsAndWaitsForItsClientHoldsUpNoBuild() throws Exception {
    var leads = new CompletableFuture<Boolean>();
    var sent = new CompletableFuture<Boolean>();
    var upload =
        start(
            () ->
                bulk.once(
                    () -> {
                      BulkMemory.expectMuch();
                      return leads.complete(take(10)) && sent.join() && take(10);
                    }));
    assertTrue(leads.join());

    try {
      assertTrue(start(() -> bulk.untilDone(() -> take(500))).get(40, TimeUnit.SECONDS));
    } finally {
      sent.complete(true);
    }
    assertTrue(upload.join());
  }

  @Test
  void uploadThatLeadsAndKeepsGrowingHoldsUpNoBuild() throws Exception {
    assertTrue(buildBeside(bulk, 10, () -> WorkMemory.take(MIB / 20)).join());
  }

  @Test
  void largeUploadThatLeadsHoldsUpNoBuild() throws Exception {
    assertTrue(buildBeside(withPatience(Duration.ofMillis(100)), 200, () -> {}).join());
  }

  @Test
  void slowUploadHoldsUpNoBuildBesideALargeCatalog() throws Exception {
    room.setCatalogBytes(260 * MIB);
    assertTrue(
        buildBeside(withPatience(Duration.ofMillis(100)), 150, BulkMemory::giveWayToBuild).join());
  }

  @Test
  void slowUploadThatHoldsWhatABuildNeedsIsRefused() throws Exception {
    var upload = buildBeside(withPatience(Duration.ofMillis(100)), 400, BulkMemory::giveWayToBuild);

    var failure = assertThrows(CompletionException.class, upload::join).getCause();
    assertTrue(failure instanceof SeqshardException e && e.code() == ErrorCode.OVERLOADED);
  }

  @Test
  void uploadThatLosesTheLeadLetsNoSecondOneOfManyContigsIn() throws Exception {
    BulkMemory impatient = withPatience(Duration.ofMillis(100));
    var begun = new AtomicInteger();
    var sent = new CompletableFuture<Boolean>();
    Supplier<Boolean> upload =
        () ->
            impatient.once(
                () -> {
                  BulkMemory.expectMuch();
                  return take(200) && begun.incrementAndGet() > 0 && sent.join();
                });
    var uploads = List.of(start(upload), start(upload));
    assertTrue(Patience.await(Duration.ofMinutes(1), () -> begun.get() > 0));

    assertTrue(start(() -> impatient.untilDone(() -> take(450))).get(40, TimeUnit.SECONDS));
    boolean secondBegan = Patience.await(Duration.ofSeconds(1), () -> begun.get() > 1);
    sent.complete(true);

    assertTrue(uploads.stream().allMatch(CompletableFuture::join));
    assertFalse(secondBegan);
  }

  /** Returns an upload that has led, and has gone on reading, until a task of 450 MiB had ended. */
  private static CompletableFuture<Boolean> buildBeside(
      BulkMemory bulk, long uploadMebibytes, Runnable atEachRead) throws Exception {
    var leads = new CompletableFuture<Boolean>();
    var sent = new CompletableFuture<Boolean>();
    var upload =
        start(
            () ->
                bulk.once(
                    () -> {
                      BulkMemory.expectMuch();
                      leads.complete(take(uploadMebibytes));
                      while (!sent.isDone()) {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                        atEachRead.run();
                      }
                      return true;
                    }));
    assertTrue(leads.join());
    try {
      assertTrue(start(() -> bulk.untilDone(() -> take(450))).get(40, TimeUnit.SECONDS));
    } finally {
      sent.complete(true);
    }
    return upload;
  }

  @Test
  void taskWaitsForQueriesAndMeanwhileLetsGoOfItsOwn() {
    var tries = new AtomicInteger();
    CompletableFuture<Boolean> task;
    try (var sort = gateway.new Lease("A sort")) {
      sort.take(250 * MIB);
      BulkMemory impatient = withPatience(Duration.ZERO);
      task =
          start(
              () ->
                  impatient.untilDone(() -> tries.incrementAndGet() > 0 && take(300) && take(300)));
      assertTrue(Patience.await(Duration.ofMinutes(1), () -> tries.get() > 1));
      assertFalse(task.isDone());
    }
    assertTrue(task.join());
  }
}
