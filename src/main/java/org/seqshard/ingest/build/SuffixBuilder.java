package org.seqshard.ingest.build;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Stopwatch;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.Cancellation;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.PendingFile;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.transfer.BuildSpaces.Site;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.Staged;
import org.seqshard.wire.TaskResult;

/** This node's tasks in the distributed sort of a build's new suffixes. */
public record SuffixBuilder(String self, FileStore store, Parts parts, Workers workers) {

  /** Merges the range's share of its section's staged files into one run. */
  TaskResult run(List<Staged> staged, Range range, Site site, Cancellation stop) {
    var pulling = Stopwatch.createStarted();
    List<StoredFile> inputs = new ArrayList<>();
    List<Parts.Want> wants = new ArrayList<>();
    staged.stream()
        .collect(
            groupingBy(
                Staged::getNodesList, Collectors.mapping(Staged::getFile, Collectors.toList())))
        .forEach(
            (nodes, files) -> {
              if (nodes.contains(self)) {
                inputs.addAll(store.open(files));
              } else {
                var request = PartsRequest.newBuilder();
                request
                    .getSuffixesBuilder()
                    .addAllFiles(files)
                    .setLow(range.getLow())
                    .setHigh(range.getHigh());
                wants.add(new Parts.Want(nodes, request.build()));
              }
            });
    if (store.folder().toFile().getUsableSpace()
        < 2 * inputs.stream().mapToLong(StoredFile::size).sum()) {
      // The pieces that those were sorted from are as large, and keep their space while mapped.
      store.unmapDeleted();
    }
    try (Parts.Pulled pulled = parts.pull(wants);
        var slices = Workspace.within(site.store().folder())) {
      var result = TaskResult.newBuilder().setPullMillis(pulling.elapsed().toMillis());
      workers
          .run(
              () -> {
                stop.check();
                IntStream.range(0, wants.size())
                    .mapToObj(want -> pulled.of(want).getFirst())
                    .filter(slice -> slice.byteSize() > 0)
                    .forEach(slice -> inputs.add(asFile(slice, slices.store())));
                return BulkMemory.OF_HEAP.untilDone(
                    () -> SuffixRuns.merge(inputs, range.getLow(), range.getHigh(), store));
              })
          .ifPresent(result::addFiles);
      return result.build();
    }
  }

  private static StoredFile asFile(MemorySegment whole, FileStore slices) {
    try (PendingFile file = slices.receive()) {
      file.write(whole);
      var ref = FileRef.newBuilder().setKind(FileKind.STAGED_SUFFIXES).setBytes(whole.byteSize());
      return slices.open(ref.setName(file.publish()).build());
    }
  }
}
