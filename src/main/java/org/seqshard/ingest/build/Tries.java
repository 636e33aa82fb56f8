package org.seqshard.ingest.build;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tries at one change, which learn to do without nodes that are up but keep failing. */
public final class Tries {
  private static final Logger LOG = LoggerFactory.getLogger(Tries.class);
  private static final int MOST_TRIES = 10;
  private static final Duration PAUSE_STEP = Duration.ofMillis(200);

  /** One failure may be another's fault: a node cannot fetch from one that has just died. */
  private static final int FAILURES_TO_AVOID = 2;

  private final Catalog catalog;
  private final Multiset<String> failures = ConcurrentHashMultiset.create();

  /** A failure that goes to the client whatever its code. */
  public static final class Final extends SeqshardException {
    private static final long serialVersionUID = 1;

    public Final(ErrorCode code, String message) {
      super(code, message);
    }
  }

  public Tries(Catalog catalog) {
    this.catalog = catalog;
  }

  /** As the catalog has it, except that a node to avoid counts as lost. */
  public Duration downFor(String node) {
    return avoids(node) ? Placement.LOST_AFTER : catalog.downFor(node);
  }

  public boolean avoids(String node) {
    return failures.count(node) >= FAILURES_TO_AVOID;
  }

  public <T> T run(Supplier<T> attempt) {
    for (int tried = 1; ; tried++) {
      try {
        return attempt.get();
      } catch (SeqshardException e) {
        if (tried == MOST_TRIES || !isWorthAnotherTry(e)) {
          throw e;
        }
        LOG.warn("Try {} at a change failed: {}", tried, e.getMessage());
        // With nobody to blame, it may be the avoiding that leaves too few nodes.
        NodeCalls.culprit(e).ifPresentOrElse(failures::add, failures::clear);
        pause(PAUSE_STEP.multipliedBy(tried));
      }
    }
  }

  private static boolean isWorthAnotherTry(SeqshardException failure) {
    return !(failure instanceof Final)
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
