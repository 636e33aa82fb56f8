package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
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
  private static final int MOST_WAITING = 64;

  /** For each node ahead in the queue, which may be slow to hear of its turn or have given up. */
  private static final Duration TURN_KEPT_FOR = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final NodeCalls calls;
  private final Semaphore own = new Semaphore(1, true);

  /** A registered build. Closing it ends the build, unless a commit has. */
  public final class Turn implements AutoCloseable {
    private final long id;

    private Turn(long id) {
      this.id = id;
    }

    public long id() {
      return id;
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

  /** Waits for as long as other builds run. */
  public Turn take() {
    if (own.getQueueLength() >= MOST_WAITING) {
      throw new SeqshardException(ErrorCode.OVERLOADED, "Too many changes are waiting. Try again.");
    }
    try {
      own.acquire();
      try {
        return new Turn(register());
      } catch (RuntimeException | InterruptedException e) {
        own.release();
        throw e;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Workers.stopping(e);
    }
  }

  private long register() throws InterruptedException {
    var unused = Stopwatch.createStarted();
    while (true) {
      CatalogState state;
      // A pin fails where the voters are out of reach, and so ends the wait.
      try (var pin = catalog.pin()) {
        state = pin.state();
      }
      Optional<BuildRecord> running = state.build();
      boolean free =
          running.map(b -> isOwn(b) || calls.isGone(b.getBuilder().getNode())).orElse(true);
      if (!free) {
        unused.reset().start();
      }
      String self = catalog.self().getNode();
      List<String> queue = state.head().getBuildQueueList();
      long ahead =
          queue.stream().takeWhile(n -> !n.equals(self)).filter(n -> !calls.isGone(n)).count();
      if (free && unused.elapsed().compareTo(TURN_KEPT_FOR.multipliedBy(ahead)) >= 0) {
        var begin =
            BeginBuild.newBuilder()
                .setBuilder(catalog.self())
                .setTakeOver(running.map(BuildRecord::getId).orElse(0L));
        OptionalLong id = submit(Command.newBuilder().setBeginBuild(begin));
        if (id.isPresent()) {
          return id.getAsLong();
        }
      } else if (!queue.contains(self)) {
        var _ = submit(Command.newBuilder().setQueueBuild(self));
      }
      Thread.sleep(LOOK_EVERY);
    }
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
    if (seen.isPresent() && own.availablePermits() > 0) {
      var end = EndBuild.newBuilder().setBuild(seen.get().getId());
      var _ = catalog.submit(Command.newBuilder().setEndBuild(end));
    }
  }

  private boolean isOwn(BuildRecord build) {
    return build.getBuilder().equals(catalog.self());
  }
}
