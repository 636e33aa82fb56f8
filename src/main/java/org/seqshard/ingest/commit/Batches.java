package org.seqshard.ingest.commit;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.transfer.NodeCalls;

/**
 * The changes that wait for a build on this node. At each turn, all that go together are built as
 * one {@link Batch}. Thread-safe.
 */
public final class Batches {
  /** As many versions as are retained by default, so that each can be read once it is made. */
  private static final int MOST_CHANGES = 10;

  /** A batch is no larger than one change may be, which is what builders have the memory for. */
  private static final int MOST_SAMPLES = 10_000;

  private static final int MOST_UPLOADS = 100_000;
  private static final int MOST_BYTES = 16 << 20;

  /** Twice what merges leave in a range of seven kinds while they keep up. */
  private static final int CROWDED_FILES = 40;

  /** About a twentieth of the time that even the smallest build takes. */
  private static final Duration GATHERING_A_NODE = Duration.ofMillis(8);

  private static final Duration LONGEST_GATHERING = Duration.ofSeconds(4);

  private final Catalog catalog;
  private final NodeCalls calls;
  private final BuildTurns turns;
  private final BuildRunner builds;
  private final List<Waiting> waiting = new ArrayList<>();
  private boolean building;

  /** The outcome is empty if the change turns out to need no build on this node. */
  record Waiting(Coordinator owner, CompletableFuture<Optional<Outcome>> outcome) {}

  public Batches(Catalog catalog, NodeCalls calls, BuildTurns turns, BuildRunner builds) {
    this.catalog = catalog;
    this.calls = calls;
    this.turns = turns;
    this.builds = builds;
  }

  BuildTurns turns() {
    return turns;
  }

  NodeCalls calls() {
    return calls;
  }

  Optional<Outcome> build(Coordinator owner) {
    var own = new Waiting(owner, new CompletableFuture<>());
    enqueue(own);
    try {
      return own.outcome().join();
    } catch (CompletionException e) {
      // As it is: a failure that is final must stay so.
      throw e.getCause() instanceof SeqshardException failure ? failure : e;
    }
  }

  public synchronized int waiting() {
    return waiting.size();
  }

  private synchronized void enqueue(Waiting change) {
    if (waiting.size() >= BuildTurns.MOST_WAITING) {
      throw BuildTurns.tooManyWaiting();
    }
    waiting.add(change);
    if (!building) {
      building = true;
      Thread.ofPlatform().daemon().name("coordinator").start(this::buildAll);
    }
  }

  /** Where merges fall behind, they get up to as much time between builds as the last one took. */
  private void buildAll() {
    Duration last = Duration.ZERO;
    while (goesOn()) {
      var _ = Patience.await(last, this::mergesKeepUp);
      List<Waiting> members = List.of();
      try {
        Optional<BuildTurns.Turn> turn = turns.takeIf(this::keepsAny);
        if (turn.isEmpty()) {
          continue;
        }
        Uninterruptibles.sleepUninterruptibly(gathering());
        members = takeThoseThatGoTogether();
        var watch = Stopwatch.createStarted();
        new Batch(catalog, builds, turn.get(), members).run();
        last = watch.elapsed();
      } catch (RuntimeException | Error e) {
        fail(members.isEmpty() ? takeThoseThatGoTogether() : members, e);
      }
    }
  }

  /** Changes that do not fit the disks together may fit one by one. */
  private static void fail(List<Waiting> members, Throwable failure) {
    boolean full = failure instanceof SeqshardException known && FullDisk.isRefusal(known);
    for (Waiting member : members) {
      if (full && members.size() > 1) {
        member.owner().buildAlone();
        member.outcome().complete(Optional.empty());
      } else {
        member.outcome().completeExceptionally(failure);
      }
    }
  }

  /**
   * Gives back the changes that can go to another node's build. Those that arrive together at
   * several nodes would otherwise each get a build of their own.
   */
  private synchronized boolean keepsAny() {
    CatalogState state = catalog.current();
    waiting.removeIf(
        change ->
            change.owner().otherBuilder(state).isPresent()
                && change.outcome().complete(Optional.empty()));
    return !waiting.isEmpty();
  }

  /** For the changes that other nodes are handing over. */
  private Duration gathering() {
    return Comparators.min(
        GATHERING_A_NODE.multipliedBy(catalog.current().nodes().size()), LONGEST_GATHERING);
  }

  /** Waiting is no use for a range with a replica down, which may not be merged. */
  private boolean mergesKeepUp() {
    return catalog.current().ranges().stream()
        .noneMatch(
            range ->
                range.getFilesCount() > CROWDED_FILES
                    && range.getReplicasList().stream().allMatch(catalog::isUp));
  }

  private synchronized boolean goesOn() {
    building = !waiting.isEmpty();
    return building;
  }

  /**
   * The first that waits, and those after it up to one that names a sample again or is too much.
   */
  private synchronized List<Waiting> takeThoseThatGoTogether() {
    List<Waiting> taken = new ArrayList<>();
    Set<String> names = new HashSet<>();
    int uploads = 0;
    int bytes = 0;
    boolean alone = false;
    while (!waiting.isEmpty() && taken.size() < MOST_CHANGES) {
      Change next = waiting.getFirst().owner().change();
      boolean apart = Collections.disjoint(names, next.names());
      alone |= waiting.getFirst().owner().buildsAlone();
      names.addAll(next.names());
      uploads += next.uploads().size();
      bytes += waiting.getFirst().owner().bytes();
      boolean fits = names.size() <= MOST_SAMPLES && uploads <= MOST_UPLOADS && bytes <= MOST_BYTES;
      if (!taken.isEmpty() && (alone || !(apart && fits))) {
        break;
      }
      taken.add(waiting.removeFirst());
    }
    return taken;
  }
}
