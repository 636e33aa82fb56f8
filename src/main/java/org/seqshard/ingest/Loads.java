package org.seqshard.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.BindableService;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.index.bins.GenomeStager.Form;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BinBuilder;
import org.seqshard.ingest.build.Build;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.OrderSender;
import org.seqshard.ingest.build.SuffixBuilder;
import org.seqshard.ingest.commit.Coordinator;
import org.seqshard.ingest.export.Exports;
import org.seqshard.ingest.purge.Migration;
import org.seqshard.ingest.purge.Purge;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.ingest.purge.Sweeper;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.PartSource;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.ingest.upload.SharedGuide;
import org.seqshard.ingest.upload.Staging;
import org.seqshard.ingest.upload.UploadHolders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in changing the data. Its calls block, and throw SeqshardException. */
public final class Loads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Loads.class);

  /** Each holds up to 64 MiB of suffixes, and one family. */
  private static final int BUILD_THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 4);

  /** Up to here a node's connections cost less than sending every byte twice. */
  private static final int MOST_DIRECT_PEERS = 128;

  private static final int CHORE_MILLIS = 250;

  private final Workers workers = new Workers("build", BUILD_THREADS);
  private final Workers readers = new Workers("export", BUILD_THREADS);
  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(4, Thread.ofVirtual().factory());
  private final Exports exports;
  private final Staging staging;
  private final Build.Tools tools;
  private final BuildTurns turns;
  private final UploadHolders holders;
  private final IngestService service;

  /** Empties the scratch folder, which is for this object alone. */
  public Loads(Catalog catalog, Peers peers, FileStore store, Path scratch, FileCopy copy) {
    this(catalog, peers, store, scratch, copy, MOST_DIRECT_PEERS);
  }

  Loads(
      Catalog catalog, Peers peers, FileStore store, Path scratch, FileCopy copy, int mostDirect) {
    Workspace.delete(scratch);
    String self = catalog.self().getNode();
    var calls = new NodeCalls(catalog, peers);
    var uploads = new Uploads(self, InstantSource.system());
    var sites = new BuildSpaces(catalog, scratch);
    var source = new PartSource(store, uploads, sites, workers, readers);
    var parts = new Parts(self, calls, source, FileStore.scratch(scratch).folder());
    this.exports = new Exports(catalog, parts);
    var guide = new SharedGuide(catalog, calls, new LandmarkTable());
    this.staging = new Staging(catalog, guide, uploads, parts, scratch);
    var couriers = new OrderSender(calls, copy);
    this.tools = new Build.Tools(catalog, calls, couriers, mostDirect);
    this.turns = new BuildTurns(catalog, calls);
    this.holders = new UploadHolders(catalog, calls);
    Runnable forgetStaged =
        () -> {
          uploads.discardAll();
          guide.own().forget();
        };
    var sweeper = new Sweeper(catalog, store, forgetStaged);
    this.service =
        new IngestService(
            guide,
            uploads,
            source,
            new BinBuilder(catalog, store, copy, sites, parts, workers),
            new SuffixBuilder(self, store, copy, sites, parts, workers),
            sweeper,
            couriers);
    repeat(calls::cancelCallsToGoneNodes);
    repeat(turns::endAbandoned);
    repeat(new Migration(tools, turns)::runIfDue);
    repeat(sites::clearEnded);
    repeat(uploads::expire);
    repeat(sweeper::followPurges);
  }

  private void repeat(Runnable chore) {
    Runnable guarded =
        () -> {
          try {
            chore.run();
          } catch (RuntimeException e) {
            LOG.debug("A chore failed, and will be tried again", e);
          }
        };
    var _ = chores.scheduleWithFixedDelay(guarded, CHORE_MILLIS, CHORE_MILLIS, MILLISECONDS);
  }

  public BindableService service() {
    return service;
  }

  public BuildTurns turns() {
    return turns;
  }

  /** Reads a FASTA file, plain or gzipped, and leaves the stream open. */
  public GenomeReceipt uploadGenome(InputStream raw, String fileName) {
    return staging.genome(Form.TEXT, raw, fileName);
  }

  /** Reads what {@link org.seqshard.index.bins.PackedFasta} wrote. */
  public GenomeReceipt uploadPackedGenome(InputStream raw, String fileName) {
    return staging.genome(Form.PACKED, raw, fileName);
  }

  public TrackReceipt uploadTrack(
      InputStream raw, String fileName, RegionOptions options, TrackTarget target) {
    return staging.track(raw, fileName, options, target);
  }

  /**
   * Returns once the change is acknowledged, which uses up its uploads.
   *
   * @param since a version after which its samples must not have changed. Without one, they must be
   *     new.
   */
  public Outcome commit(Change change, Optional<Long> since) {
    ChangeRules.check(change);
    Outcome outcome = new Coordinator(change, since, tools, turns, holders).run();
    discard(change.uploads());
    return outcome;
  }

  public void discard(List<String> uploads) {
    holders.discard(uploads.stream().map(Receipts::parse).toList());
  }

  /**
   * Takes removed and replaced samples off every disk, which ends all earlier versions. Waits this
   * long for the old files to be deleted.
   *
   * @param sinceIndex a state after which there must have been no removal, purge, or change of pins
   *     or of how many versions are kept
   */
  public PurgeReport purge(boolean endPins, int waitSeconds, Optional<Long> sinceIndex) {
    return new Purge(tools, turns).run(endPins, waitSeconds, sinceIndex.orElse(Long.MAX_VALUE));
  }

  /** Waits until any files of an earlier release have been rewritten. */
  public void awaitMigration() {
    new Migration(tools, turns).await();
  }

  public PurgeReport verifyPurge(int waitSeconds) {
    return new Purge(tools, turns).verify(waitSeconds);
  }

  /** Writes a sample's FASTA file. Asks for the stream only once the sample has been found. */
  public void exportGenome(String sample, Supplier<OutputStream> out) {
    exports.write(sample, out);
  }

  @Override
  public void close() {
    chores.shutdownNow();
    staging.close();
    workers.close();
    readers.close();
  }
}
