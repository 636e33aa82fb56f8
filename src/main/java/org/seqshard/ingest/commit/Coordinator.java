package org.seqshard.ingest.commit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.upload.UploadHolders;
import org.seqshard.wire.Addition;
import org.seqshard.wire.ChangeReply;
import org.seqshard.wire.ChangeRequest;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Upload;

/** Sees one change through to its commit, on this node or on the one that is building. */
public final class Coordinator {
  /** So that the changes of a failed builder do not each take a turn of their own. */
  private static final int MOST_JITTER_MILLIS = 500;

  private final Change change;
  private final Optional<Long> since;
  private final Catalog catalog;
  private final Batches batches;
  private final UploadHolders holders;

  /** The builders that were given the change and gave no outcome. They may yet commit it. */
  private final Set<String> silentBuilders = new HashSet<>();

  private final Set<SampleRecord> firstSeen;

  /** A version that had been made when the change was sent. */
  private final long sentAfter;

  public Coordinator(
      Change change,
      Optional<Long> since,
      Catalog catalog,
      Batches batches,
      UploadHolders holders) {
    this.change = change;
    this.since = since;
    this.catalog = catalog;
    this.batches = batches;
    this.holders = holders;
    this.sentAfter = since.orElseGet(() -> newestAtUpload(change));
    try (StateHold hold = catalog.hold()) {
      this.firstSeen =
          recordsOfNamedSamples(hold.state()).stream()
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
    try {
      return Tries.run(this::tryOnce);
    } catch (SeqshardException e) {
      if (silentBuilders.isEmpty() || e.code().httpStatus() < 500) {
        throw e;
      }
      throw new SeqshardException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The change may or may not have been made; repeat it to settle that. " + e.getMessage());
    }
  }

  private Outcome tryOnce() {
    while (true) {
      Revision revision = reviseNewest();
      if (revision.additions().isEmpty()) {
        return revision
            .earlierOutcome()
            .orElseGet(() -> new Outcome(Tries.commit(catalog, revision.toCommit()), true));
      }
      // Before the wait for a turn, so that the client need not wait to hear of a loss.
      requireUploads(revision);
      CatalogState state = catalog.current();
      Optional<String> builder = otherBuilder(state);
      Optional<Outcome> outcome =
          builder.isPresent() ? handOver(builder.get(), state) : batches.build(this);
      if (outcome.isPresent()) {
        return outcome.get();
      }
    }
  }

  /** The node to hand the change to, if it is not to be built here. */
  Optional<String> otherBuilder(CatalogState state) {
    return batches.turns().otherBuilder(state).filter(node -> !silentBuilders.contains(node));
  }

  private Optional<Outcome> handOver(String builder, CatalogState state) {
    var request =
        ChangeRequest.newBuilder()
            .setJson(ByteString.copyFrom(Json.write(change)))
            .setIndex(state.index());
    since.ifPresent(request::setSince);
    try {
      ChangeReply reply = batches.calls().call(builder, stub -> stub.commitChange(request.build()));
      return Optional.of(new Outcome(reply.getVersion(), reply.getChanged()));
    } catch (SeqshardException e) {
      if (e.code().httpStatus() < 500) {
        throw NodeCalls.withoutCulprit(e);
      }
      silentBuilders.add(builder);
      Tries.pause(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MOST_JITTER_MILLIS)));
      return Optional.empty();
    }
  }

  Change change() {
    return change;
  }

  void requireUploads(Revision revision) {
    holders.require(revision.additions().stream().map(Addition::getUpload).toList());
  }

  /**
   * A version shows only a delay after it commits. A commit must build on it at once, but a repeat
   * may not name it before every query would read it.
   */
  private Revision reviseNewest() {
    try (StateHold hold = catalog.hold()) {
      Revision shown = revise(hold.state(), 0, hold.state().nextSampleId());
      CatalogState committed = catalog.current();
      if (shown.earlierOutcome().isPresent() || committed.version() == hold.state().version()) {
        return shown;
      }
      Revision newest = revise(committed, 0, committed.nextSampleId());
      return newest.earlierOutcome().isPresent() ? shown : newest;
    }
  }

  /**
   * A node that wakes from a pause may hold a change that its client has long since made through
   * another node, and then undone. So only a client that still listens can have it made again. The
   * request may have lain unread all through the pause, so the client says what it had seen.
   */
  Revision revise(CatalogState state, int generation, int firstId) {
    var revision = new Revision(change, state, generation, firstId);
    if (revision.earlierOutcome().isEmpty() && mayBeLate(state)) {
      throw since.isPresent()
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
}
