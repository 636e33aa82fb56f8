package org.seqshard.ingest.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Outcome;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.wire.Addition;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Upload;

/**
 * Changes to different samples that share a build and a catalog entry. Each makes a version of its
 * own. One that is refused leaves the batch, and the rest are built again without it.
 */
final class Batch {
  private final Catalog catalog;
  private final BuildRunner builds;
  private final BuildTurns.Turn turn;
  private final List<Batches.Waiting> members;

  /** With their refusals, unless they only need no build any more, or another one. */
  private final Map<Batches.Waiting, Optional<SeqshardException>> dismissed = new HashMap<>();

  Batch(Catalog catalog, BuildRunner builds, BuildTurns.Turn turn, List<Batches.Waiting> members) {
    this.catalog = catalog;
    this.builds = builds;
    this.turn = turn;
    this.members = new ArrayList<>(members);
  }

  /** Ends the turn. If it throws, that is the failure of all members that have no outcome yet. */
  void run() {
    long last;
    try (turn) {
      last = turn.keepTrying(this::tryOrHalve);
    } finally {
      tellDismissed();
    }
    for (int i = 0; i < members.size(); i++) {
      members
          .get(i)
          .outcome()
          .complete(Optional.of(new Outcome(last - members.size() + 1 + i, true)));
    }
  }

  private void tellDismissed() {
    dismissed.forEach(
        (member, refusal) ->
            refusal.ifPresentOrElse(
                member.outcome()::completeExceptionally,
                () -> member.outcome().complete(Optional.empty())));
  }

  /**
   * Nothing tells which member is too large, if any is, so the later half waits for another turn.
   */
  private long tryOrHalve() {
    try {
      return tryOnce();
    } catch (SeqshardException e) {
      if (e.code() != ErrorCode.TOO_LARGE || members.size() < 2) {
        throw e;
      }
      members
          .subList(members.size() / 2, members.size())
          .forEach(later -> dismissed.put(later, Optional.empty()));
      members.removeIf(dismissed::containsKey);
      throw new SeqshardException(ErrorCode.UNAVAILABLE, e.getMessage());
    }
  }

  /** Returns the last version made. */
  private long tryOnce() {
    try (StateHold hold = catalog.hold()) {
      CatalogState parent = hold.state();
      parent.requireMigrated();
      int generation = parent.nextGeneration();
      List<Revision> built = revise(parent, generation);
      if (built.isEmpty()) {
        return parent.version();
      }
      tellDismissed();
      CommitVersion files;
      try {
        files =
            builds.run(
                turn, parent, BinTask.newBuilder().addAllAdditions(additions(built)).build());
      } catch (SeqshardException e) {
        throw explain(e, built);
      }
      return commit(additions(built), generation, files.toBuilder().setBuild(turn.id()).build());
    }
  }

  /** Dismisses the members that the state refuses, or that need no build any more. */
  private List<Revision> revise(CatalogState state, int generation) {
    List<Revision> revisions = new ArrayList<>();
    for (Batches.Waiting member : members) {
      try {
        int firstId = revisions.isEmpty() ? state.nextSampleId() : revisions.getLast().nextId();
        Revision revision = member.owner().revise(state, generation, firstId);
        if (revision.additions().isEmpty()) {
          dismissed.put(member, Optional.empty());
        } else {
          revisions.add(revision);
        }
      } catch (SeqshardException e) {
        dismissed.put(member, Optional.of(e));
      }
    }
    members.removeIf(dismissed::containsKey);
    return revisions;
  }

  /** Changes that need no build, such as a removal, do not wait for this one, nor undo its work. */
  private long commit(List<Addition> built, int generation, CommitVersion files) {
    while (true) {
      CatalogState state = catalog.current();
      List<Revision> newest = revise(state, generation);
      if (!additions(newest).equals(built)) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE, "Another change got ahead of the build.");
      }
      CommitVersion.Builder commit = newest.getFirst().toCommit().mergeFrom(files);
      newest.stream().skip(1).forEach(later -> commit.addLater(later.records()));
      try {
        var command = Command.newBuilder().setCommitVersion(commit);
        members.forEach(member -> command.addTickets(member.owner().ticket()));
        return Tries.commit(catalog, command);
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.UNAVAILABLE || catalog.current().version() == state.version()) {
          throw e;
        }
      }
    }
  }

  /** Dismisses the members whose uploads are gone, or that no builder could get. */
  private SeqshardException explain(SeqshardException failure, List<Revision> built) {
    for (int i = 0; i < built.size(); i++) {
      try {
        members.get(i).owner().requireUploads(built.get(i));
        requireNoneAtFault(built.get(i), failure);
      } catch (SeqshardException e) {
        if (e.code() == ErrorCode.NO_QUORUM) {
          return e;
        }
        dismissed.put(members.get(i), Optional.of(e));
      }
    }
    if (members.removeIf(dismissed::containsKey)) {
      return new SeqshardException(ErrorCode.UNAVAILABLE, failure.getMessage());
    }
    // A builder has too many files, which may last. Clients wait out OVERLOADED without end.
    return failure.code() == ErrorCode.OVERLOADED
            && !failure.details().containsKey(FileStore.GETTING_FEWER)
        ? new Tries.Final(ErrorCode.UNAVAILABLE, failure.getMessage())
        : failure;
  }

  private static void requireNoneAtFault(Revision revision, SeqshardException failure) {
    List<?> named =
        failure.details().get("uploads") instanceof List<?> receipts ? receipts : List.of();
    List<Upload> lost =
        revision.additions().stream()
            .map(Addition::getUpload)
            .filter(upload -> named.contains(Receipts.of(upload)))
            .toList();
    if (!lost.isEmpty()) {
      throw Receipts.lost(lost);
    }
  }

  private static List<Addition> additions(List<Revision> revisions) {
    return revisions.stream().flatMap(revision -> revision.additions().stream()).toList();
  }
}
