package org.seqshard.ingest.commit;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.SampleMarks;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.engine.Dataset;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.upload.UploadHolders;
import org.seqshard.wire.Addition;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.ChangeReply;
import org.seqshard.wire.ChangeRequest;
import org.seqshard.wire.ChangeTicket;
import org.seqshard.wire.Command;
import org.seqshard.wire.SampleEffect;
import org.seqshard.wire.Upload;

/** Sees one change through to its commit, on this node or on the one that is building. */
public final class Coordinator {
  /** So that the changes of a failed builder do not each take a turn of their own. */
  private static final int MOST_JITTER_MILLIS = 500;

  private final Change change;
  private final int bytes;
  private final OpenChange open;
  private final Catalog catalog;
  private final Batches batches;
  private final UploadHolders holders;

  /** The builders that were given the change and gave no outcome. They may yet commit it. */
  private final Set<String> silentBuilders = new HashSet<>();

  private volatile boolean alone;

  public Coordinator(
      Change change, OpenChange open, Catalog catalog, Batches batches, UploadHolders holders) {
    this.change = change;
    this.bytes = Json.write(change).length;
    this.open = open;
    this.catalog = catalog;
    this.batches = batches;
    this.holders = holders;
    open.concern(change.names());
  }

  /**
   * For a client that gives no index, but the version that it saw, or else may only bring new
   * samples. The ticket covers all that comes after this look.
   */
  public Outcome runIfUnchangedSince(Optional<Long> version) {
    version.ifPresent(open::dependOn);
    return runAfter(() -> requireUnchangedSince(version));
  }

  private void requireUnchangedSince(Optional<Long> version) {
    CatalogState state = newest();
    Set<String> altered = new Revision(change, state, 0, state.nextSampleId()).altered();
    boolean late =
        SampleMarks.lastVersion(state, altered) > version.orElseGet(this::newestAtUpload)
            || (version.isEmpty()
                && state.samples().stream().anyMatch(record -> altered.contains(record.getName())));
    if (late && !altered.isEmpty()) {
      throw version.isPresent()
          ? new OpenChange.Late(LateChanges.SAMPLES_REFUSAL)
          : new SeqshardException(
              ErrorCode.CONFLICT,
              "This change names a sample that exists or may have existed, so it must say which version you saw."
                  + " Send it again with ?since=%d. Nothing was changed."
                      .formatted(state.version()));
    }
  }

  private long newestAtUpload() {
    return change.uploads().stream()
        .map(Receipts::parse)
        .mapToLong(Upload::getVersion)
        .max()
        .orElse(0);
  }

  public Outcome run() {
    return runAfter(() -> {});
  }

  private Outcome runAfter(Runnable check) {
    return open.make(
        () -> {
          try {
            check.run();
            return Tries.run(this::tryOnce);
          } catch (SeqshardException e) {
            if (e.code() == ErrorCode.UNKNOWN_NAME && !change.remove().isEmpty()) {
              confirmAbsence();
            }
            throw e;
          }
        },
        Coordinator::told);
  }

  /** A removal that is refused for an unknown name still calls off a stopped load of that name. */
  private void confirmAbsence() {
    CatalogState state = catalog.current();
    Dataset stored = state.dataset();
    var absent = change.remove().stream().filter(name -> stored.find(name).isEmpty()).toList();
    if (absent.isEmpty()) {
      return;
    }
    var own = OpenChange.unnamed(catalog, Optional.empty());
    own.intend(Maps.toMap(absent, _ -> SampleEffect.CONFIRMS_ALL), state);
    var _ = own.confirm(state, state.version());
  }

  public static Outcome told(ChangeOutcome outcome) {
    return new Outcome(outcome.getVersion(), outcome.getChanged());
  }

  private Outcome tryOnce() {
    while (true) {
      CatalogState state = newest();
      Revision revision = revise(state, 0, state.nextSampleId());
      OptionalLong madeIn = revision.madeIn();
      if (madeIn.isPresent()) {
        return told(open.confirm(state, madeIn.getAsLong()));
      }
      if (revision.additions().isEmpty()) {
        var command = Command.newBuilder().setCommitVersion(revision.toCommit());
        return new Outcome(Tries.commit(catalog, open.stamp(command)), true);
      }
      // Before the wait for a turn, so that the client need not wait to hear of a loss.
      requireUploads(revision);
      state = catalog.current();
      Optional<String> builder = otherBuilder(state);
      Optional<Outcome> outcome =
          builder.isPresent() ? handOver(builder.get(), state) : batches.build(this);
      if (outcome.isPresent()) {
        return outcome.get();
      }
    }
  }

  /** Has all that was acknowledged, and what is committed but does not show yet. */
  private CatalogState newest() {
    catalog.hold().close();
    return catalog.current();
  }

  /**
   * The node to hand the change to, if it is not to be built here. A very large one shares no
   * build, and no node has the memory for those of all others.
   */
  Optional<String> otherBuilder(CatalogState state) {
    return batches
        .turns()
        .otherBuilder(state)
        .filter(node -> !silentBuilders.contains(node) && bytes <= ChangeRules.LARGEST_BODY_BYTES);
  }

  private Optional<Outcome> handOver(String builder, CatalogState state) {
    var request =
        ChangeRequest.newBuilder()
            .setJson(ByteString.copyFrom(Json.write(change)))
            .setTicket(ticket())
            .setIndex(state.index());
    try {
      ChangeReply reply = batches.calls().call(builder, stub -> stub.commitChange(request.build()));
      return Optional.of(new Outcome(reply.getVersion(), reply.getChanged()));
    } catch (SeqshardException e) {
      if (e.code().httpStatus() < 500 || FullDisk.isRefusal(e)) {
        throw NodeCalls.withoutCulprit(e);
      }
      open.doubt();
      if (e.details().containsKey(Outcome.VOID)) {
        throw new OpenChange.Late(e.getMessage());
      }
      silentBuilders.add(builder);
      Tries.pause(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MOST_JITTER_MILLIS)));
      return Optional.empty();
    }
  }

  /** From now on the change shares no build on this node. */
  void buildAlone() {
    alone = true;
  }

  boolean buildsAlone() {
    return alone;
  }

  Change change() {
    return change;
  }

  int bytes() {
    return bytes;
  }

  ChangeTicket ticket() {
    return open.ticket();
  }

  void requireUploads(Revision revision) {
    holders.require(revision.additions().stream().map(Addition::getUpload).toList());
  }

  /** Throws if another try has settled the change, or a later change has come first. */
  Revision revise(CatalogState state, int generation, int firstId) {
    open.requireOpen(state);
    var revision = new Revision(change, state, generation, firstId);
    open.intend(revision.effects(), state);
    return revision;
  }
}
