package org.seqshard.ingest.transfer;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.wire.PartsRequest;

/** Finds on this node the parts that a {@link PartsRequest} asks for. */
public final class PartSource {
  private static final MemorySegment NO_BYTES = MemorySegment.ofArray(new byte[0]);

  private final FileStore store;
  private final Uploads uploads;
  private final Path scratch;

  /** Apart from the builders, so that an export or a pull does not wait for a task. */
  private final Workers readers;

  public PartSource(FileStore store, Uploads uploads, Path scratch, Workers readers) {
    this.store = store;
    this.uploads = uploads;
    this.scratch = scratch;
    this.readers = readers;
  }

  public List<MemorySegment> read(PartsRequest request) {
    return switch (request.getPartsCase()) {
      case UPLOADS -> uploads.slices(request.getUploads(), scratch);
      case STRETCHES -> uploads.templates().stretches(request.getStretches());
      case WHOLE_UPLOADS ->
          request.getWholeUploads().getUploadsList().stream()
              .map(u -> uploads.open(u).whole())
              .toList();
      case WHOLE_TEMPLATE -> List.of(uploads.templates().open(request.getWholeTemplate()).whole());
      case DIRECTORY -> List.of(new StagedGenome(uploads.open(request.getDirectory())).directory());
      case SUFFIXES -> suffixes(request.getSuffixes());
      case STORED -> stored(request.getStored());
      case PARTS_NOT_SET -> List.of();
    };
  }

  private List<MemorySegment> suffixes(PartsRequest.Suffixes request) {
    List<StoredFile> files = store.open(request.getFilesList());
    // The slice stays mapped after its file is deleted.
    try (var slices = Workspace.within(scratch)) {
      return List.of(
          readers
              .run(
                  () ->
                      SuffixRuns.slice(files, request.getLow(), request.getHigh(), slices.store()))
              .map(slice -> slices.store().open(slice).whole())
              .orElse(NO_BYTES));
    }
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
