package org.seqshard.ingest.commit;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.ingest.build.Build;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.upload.UploadHolders;
import org.seqshard.wire.Addition;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Upload;

/** Sees one change through to its commit, building it again if a node fails on the way. */
public final class Coordinator {
  private final Change change;
  private final Build.Tools tools;
  private final Catalog catalog;
  private final BuildTurns turns;
  private final UploadHolders holders;
  private final Tries tries;
  private final boolean fenced;
  private final Set<SampleRecord> firstSeen;

  /** A version that had been made when the change was sent. */
  private final long sentAfter;

  public Coordinator(
      Change change,
      Optional<Long> since,
      Build.Tools tools,
      BuildTurns turns,
      UploadHolders holders) {
    this.change = change;
    this.tools = tools;
    this.catalog = tools.catalog();
    this.turns = turns;
    this.holders = holders;
    this.fenced = since.isPresent();
    this.sentAfter = since.orElseGet(() -> newestAtUpload(change));
    this.tries = new Tries(catalog);
    try (StateHold pin = catalog.pin()) {
      this.firstSeen =
          recordsOfNamedSamples(pin.state()).stream()
              .filter(
                  record ->
                      Math.max(record.getFromVersion(), record.getUntilVersion())
                          <= since.orElse(0L))
              .collect(Collectors.toSet());
    }
  }

  private static long newestAtUpload(Change change) {
    return change.uploads().stream()
        .map(Receipts::parse)
        .mapToLong(Upload::getVersion)
        .max()
        .orElse(0);
  }

  public Outcome run() {
    return tries.run(this::tryOnce);
  }

  private Outcome tryOnce() {
    Revision revision = reviseNewest(0);
    if (revision.additions().isEmpty()) {
      return commit(revision, CommitVersion.getDefaultInstance());
    }
    // Once before the wait for a turn, so that the client need not wait to hear of a loss.
    holders.require(uploads(revision));
    try (BuildTurns.Turn turn = turns.take();
        StateHold parent = catalog.pin()) {
      return build(turn.id(), parent.state());
    }
  }

  private Outcome build(long id, CatalogState parent) {
    parent.requireMigrated();
    int generation = parent.nextGeneration();
    Revision revision = revise(parent, generation);
    if (revision.additions().isEmpty()) {
      return commit(revision, CommitVersion.getDefaultInstance());
    }
    var task = BinTask.newBuilder();
    revision.additions().stream()
        .collect(Collectors.groupingBy(addition -> addition.getUpload().getNode()))
        .forEach((node, own) -> task.addSuppliesBuilder().setNode(node).addAllAdditions(own));
    CommitVersion files;
    try {
      files = new Build(tools, id, parent, tries::downFor).run(task.build());
    } catch (SeqshardException e) {
      throw explain(e, uploads(revision));
    }
    return commitBuilt(revision, generation, files.toBuilder().setBuild(id).build());
  }

  /** Changes that need no build, such as a removal, do not wait for this one, nor undo its work. */
  private Outcome commitBuilt(Revision built, int generation, CommitVersion files) {
    while (true) {
      long known = catalog.current().version();
      Revision newest = reviseNewest(generation);
      if (!newest.additions().equals(built.additions())) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE, "Another change got ahead of the build.");
      }
      try {
        return commit(newest, files);
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.UNAVAILABLE || catalog.current().version() == known) {
          throw e;
        }
      }
    }
  }

  /** A node that was spared all work and is still at fault cannot hand out its uploads. */
  private SeqshardException explain(SeqshardException failure, List<Upload> uploads) {
    holders.require(uploads);
    if (failure.code() == ErrorCode.OVERLOADED) {
      // A builder has too many files, which may last. Clients wait out OVERLOADED without end.
      return new Tries.Final(ErrorCode.UNAVAILABLE, failure.getMessage());
    }
    String culprit = NodeCalls.culprit(failure).filter(tries::avoids).orElse("");
    List<Upload> stuck = uploads.stream().filter(u -> u.getNode().equals(culprit)).toList();
    return stuck.isEmpty() ? failure : Receipts.lost(stuck);
  }

  /**
   * A version shows only a delay after it commits. A commit must build on it at once, but a repeat
   * may not name it before every query would read it.
   */
  private Revision reviseNewest(int generation) {
    try (StateHold pin = catalog.pin()) {
      Revision shown = revise(pin.state(), generation);
      CatalogState committed = catalog.current();
      if (shown.earlierOutcome().isPresent() || committed.version() == pin.state().version()) {
        return shown;
      }
      Revision newest = revise(committed, generation);
      return newest.earlierOutcome().isPresent() ? shown : newest;
    }
  }

  /**
   * A node that wakes from a pause may hold a change that its client has long since made through
   * another node, and then undone. So only a client that still listens can have it made again. The
   * request may have lain unread all through the pause, so the client says what it had seen.
   */
  private Revision revise(CatalogState state, int generation) {
    var revision = new Revision(change, state, generation);
    if (revision.earlierOutcome().isEmpty() && mayBeLate(state)) {
      throw fenced
          ? new Tries.Final(
              ErrorCode.UNAVAILABLE,
              "Another change to the same samples came first. Send this again.")
          : new Tries.Final(
              ErrorCode.CONFLICT,
              "This change names a sample that exists or may have existed, so it must say which version you saw."
                  + " Send it again with ?since=%d. Nothing was changed."
                      .formatted(state.version()));
    }
    return revision;
  }

  /** A name that the catalog does not know may be one that it has forgotten since. */
  private boolean mayBeLate(CatalogState state) {
    List<SampleRecord> records = recordsOfNamedSamples(state);
    long known = records.stream().map(SampleRecord::getName).distinct().count();
    return !firstSeen.containsAll(records)
        || (known < change.names().size() && state.head().getForgottenVersion() > sentAfter);
  }

  private List<SampleRecord> recordsOfNamedSamples(CatalogState state) {
    Set<String> names = change.names();
    return state.samples().stream().filter(record -> names.contains(record.getName())).toList();
  }

  private Outcome commit(Revision revision, CommitVersion files) {
    return revision
        .earlierOutcome()
        .orElseGet(
            () -> new Outcome(Tries.commit(catalog, revision.toCommit().mergeFrom(files)), true));
  }

  private static List<Upload> uploads(Revision revision) {
    return revision.additions().stream().map(Addition::getUpload).toList();
  }
}
