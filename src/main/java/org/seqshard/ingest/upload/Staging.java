package org.seqshard.ingest.upload;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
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
import org.seqshard.index.delta.Template;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.StoredFile;
import org.seqshard.ingest.export.StoredSample;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Settings;
import org.seqshard.wire.Upload;

/** Reads the genomes and tracks that clients send, and keeps them as uploads. */
public final class Staging {
  private static final int LABEL_CHARS = 100;

  private final Catalog catalog;
  private final Guide guide;
  private final Uploads uploads;
  private final SecondCopies seconds;
  private final Parts parts;
  private final Path scratch;
  private final UploadQueue queue;

  private record TrackFile(InputStream raw, String name, RegionOptions options) {}

  /** The sample as errors name it, and its {@link SampleRecord#getCut cut}. */
  private record Target(String label, String cut, Directory directory, List<String> holders) {}

  public Staging(
      Catalog catalog,
      Guide guide,
      Uploads uploads,
      SecondCopies seconds,
      Parts parts,
      Path scratch,
      UploadQueue queue) {
    this.catalog = catalog;
    this.guide = guide;
    this.uploads = uploads;
    this.seconds = seconds;
    this.parts = parts;
    this.scratch = scratch;
    this.queue = queue;
  }

  /**
   * Stages a genome.
   *
   * @param template the name of the one that the genome's pieces copy from
   * @param secondUrl the node that the sender would like to hold a copy
   */
  public GenomeReceipt genome(
      GenomeStager.Form form,
      InputStream raw,
      String fileName,
      Optional<String> template,
      Optional<String> secondUrl) {
    Settings settings = catalog.current().settings();
    long purged = template.map(uploads.templates()::purgedBefore).orElse(0L);
    Optional<StoredFile> words = template.map(uploads.templates()::open);
    return queue.admit(
        scratch,
        workspace -> {
          Template text = words.map(Template::in).orElse(Template.NONE);
          var source = new GenomeStager.Source(form, raw, fileName, text);
          var staged =
              GenomeStager.stage(source, settings.getBinRadius(), guide, workspace.store());
          var upload =
              Upload.newBuilder()
                  .setFile(staged.file())
                  .setDigest(staged.digest())
                  .setCut(staged.cut())
                  .setContigs(staged.contigs())
                  .setBases(staged.bases())
                  .setVersion(catalog.current().version())
                  .setLabel(Ascii.truncate(fileName, LABEL_CHARS, "..."));
          words.ifPresent(
              file ->
                  upload
                      .getTemplateBuilder()
                      .setName(file.ref().getName())
                      .setBytes(file.size())
                      .setPurged(purged));
          upload.setSecondNode(
              seconds.choose(node -> secondUrl.equals(Optional.of(node.getHttpUrl()))));
          return new GenomeReceipt(
              keep(upload, settings, workspace), staged.contigs(), staged.bases());
        });
  }

  /** Returns the receipt. */
  private String keep(Upload.Builder staged, Settings settings, Workspace workspace) {
    Upload upload =
        staged
            .setBinRadius(settings.getBinRadius())
            .setHalo(settings.getHalo())
            .setNode(catalog.self().getNode())
            .setId(ThreadLocalRandom.current().nextLong())
            .build();
    uploads.add(upload, workspace);
    seconds.add(upload);
    return Receipts.of(upload);
  }

  public TrackReceipt track(
      InputStream raw, String fileName, RegionOptions options, TrackTarget target) {
    var file = new TrackFile(raw, fileName, options);
    return queue.admit(
        scratch,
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
    ContigRoom.await(genome.getContigs());
    return stage(
        file,
        new Target(label, genome.getCut(), directoryOf(genome), Uploads.holders(genome)),
        workspace);
  }

  private TrackReceipt trackOfSample(TrackFile file, String name, Workspace workspace)
      throws IOException {
    try (StateHold hold = catalog.hold()) {
      SampleRecord sample = hold.state().dataset().sample(name);
      ContigRoom.await(sample.getContigs());
      Directory directory =
          new StoredSample(catalog, parts, hold.state(), sample.getId()).directory();
      return stage(file, new Target(name, sample.getCut(), directory, List.of()), workspace);
    }
  }

  private TrackReceipt stage(TrackFile file, Target genome, Workspace workspace)
      throws IOException {
    Settings settings = catalog.current().settings();
    var contigs = ContigLengths.of(genome.label(), genome.directory().lengths());
    try (var stager =
        new TrackStager(genome.directory().bins(), settings.getHalo(), workspace.store())) {
      RegionSummary summary =
          RegionReader.read(file.raw(), file.name(), file.options(), contigs, stager);
      TrackStager.Staged staged = stager.finish();
      // A sample whose files have the same two holders costs a builder one call.
      boolean withGenome = genome.holders().contains(catalog.self().getNode());
      var upload =
          Upload.newBuilder()
              .setFile(staged.file())
              .setDigest(staged.digest())
              .setDigestAsWritten(staged.digestAsWritten())
              .setRegions(staged.regions())
              .setLongestRegion(staged.longest())
              .setCut(genome.cut())
              .setSecondNode(
                  seconds.choose(node -> withGenome && genome.holders().contains(node.getName())));
      return new TrackReceipt(
          keep(upload, settings, workspace), staged.regions(), summary.skipped());
    }
  }

  private Directory directoryOf(Upload genome) {
    // A receipt comes from a client, and must not make this node call an address of its choosing.
    List<String> holders =
        Uploads.holders(genome).stream().filter(catalog.current().nodes()::containsKey).toList();
    if (holders.isEmpty()) {
      throw Receipts.lost(List.of(genome));
    }
    var request = PartsRequest.newBuilder().setDirectory(genome);
    try (Parts.Pulled pulled = parts.pull(List.of(new Parts.Want(holders, request.build())))) {
      return Directory.read(pulled.only().getFirst());
    } catch (SeqshardException e) {
      throw NodeCalls.culprit(e).isPresent() ? Receipts.lost(List.of(genome)) : e;
    }
  }
}
