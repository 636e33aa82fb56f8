package org.seqshard.ingest.upload;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.RegionReader;
import org.seqshard.formats.regions.RegionSummary;
import org.seqshard.index.bins.ContigRoom;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.Guide;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.ingest.export.StoredSample;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Upload;

/** Reads the files that clients send, a few at a time, and keeps them as uploads. */
public final class Staging implements AutoCloseable {
  /** Two on one core, so that a slow sender leaves it busy; at most as many as the heap holds. */
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private static final int MOST_WAITING = 32;
  private static final int LABEL_CHARS = 100;

  private final Catalog catalog;
  private final Guide guide;
  private final Uploads uploads;
  private final Parts parts;
  private final Path scratch;
  private final Workers workers = new Workers("upload", AT_ONCE);
  private final Semaphore places = new Semaphore(AT_ONCE + MOST_WAITING);

  private interface Work<T> {
    T run(Workspace workspace) throws IOException;
  }

  private record TrackFile(InputStream raw, String name, RegionOptions options) {}

  /** The sample as errors name it, and its {@link SampleRecord#getCut cut}. */
  private record Target(String label, String cut, Directory directory) {}

  public Staging(Catalog catalog, Guide guide, Uploads uploads, Parts parts, Path scratch) {
    this.catalog = catalog;
    this.guide = guide;
    this.uploads = uploads;
    this.parts = parts;
    this.scratch = scratch;
  }

  public GenomeReceipt genome(GenomeStager.Form form, InputStream raw, String fileName) {
    int radius = catalog.current().settings().getBinRadius();
    return admit(
        workspace -> {
          var staged = GenomeStager.stage(form, raw, fileName, radius, guide, workspace.store());
          var upload =
              Upload.newBuilder()
                  .setFile(staged.file())
                  .setDigest(staged.digest())
                  .setContigs(staged.contigs())
                  .setBases(staged.bases())
                  .setVersion(catalog.current().version())
                  .setLabel(Ascii.truncate(fileName, LABEL_CHARS, "..."));
          return new GenomeReceipt(
              Receipts.of(uploads.add(upload, workspace)), staged.contigs(), staged.bases());
        });
  }

  public TrackReceipt track(
      InputStream raw, String fileName, RegionOptions options, TrackTarget target) {
    var file = new TrackFile(raw, fileName, options);
    return admit(
        workspace ->
            switch (target) {
              case TrackTarget.OfUpload upload -> trackOfUpload(file, upload, workspace);
              case TrackTarget.OfSample(String name) -> trackOfSample(file, name, workspace);
            });
  }

  private TrackReceipt trackOfUpload(
      TrackFile file, TrackTarget.OfUpload target, Workspace workspace) throws IOException {
    Upload genome = Receipts.parse(target.upload(), FileKind.STAGED_GENOME);
    String label = Objects.requireNonNullElse(target.sample(), genome.getLabel());
    try (var _ = ContigRoom.of(genome.getContigs())) {
      return stage(
          file, new Target(label, genome.getFile().getName(), directoryOf(genome)), workspace);
    }
  }

  private TrackReceipt trackOfSample(TrackFile file, String name, Workspace workspace)
      throws IOException {
    try (StateHold pin = catalog.pin()) {
      SampleRecord sample = pin.state().dataset().sample(name);
      try (var _ = ContigRoom.of(sample.getContigs())) {
        Directory directory =
            new StoredSample(catalog, parts, pin.state(), sample.getId()).directory();
        return stage(file, new Target(name, sample.getCut(), directory), workspace);
      }
    }
  }

  private TrackReceipt stage(TrackFile file, Target genome, Workspace workspace)
      throws IOException {
    int halo = catalog.current().settings().getHalo();
    var contigs = ContigLengths.of(genome.label(), genome.directory().lengths());
    try (var stager = new TrackStager(genome.directory().bins(), halo, workspace.store())) {
      RegionSummary summary =
          RegionReader.read(file.raw(), file.name(), file.options(), contigs, stager);
      TrackStager.Staged staged = stager.finish();
      var upload =
          Upload.newBuilder()
              .setFile(staged.file())
              .setDigest(staged.digest())
              .setRegions(staged.regions())
              .setLongestRegion(staged.longest())
              .setCut(genome.cut());
      return new TrackReceipt(
          Receipts.of(uploads.add(upload, workspace)), staged.regions(), summary.skipped());
    }
  }

  private Directory directoryOf(Upload genome) {
    if (!catalog.current().nodes().containsKey(genome.getNode())) {
      throw Receipts.lost(List.of(genome));
    }
    var request = PartsRequest.newBuilder().setDirectory(genome);
    try (Parts.Pulled pulled = parts.pull(Map.of(genome.getNode(), request.build()))) {
      return Directory.read(pulled.only().getFirst());
    } catch (SeqshardException e) {
      throw NodeCalls.culprit(e).isPresent() ? Receipts.lost(List.of(genome)) : e;
    }
  }

  private <T> T admit(Work<T> work) {
    if (!places.tryAcquire()) {
      throw new SeqshardException(
          ErrorCode.OVERLOADED, "This node is busy with other uploads. Try again, or try another.");
    }
    try {
      return workers.run(() -> inWorkspace(work));
    } finally {
      places.release();
    }
  }

  private <T> T inWorkspace(Work<T> work) throws IOException {
    var workspace = Workspace.within(scratch);
    try {
      return work.run(workspace);
    } catch (IOException | RuntimeException | Error e) {
      workspace.close();
      throw e;
    }
  }

  @Override
  public void close() {
    workers.close();
  }
}
