package org.seqshard.ingest.build;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tries a change again after failures that may pass. */
public final class Tries {
  private static final Logger LOG = LoggerFactory.getLogger(Tries.class);
  private static final int MOST_TRIES = 10;
  private static final Duration PAUSE_STEP = Duration.ofMillis(200);

  /** Together, these outlast the clean-up of what merges and earlier builds have left. */
  private static final List<Duration> PAUSES_FOR_ROOM =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(9), Duration.ofSeconds(40));

  /** A failure that goes to the client whatever its code. */
  public static final class Final extends SeqshardException {
    private static final long serialVersionUID = 1;

    public Final(ErrorCode code, String message) {
      super(code, message);
    }
  }

  private Tries() {}

  public static <T> T run(Supplier<T> attempt) {
    return run(attempt, Tries::pause);
  }

  static <T> T run(Supplier<T> attempt, Consumer<Duration> pause) {
    Iterator<Duration> forRoom = PAUSES_FOR_ROOM.iterator();
    for (int tried = 1; ; tried++) {
      try {
        return attempt.get();
      } catch (SeqshardException e) {
        if (!isWorthAnotherTry(e)) {
          throw e;
        }
        boolean full = FullDisk.caused(e);
        if (full && (!forRoom.hasNext() || tried == MOST_TRIES)) {
          throw FullDisk.refusal(e);
        }
        if (tried == MOST_TRIES) {
          throw new Final(e.code(), String.valueOf(e.getMessage()));
        }
        LOG.warn("Try {} at a change failed: {}", tried, e.getMessage());
        pause.accept(full ? forRoom.next() : PAUSE_STEP.multipliedBy(tried));
      }
    }
  }

  private static boolean isWorthAnotherTry(SeqshardException failure) {
    return !(failure instanceof Final || failure instanceof OpenChange.Late)
        && !FullDisk.isRefusal(failure)
        && (NodeCalls.culprit(failure).isPresent()
            ? failure.code().httpStatus() >= 500
            : failure.code() == ErrorCode.UNAVAILABLE);
  }

  public static void pause(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Final(ErrorCode.UNAVAILABLE, "The node is stopping.");
    }
  }

  public static long commit(Catalog catalog, CommitVersion.Builder commit) {
    return commit(catalog, Command.newBuilder().setCommitVersion(commit));
  }

  /** Returns the new version. A refusal only means that the cluster has moved on meanwhile. */
  public static long commit(Catalog catalog, Command.Builder commit) {
    Outcome outcome = catalog.submit(commit);
    if (outcome instanceof Outcome.Refused(var code, var reason) && code == ErrorCode.CONFLICT) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, reason);
    }
    return outcome.orThrow().version();
  }
}
