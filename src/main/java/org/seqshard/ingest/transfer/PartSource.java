package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.toSet;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.wire.Addition;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.SliceHead;

/** Finds on this node the parts that a {@link PartsRequest} asks for. */
public final class PartSource {
  private static final MemorySegment NO_BYTES = MemorySegment.ofArray(new byte[0]);

  private final FileStore store;
  private final Uploads uploads;
  private final BuildSpaces sites;
  private final Workers workers;

  /** Apart from the workers, so that an export does not wait for a build. */
  private final Workers readers;

  public PartSource(
      FileStore store, Uploads uploads, BuildSpaces sites, Workers workers, Workers readers) {
    this.store = store;
    this.uploads = uploads;
    this.sites = sites;
    this.workers = workers;
    this.readers = readers;
  }

  public List<MemorySegment> read(PartsRequest request) {
    return switch (request.getPartsCase()) {
      case UPLOADS -> Slice.toParts(slices(request.getUploads()));
      case DIRECTORY -> List.of(new StagedGenome(uploads.open(request.getDirectory())).directory());
      case SUFFIXES -> suffixes(request.getSuffixes());
      case STORED -> stored(request.getStored());
      case PARTS_NOT_SET -> List.of();
    };
  }

  private List<Slice> slices(PartsRequest.Slices request) {
    List<Slice> slices = new ArrayList<>();
    for (Addition addition : request.getSupply().getAdditionsList()) {
      StoredFile file = uploads.open(addition.getUpload());
      request.getRangesList().forEach(range -> slices.addAll(cut(addition, file, range)));
    }
    Set<Integer> wanted =
        request.getRangesList().stream().map(r -> (int) r.getLow().getKey()).collect(toSet());
    for (FileRef relayed : request.getSupply().getFilesList()) {
      Slice.read(sites.of(request.getBuild()).store().open(relayed)).stream()
          .filter(slice -> wanted.contains(slice.head().getRange()))
          .forEach(slices::add);
    }
    return slices;
  }

  private static List<Slice> cut(Addition addition, StoredFile file, Range range) {
    int low = (int) range.getLow().getKey();
    int high = (int) range.getHigh().getKey();
    var head = SliceHead.newBuilder().setRange(low).setSample(addition.getSample());
    if (!addition.getTrack().isEmpty()) {
      head.setTrack(addition.getTrack()).setGeneration(addition.getGeneration());
      return List.of(new Slice(head.build(), new StagedTrack(file).slice(low, high)));
    }
    var genome = new StagedGenome(file);
    var bins = new Slice(head.build(), genome.slice(low, high));
    int key = DirectoryFiles.keyOf(addition.getSample());
    return low <= key && key < high
        ? List.of(bins, new Slice(head.setDirectory(true).build(), genome.directory()))
        : List.of(bins);
  }

  private List<MemorySegment> suffixes(PartsRequest.Slices request) {
    FileStore staged = sites.of(request.getBuild()).store();
    List<StoredFile> files = staged.open(request.getSupply().getFilesList());
    // The slices stay mapped after their files are deleted.
    try (var slices = Workspace.within(staged.folder())) {
      return workers.run(
          () ->
              request.getRangesList().stream()
                  .map(range -> slice(files, range, slices.store()))
                  .toList());
    }
  }

  private static MemorySegment slice(List<StoredFile> files, Range range, FileStore slices) {
    return SuffixRuns.slice(files, range.getLow(), range.getHigh(), slices)
        .map(slice -> slices.open(slice).whole())
        .orElse(NO_BYTES);
  }

  private List<MemorySegment> stored(PartsRequest.Stored request) {
    List<StoredFile> files = store.open(request.getFilesList());
    int sample = request.getSample();
    if (request.getKeysCount() == 0) {
      return List.of(
          Optional.ofNullable(DirectoryFiles.list(files).get(sample))
              .map(DirectoryFiles.Stored::read)
              .orElseThrow(() -> absent("the directory", sample)));
    }
    return readers.run(
        () -> {
          var range = BinRange.open(files);
          List<MemorySegment> parts = new ArrayList<>();
          for (int i = 0; i < request.getKeysCount(); i++) {
            BinText text =
                range
                    .text(request.getKeys(i), sample, request.getOrdinals(i))
                    .orElseThrow(() -> absent("a bin", sample));
            parts.add(MemorySegment.ofArray(BinRecords.encode(text)));
          }
          return parts;
        });
  }

  private static SeqshardException absent(String what, int sample) {
    return new SeqshardException(
        ErrorCode.INTERNAL, "A range lacks %s of sample %d.".formatted(what, sample));
  }
}
