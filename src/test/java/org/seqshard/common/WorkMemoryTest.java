package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class WorkMemoryTest {
  private static final int MIB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(4 * MIB, 6 * MIB);

  @Test
  void stepGivesBackAllButWhatOutlivesIt() {
    WorkMemory.run(
        budget,
        () -> {
          LongConsumer keep = WorkMemory.taker();
          WorkMemory.passing(() -> keep.accept(MIB));
          for (int step = 0; step < 10; step++) {
            WorkMemory.passing(() -> WorkMemory.take(3 * MIB));
          }
          var error = assertThrows(SeqshardException.class, () -> WorkMemory.take(3 * MIB + 1));
          assertEquals(ErrorCode.TOO_LARGE, error.code());
        });
  }

  @Test
  void refusalTakesNothingFromOthers() {
    try (var first = budget.new Lease("first");
        var refused = budget.new Account();
        var third = budget.new Lease("third")) {
      first.take(4 * MIB);
      var error =
          assertThrows(
              SeqshardException.class, () -> refused.holdAfresh(this, "second").add(3 * MIB));
      assertEquals(ErrorCode.OVERLOADED, error.code());
      assertFalse(third.tryTake(3 * MIB));
      assertTrue(third.tryTake(2 * MIB));
    }
  }

  @Test
  void smallLeasesAreNeverRefusedButLeaveLessForLargeOnes() {
    for (int lease = 0; lease < 100; lease++) {
      budget.new Lease("small").take(200_000);
    }
    assertFalse(budget.new Lease("large").tryTake(MIB));
  }

  @Test
  void replyThatComesAfterTheEndCostsNothing() {
    var closed = budget.new Lease("closed");
    closed.take(4 * MIB);
    closed.close();
    closed.take(4 * MIB);
    assertTrue(budget.new Lease("next").tryTake(4 * MIB));
  }
}
