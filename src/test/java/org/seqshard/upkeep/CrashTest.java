package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.wire.Command;

/** Every call between nodes, and either side of every catalog entry, is a step. */
class CrashTest {
  private static final long LARGE = 1 << 30;

  @TempDir Path folder;

  enum Work {
    MERGE(LARGE, Upkeep::rewrite),
    SPLIT(1 << 18, Upkeep::rewrite),
    MOVE(LARGE, Upkeep::repair),
    DROP(LARGE, Upkeep::repair),
    CLEAN_UP(LARGE, Upkeep::tidy);

    final long rangeBytes;

    @SuppressWarnings("ImmutableEnumChecker")
    final Predicate<Upkeep> step;

    Work(long rangeBytes, Predicate<Upkeep> step) {
      this.rangeBytes = rangeBytes;
      this.step = step;
    }
  }

  private SteppedCluster withDue(Work work, int run) {
    var test = new SteppedCluster(folder.resolve("run-" + run), 3, work.rangeBytes);
    if (work == Work.SPLIT) {
      test.loadTooFewRanges();
    } else {
      test.load();
    }
    if (work == Work.MERGE || work == Work.CLEAN_UP) {
      test.load();
      test.load();
    }
    if (work == Work.MOVE || work == Work.DROP) {
      test.drain(2, true);
    }
    if (work == Work.DROP) {
      var plain = test.submit;
      test.submit = (node, c) -> c.hasDropReplica() ? unknown() : plain.apply(node, c);
      test.exhaust(Upkeep::repair);
      test.submit = plain;
      test.pass(CleanUp.FENCE_LAG);
    }
    if (work == Work.CLEAN_UP) {
      test.exhaust(Upkeep::rewrite);
      test.pass(CleanUp.FENCE_LAG);
      test.step(Upkeep::tidy);
      test.pass(CleanUp.FENCE_LAG);
    }
    return test;
  }

  @ParameterizedTest
  @EnumSource
  void crashAtAnyStepLosesNothingAndLeavesNothing(Work work) {
    int step = 0;
    while (crashes(work, step)) {
      step++;
    }
    assertTrue(step >= 2);
  }

  /** Returns false if the work has fewer steps. */
  private boolean crashes(Work work, int step) {
    try (SteppedCluster test = withDue(work, step)) {
      var victim = new AtomicReference<Node>();
      var steps = new AtomicInteger();
      Consumer<Node> mayCrash =
          node -> {
            if (steps.getAndIncrement() == step) {
              victim.set(node);
            }
            if (node == victim.get()) {
              throw new SeqshardException(ErrorCode.UNAVAILABLE, "crashed");
            }
          };
      var plain = test.submit;
      test.cluster.beforeCall = call -> mayCrash.accept(call.caller());
      test.submit =
          (node, command) -> {
            mayCrash.accept(node);
            Outcome outcome = plain.apply(node, command);
            mayCrash.accept(node);
            return outcome;
          };
      try {
        test.step(work.step);
      } catch (SeqshardException e) {
        assertEquals("crashed", e.getMessage());
      }
      test.cluster.beforeCall = _ -> {};
      test.submit = plain;
      Node crashed = victim.get();
      if (crashed != null) {
        crashed.kill();
        test.cluster.assertHoldsExactly(test.loaded);
        crashed.restart();
        test.settle();
        test.assertSound();
      }
      return crashed != null;
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"MERGE", "SPLIT", "MOVE"})
  void commandThatArrivesAfterCleanUpIsRefused(Work work) {
    try (SteppedCluster test = withDue(work, 0)) {
      List<Command.Builder> delayed = new ArrayList<>();
      var plain = test.submit;
      test.submit =
          (_, command) -> {
            delayed.add(command);
            return unknown();
          };
      test.step(work.step);
      test.submit = plain;
      if (work == Work.MOVE) {
        test.drain(2, false);
        test.drain(delayed.getFirst().getAddReplica().getHolder().getNode(), true);
        test.assign();
      }

      test.tidyForLong();

      assertInstanceOf(Outcome.Refused.class, test.cluster.catalog.submit(delayed.getFirst()));
      test.assertSound();
    }
  }

  private static Outcome unknown() {
    return new Outcome.Unknown("no reply");
  }
}
