package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.Command;
import org.seqshard.wire.EndBuild;

/**
 * Takes turns at the catalog's one build, in order of arrival. A turn is taken from a node that is
 * down; if that node wakes, the catalog refuses its commit. Thread-safe.
 */
public final class BuildTurns {
  private static final Duration LOOK_EVERY = Duration.ofMillis(25);
  public static final int MOST_WAITING = 64;

  /** For each node ahead in the queue, which may be slow to hear of its turn or have given up. */
  private static final Duration TURN_KEPT_FOR = Duration.ofSeconds(5);

  /** To cut and copy what the last build added to a range, were that all of its bytes. */
  private static final long SPLIT_NANOS_A_BYTE = 100;

  private static final int FAILURES_TO_GIVE_WAY = 2;

  /** A turn that has lasted longer has made too much to give up. */
  private static final Duration GIVES_WAY_WITHIN = Duration.ofMinutes(1);

  /** For the client to come back, or another node to take over. */
  private static final Duration WORK_KEPT_FOR = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final NodeCalls calls;
  private final Semaphore own = new Semaphore(1, true);
  private volatile long keptUntilNanos = System.nanoTime();

  /** A registered build. Closing it ends the build, unless a commit has or its work is kept. */
  public final class Turn implements AutoCloseable {
    private BuildRecord build;
    private boolean resumed;
    private final Stopwatch age = Stopwatch.createStarted();
    private int tries;

    private Turn(BuildRecord build) {
      this.build = build;
      this.resumed = build.getWork() != build.getId();
    }

    public long id() {
      return build.getId();
    }

    long work() {
      return build.getWork();
    }

    /** Whether nodes may have results of an earlier try. */
    boolean isResumed() {
      return resumed;
    }

    boolean isHeld() {
      return catalog.current().build().equals(Optional.of(build));
    }

    /** Tries as {@link Tries} does. A turn that was taken over meanwhile is waited for again. */
    public <T> T keepTrying(Supplier<T> attempt) {
      try {
        return tryAll(attempt);
      } catch (SeqshardException e) {
        // Or a builder that was cut off would throw all work away as soon as it is back.
        if (e.code() == ErrorCode.NO_QUORUM || e.code() == ErrorCode.OUTCOME_UNKNOWN) {
          keptUntilNanos = System.nanoTime() + WORK_KEPT_FOR.toNanos();
        }
        throw e;
      }
    }

    private <T> T tryAll(Supplier<T> attempt) {
      return Tries.run(
          () -> {
            giveWayIfFailing();
            if (!isHeld()) {
              build = register(() -> true).orElseThrow();
              resumed = true;
              age.reset().start();
              tries = 0;
            }
            tries++;
            try {
              return attempt.get();
            } finally {
              resumed = true;
            }
          });
    }

    /** The fault may be this node's own, as when it can call others but they cannot call it. */
    private void giveWayIfFailing() {
      if (tries >= FAILURES_TO_GIVE_WAY
          && age.elapsed().compareTo(GIVES_WAY_WITHIN) < 0
          && catalog.current().head().getBuildQueueList().stream()
              .anyMatch(n -> !calls.isGone(n))) {
        var _ = submit(Command.newBuilder().setEndBuild(EndBuild.newBuilder().setBuild(id())));
      }
    }

    @Override
    public void close() {
      own.release();
      endAbandoned();
    }
  }

  public BuildTurns(Catalog catalog, NodeCalls calls) {
    this.catalog = catalog;
    this.calls = calls;
  }

  public static SeqshardException tooManyWaiting() {
    return new SeqshardException(ErrorCode.OVERLOADED, "Too many changes are waiting. Try again.");
  }

  /** Nothing could be fetched from a node that counts as lost, and its builds would be ended. */
  public void requireInReach() {
    String self = catalog.self().getNode();
    if (catalog.current().nodes().containsKey(self)
        && catalog.downFor(self).compareTo(Timing.LOST) >= 0) {
      throw new Tries.Final(
          ErrorCode.UNAVAILABLE,
          "Other nodes cannot call " + self + ". Open its peer port, or use another node.");
    }
  }

  /** Waits for as long as other builds run. */
  public Turn take() {
    return takeIf(() -> true).orElseThrow();
  }

  /** Like {@link #take}, but before it joins the queue, it asks whether the turn is worth that. */
  public Optional<Turn> takeIf(BooleanSupplier worthQueueing) {
    if (own.getQueueLength() >= MOST_WAITING) {
      throw tooManyWaiting();
    }
    try {
      own.acquire();
      Optional<Turn> turn = Optional.empty();
      try {
        turn = register(worthQueueing).map(Turn::new);
        return turn;
      } finally {
        if (turn.isEmpty()) {
          own.release();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Workers.stopping(e);
    }
  }

  /**
   * The node that will build next, or else the one that is building, unless that is this one.
   * Changes that gather there are built together; on the builder they would queue behind it.
   */
  public Optional<String> otherBuilder(CatalogState state) {
    String self = catalog.self().getNode();
    List<String> queue = state.head().getBuildQueueList();
    Stream<String> builder =
        state.build().filter(BuildRecord::hasBuilder).map(b -> b.getBuilder().getNode()).stream();
    return Stream.concat(queue.stream(), builder)
        .filter(node -> calls.outOfReachFor(node).isZero())
        .findFirst()
        .filter(node -> !node.equals(self));
  }

  private Optional<BuildRecord> register(BooleanSupplier worthQueueing) {
    var unused = Stopwatch.createStarted();
    int splits = 0;
    while (true) {
      CatalogState state;
      // A hold fails where the voters are out of reach, and so ends the wait.
      try (var hold = catalog.hold()) {
        state = hold.state();
      }
      requireInReach();
      Optional<BuildRecord> running = state.build();
      boolean free =
          running
              .map(b -> !b.hasBuilder() || isOwn(b) || calls.isGone(b.getBuilder().getNode()))
              .orElse(true);
      if (!free || state.head().getWaitingSplitsCount() < splits) {
        unused.reset().start();
      }
      splits = state.head().getWaitingSplitsCount();
      String self = catalog.self().getNode();
      List<String> queue = state.head().getBuildQueueList();
      long ahead =
          queue.stream().takeWhile(n -> !n.equals(self)).filter(n -> !calls.isGone(n)).count();
      Duration kept = TURN_KEPT_FOR.multipliedBy(ahead).plus(gapForSplits(state));
      if (free && unused.elapsed().compareTo(kept) >= 0) {
        var begin =
            BeginBuild.newBuilder()
                .setBuilder(catalog.self())
                .setTakeOver(running.map(BuildRecord::getId).orElse(0L));
        OptionalLong id = submit(Command.newBuilder().setBeginBuild(begin));
        Optional<BuildRecord> begun =
            catalog.current().build().filter(b -> id.equals(OptionalLong.of(b.getId())));
        if (begun.isPresent()) {
          return begun;
        }
      } else if (!queue.contains(self)) {
        if (!worthQueueing.getAsBoolean()) {
          return Optional.empty();
        }
        var _ = submit(Command.newBuilder().setQueueBuild(self));
      }
      Tries.pause(LOOK_EVERY);
    }
  }

  /**
   * For all waiting splits together, counted from the last that was made. Those that miss it would
   * take turns of their own, one after another.
   */
  private static Duration gapForSplits(CatalogState state) {
    return state.head().getWaitingSplitsList().stream()
        .flatMap(id -> state.range(id).stream())
        .map(range -> TURN_KEPT_FOR.plusNanos(Ranges.bytes(range) * SPLIT_NANOS_A_BYTE))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** Returns the command's index, unless another got ahead of it. */
  private OptionalLong submit(Command.Builder command) {
    return switch (catalog.submit(command)) {
      case Outcome.Done done -> OptionalLong.of(done.index());
      case Outcome.Unknown(var reason) -> throw new SeqshardException(ErrorCode.NO_QUORUM, reason);
      case Outcome.Refused(var code, _) when code == ErrorCode.CONFLICT -> OptionalLong.empty();
      case Outcome.Refused(var code, var reason) -> throw new SeqshardException(code, reason);
    };
  }

  /**
   * Ends a build of this node that nobody holds. It is called again and again, since a try can fail
   * and a registration that was given up for lost can still arrive.
   */
  public void endAbandoned() {
    Optional<BuildRecord> seen = catalog.current().build().filter(this::isOwn);
    // Read in this order: a build seen before a moment when nobody had a turn is nobody's.
    if (seen.isPresent() && own.availablePermits() > 0 && System.nanoTime() - keptUntilNanos >= 0) {
      var end = EndBuild.newBuilder().setBuild(seen.get().getId());
      var _ = catalog.submit(Command.newBuilder().setEndBuild(end));
    }
  }

  private boolean isOwn(BuildRecord build) {
    return build.getBuilder().equals(catalog.self());
  }
}
