package org.seqshard.ingest;

import io.grpc.BindableService;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.Chores;
import org.seqshard.common.HeapRoom;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.BuildStatus;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.index.bins.GenomeStager.Form;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BinBuilder;
import org.seqshard.ingest.build.BuildProgress;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.BuildWorker;
import org.seqshard.ingest.build.SuffixBuilder;
import org.seqshard.ingest.commit.Batches;
import org.seqshard.ingest.commit.Coordinator;
import org.seqshard.ingest.export.Exports;
import org.seqshard.ingest.purge.FreeRoom;
import org.seqshard.ingest.purge.Migration;
import org.seqshard.ingest.purge.Purge;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.ingest.purge.Sweeper;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.PartSource;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.transfer.Stalls;
import org.seqshard.ingest.transfer.Templates;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.ingest.upload.SecondCopies;
import org.seqshard.ingest.upload.SharedGuide;
import org.seqshard.ingest.upload.Staging;
import org.seqshard.ingest.upload.TemplateExchange;
import org.seqshard.ingest.upload.UploadHolders;
import org.seqshard.ingest.upload.UploadQueue;
import org.seqshard.wire.ChangeReply;
import org.seqshard.wire.ChangeRequest;
import org.seqshard.wire.Upload;

/** One node's part in changing the data. Its calls block, and throw SeqshardException. */
public final class Loads implements AutoCloseable {
  private static final Duration CHORES_EVERY = Duration.ofMillis(250);

  private final Workers workers = Workers.forBuilds("build");
  private final Workers readers = Workers.forBuilds("export");
  private final Chores chores = new Chores(Chores.STEADY_CLOCK);
  private final Stalls stalls;
  private final Exports exports;
  private final UploadQueue uploadQueue;
  private final SecondCopies seconds;
  private final Staging staging;
  private final TemplateExchange templates;
  private final Catalog catalog;
  private final BuildRunner builds;
  private final Batches batches;
  private final Purge purge;
  private final Migration migration;
  private final BuildTurns turns;
  private final UploadHolders holders;
  private final IngestService service;

  /** Empties the scratch folder, which is for this object alone, as is "templates" beside it. */
  public Loads(Catalog catalog, Peers peers, FileStore store, Path scratch, FileCopy copy) {
    this.catalog = catalog;
    Workspace.deleteAllWithin(scratch);
    String self = catalog.self().getNode();
    var calls = new NodeCalls(catalog, peers);
    var clock = Chores.STEADY_CLOCK;
    var uploads = new Uploads(clock, new Templates(clock, scratch.resolveSibling("templates")));
    var sites = new BuildSpaces(catalog, scratch);
    var source = new PartSource(store, uploads, scratch, readers);
    var parts = new Parts(self, calls, source, FileStore.scratch(scratch).folder());
    this.stalls = calls.stalls();
    this.exports = new Exports(catalog, parts, scratch);
    var guide = new SharedGuide(catalog, calls);
    this.uploadQueue = new UploadQueue(store::keptFreeBytes);
    this.seconds = new SecondCopies(catalog, calls, uploads, parts, scratch, uploadQueue);
    this.staging = new Staging(catalog, guide, uploads, seconds, parts, scratch, uploadQueue);
    this.templates = new TemplateExchange(catalog, uploads.templates(), seconds, uploadQueue);
    this.builds = new BuildRunner(catalog, calls);
    this.turns = new BuildTurns(catalog, calls);
    this.batches = new Batches(catalog, calls, turns, builds);
    var room = new FreeRoom(calls, store);
    this.purge = new Purge(catalog, calls, builds, turns, room);
    this.migration = new Migration(catalog, builds, turns, purge);
    this.holders = new UploadHolders(catalog, calls);
    Runnable forgetStaged =
        () -> {
          uploads.followPurge(catalog.current().purgeStamp());
          guide.forget();
        };
    var sweeper = new Sweeper(catalog, store, forgetStaged);
    this.service =
        new IngestService(
            guide,
            uploads,
            seconds,
            source,
            new BuildWorker(
                self,
                store,
                copy,
                sites,
                new BinBuilder(catalog, store, parts, workers),
                new SuffixBuilder(self, store, parts, workers)),
            builds,
            sweeper,
            stalls,
            room,
            this::commitFor);
    chores.repeat("cancelling calls", CHORES_EVERY, calls::cancelCallsToGoneNodes);
    chores.repeat("judging its disk", CHORES_EVERY, stalls::judgeOwnDisk);
    chores.repeat("ending a build", CHORES_EVERY, turns::endAbandoned);
    chores.repeat("migrating", CHORES_EVERY, migration::runIfDue);
    chores.repeat("clearing a build's files", CHORES_EVERY, sites::clearEnded);
    chores.repeat("expiring uploads", CHORES_EVERY, uploads::expire);
    chores.repeat("copying uploads", CHORES_EVERY, seconds::send);
    chores.repeat("following a purge", CHORES_EVERY, sweeper::followPurges);
  }

  public BindableService service() {
    return service;
  }

  public BuildTurns turns() {
    return turns;
  }

  /** Reads a FASTA file, plain or gzipped, and leaves the stream open. */
  public GenomeReceipt uploadGenome(InputStream raw, String fileName) {
    return staging.genome(Form.TEXT, raw, fileName, Optional.empty(), Optional.empty());
  }

  /** Reads packed pieces; the rest is as in {@link Staging#genome}. */
  public GenomeReceipt uploadPackedGenome(
      InputStream raw, String fileName, Optional<String> template, Optional<String> secondUrl) {
    return staging.genome(Form.PACKED, raw, fileName, template, secondUrl);
  }

  public TemplateExchange templates() {
    return templates;
  }

  public TrackReceipt uploadTrack(
      InputStream raw, String fileName, RegionOptions options, TrackTarget target) {
    return staging.track(raw, fileName, options, target);
  }

  /** Returns once the change is acknowledged, which uses up its uploads. */
  public Outcome commit(Change change, OpenChange open) {
    return commit(change, open, Coordinator::run);
  }

  /**
   * The same for a client that goes by versions.
   *
   * @param since a version after which its samples must not have changed. Without one, they must be
   *     new.
   */
  public Outcome commit(Change change, Optional<Long> since, OpenChange open) {
    return commit(change, open, coordinator -> coordinator.runIfUnchangedSince(since));
  }

  /** For a change that cannot even be read. An earlier try may have made it. */
  public static Outcome refuseUnlessMade(OpenChange open, SeqshardException refusal) {
    return open.make(
        () -> {
          throw refusal;
        },
        Coordinator::told);
  }

  private Outcome commit(Change change, OpenChange open, Function<Coordinator, Outcome> run) {
    ChangeRules.check(change);
    List<Upload> used = change.uploads().stream().map(Receipts::parse).toList();
    Outcome outcome = run.apply(new Coordinator(change, open, catalog, batches, holders));
    holders.discard(used, true);
    return outcome;
  }

  /** A change that another node has taken from its client, and has checked. */
  private ChangeReply commitFor(ChangeRequest request) {
    var _ = catalog.awaitIndex(request.getIndex());
    try (HeapRoom.ChangeLease memory = HeapRoom.OF_HEAP.new ChangeLease()) {
      byte[] json = request.getJson().toByteArray();
      memory.reach(json.length, Json.countValues(json));
      Change change = Json.readRequest(json, Change.class);
      var open = OpenChange.handedOver(catalog, request.getTicket());
      Outcome outcome = new Coordinator(change, open, catalog, batches, holders).run();
      return ChangeReply.newBuilder()
          .setVersion(outcome.version())
          .setChanged(outcome.changed())
          .build();
    }
  }

  /** How far the cluster's build has come, if there is one. */
  public Optional<BuildStatus> buildStatus() {
    return builds.report().map(BuildProgress::status);
  }

  /** The build that this node directs, and the changes that wait here, in a line each. */
  public List<String> tasks() {
    List<String> lines = new ArrayList<>();
    builds.ownReport().ifPresent(report -> lines.add(BuildProgress.status(report).describe()));
    int waiting = batches.waiting();
    if (waiting > 0) {
      lines.add("changes that wait for a build: " + waiting);
    }
    return lines;
  }

  /** What is wrong with this node, each to follow its name. */
  public List<String> problems() {
    return Stream.concat(stalls.problem().stream(), chores.problems().stream()).toList();
  }

  public void discard(List<String> uploads) {
    holders.discard(uploads.stream().map(Receipts::parse).toList(), false);
  }

  /** See {@link Purge#run}. Waits this long for the old files to be deleted. */
  public PurgeReport purge(
      Purge.Tickets tickets, boolean endPins, Optional<Long> spareAfter, int waitSeconds) {
    return purge.run(tickets, endPins, spareAfter, waitSeconds);
  }

  /** Waits until any files of an earlier release have been rewritten. */
  public void awaitMigration() {
    migration.await();
  }

  public PurgeReport verifyPurge(int waitSeconds) {
    return purge.verify(waitSeconds);
  }

  /** Writes a sample's FASTA file. Asks for the stream only once the sample has been found. */
  public void exportGenome(String sample, @Nullable String region, Supplier<OutputStream> out) {
    exports.write(sample, region, out);
  }

  @Override
  public void close() {
    chores.close();
    uploadQueue.close();
    seconds.close();
    workers.close();
    readers.close();
  }
}
