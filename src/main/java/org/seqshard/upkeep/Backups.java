package org.seqshard.upkeep;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Losses;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.replica.Assigner;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.Command;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.RestoreSamples;
import org.seqshard.wire.RestoreVersion;
import org.seqshard.wire.SampleRecord;

/** The cluster's side of backup and restore. Both travel as a {@link BackupStream}. */
public record Backups(Catalog catalog, FileStore store, FileCopy copy, BuildTurns turns) {
  private static final int SAMPLE_BYTES_A_COMMAND = 4 << 20;

  private record Received(Range range, List<Holder> holders) {
    NewRange toNew() {
      return NewRange.newBuilder()
          .setKind(range.getKind())
          .setSection(range.getSection())
          .setGroup(range.getGroup())
          .setLow(range.getLow())
          .setHigh(range.getHigh())
          .addAllFiles(range.getFilesList())
          .addAllHolders(holders)
          .build();
    }
  }

  /** Writes a version, by default the newest, without the files that the receiver has. */
  public void write(Optional<String> version, Set<String> had, OutputStream out)
      throws IOException {
    try (StateHold hold = catalog.hold()) {
      CatalogState state = hold.state();
      manifest(state, version.map(state::versionNamed).orElse(state.version()))
          .writeDelimitedTo(out);
      WritableByteChannel channel = Channels.newChannel(out);
      Set<String> skipped = new HashSet<>(had);
      for (Range range : state.ranges()) {
        for (FileRef file : range.getFilesList()) {
          if (skipped.add(file.getName())) {
            copy.read(
                file,
                () -> catalog.holdersOf(range),
                chunk -> {
                  try {
                    channel.write(chunk);
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                });
          }
        }
      }
    }
  }

  private static BackupManifest manifest(CatalogState state, long version) {
    if (version == 0) {
      throw new SeqshardException(ErrorCode.CONFLICT, "Version 0 has no data to back up.");
    }
    return BackupManifest.newBuilder()
        .setCluster(state.head().getCluster())
        .setVersion(version)
        .addAllHistory(Recovery.history(state.head()))
        .setSettings(state.settings())
        .addAllRanges(
            state.ranges().stream().map(r -> r.toBuilder().clearReplicas().build()).toList())
        .addAllSamples(state.dataset(version).samples())
        .setNextSampleId(state.nextSampleId())
        .setNextGeneration(state.nextGeneration())
        .setCountsAllLosses(true)
        .setPurged(version == state.version() && state.unpurgedSamples() == 0)
        .build();
  }

  /**
   * Gives an empty cluster the version in a stream that has every range's files. All or nothing.
   */
  public long restore(InputStream in, OpenChange open) {
    return open.make(() -> Uncheck.get(() -> fill(in, open)), made -> made).getVersion();
  }

  private ChangeOutcome fill(InputStream in, OpenChange open) throws IOException {
    // The hold keeps a drain waiting, since any node may have files of the restore.
    try (var turn = turns.take();
        var _ = catalog.hold()) {
      CatalogState state = catalog.current();
      BackupManifest manifest = BackupStream.readManifest(in);
      long backup = fingerprint(manifest);
      if (state.isJustRestoredFrom(backup, manifest.getVersion())) {
        return open.confirm(state, state.version());
      }
      requireEmpty(state);
      var restore =
          RestoreVersion.newBuilder()
              .setBuild(turn.id())
              .setBackup(backup)
              .setVersion(manifest.getVersion())
              .setSettings(manifest.getSettings())
              .setEarlierSamples(manifest.getSamplesCount())
              .setNextSampleId(manifest.getNextSampleId())
              .setPurged(
                  manifest.getPurged()
                      && (manifest.getCountsAllLosses()
                          || Losses.edited(manifest.getSamplesList()) == 0))
              .setNextGeneration(manifest.getNextGeneration());
      var assigner = new Assigner(Placement.of(state, catalog::downFor));
      List<Received> received = new ArrayList<>();
      for (RangeKind kind : List.of(RangeKind.BIN_RANGE, RangeKind.SUFFIX_RANGE)) {
        List<Range> ranges =
            manifest.getRangesList().stream().filter(r -> r.getKind() == kind).toList();
        for (Range range : assigner.place(ranges)) {
          try {
            received.add(receive(in, range, turn.id()));
          } catch (UncheckedIOException e) {
            throw FullDisk.caused(e) ? FullDisk.ownRefusal(e) : e;
          }
        }
      }
      sendSamples(manifest.getSamplesList(), turn.id());
      return Tries.run(
          () -> {
            received.replaceAll(range -> withEnoughCopies(range, turn.id()));
            restore.clearRanges().addAllRanges(Lists.transform(received, Received::toNew));
            return passing(() -> open.submit(Command.newBuilder().setRestoreVersion(restore)));
          });
    }
  }

  /** A refusal only means that the cluster has moved on. The next try tells if that is for good. */
  private static <T> T passing(Supplier<T> command) {
    try {
      return command.get();
    } catch (SeqshardException e) {
      throw e.code() == ErrorCode.CONFLICT
          ? new SeqshardException(ErrorCode.UNAVAILABLE, e.getMessage(), e)
          : e;
    }
  }

  private static long fingerprint(BackupManifest manifest) throws IOException {
    var digest = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    manifest.writeTo(digest);
    return digest.hash().asLong();
  }

  /** These commands make no change, so one whose outcome is unknown is only a failure. */
  private void sendSamples(List<SampleRecord> samples, long build) {
    for (int next = 0; next < samples.size(); ) {
      var some = RestoreSamples.newBuilder().setBuild(build);
      for (long bytes = 0; bytes < SAMPLE_BYTES_A_COMMAND && next < samples.size(); next++) {
        some.addSamples(samples.get(next));
        bytes += samples.get(next).getSerializedSize();
      }
      Outcome outcome = catalog.submit(Command.newBuilder().setRestoreSamples(some));
      if (outcome instanceof Outcome.Unknown(var reason)) {
        throw new SeqshardException(ErrorCode.NO_QUORUM, reason);
      }
      var _ = passing(outcome::orThrow);
    }
  }

  private static void requireEmpty(CatalogState state) {
    if (!state.wasNeverLoaded()) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          "This cluster is at version %d. A backup can only be restored into a new cluster."
              .formatted(state.version()));
    }
  }

  private Received receive(InputStream in, Range range, long build) throws IOException {
    for (FileRef file : range.getFilesList()) {
      BackupStream.readFile(in, file, store);
      // Says so if the backup is in another format, where a fetch would only miss the file.
      var _ = store.open(file);
    }
    return Tries.run(() -> spread(range, build));
  }

  private Received spread(Range range, long build) {
    List<FileRef> files = range.getFilesList();
    var request = FetchRequest.newBuilder().addAllFiles(files).setClaim(build);
    List<Holder> holders = new Holders(catalog, copy).ofRestored(range, request);
    // This node's disk need not have room for the whole backup.
    files.forEach(file -> copy.claims().deleteUnlessClaimed(file.getName(), build));
    return new Received(range, holders);
  }

  /** A holder may since have been drained, stopped or started again. */
  private Received withEnoughCopies(Received earlier, long build) {
    CatalogState state = catalog.current();
    var placement = Placement.of(state, catalog::downFor);
    List<Holder> sound =
        earlier.holders.stream()
            .filter(h -> placement.isUp(h.getNode()) && placement.mayHold(h.getNode()))
            .filter(h -> state.holder(h.getNode()).equals(h))
            .toList();
    if (sound.size() >= state.settings().getMinCopies()) {
      return new Received(earlier.range, sound);
    }
    var back =
        FetchRequest.newBuilder()
            .addAllFiles(earlier.range.getFilesList())
            .addAllSources(Lists.transform(earlier.holders, Holder::getNode));
    copy.fetch(catalog.self().getNode(), back.build());
    return spread(earlier.range, build);
  }
}
