package org.seqshard.ingest.build;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.InParallel;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.PendingFile;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileList;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.SuffixSampleTask;
import org.seqshard.wire.SuffixTask;
import org.seqshard.wire.Supply;
import org.seqshard.wire.TaskResult;

/** This node's steps in the distributed sort of a build's new suffixes. */
public final class SuffixBuilder {
  private static final int RANGES_A_PULL = 8;
  private static final int COPY_STEP_BYTES = 1 << 20;

  private final String self;
  private final FileStore store;
  private final FileCopy copy;
  private final BuildSpaces sites;
  private final Parts parts;
  private final Workers workers;

  /** A range with its own node's files, and the slices that it pulled from the others. */
  private record Inputs(Range range, List<StoredFile> own, List<MemorySegment> pulled) {}

  public SuffixBuilder(
      String self,
      FileStore store,
      FileCopy copy,
      BuildSpaces sites,
      Parts parts,
      Workers workers) {
    this.self = self;
    this.store = store;
    this.copy = copy;
    this.sites = sites;
    this.parts = parts;
    this.workers = workers;
  }

  public TaskResult sample(SuffixSampleTask task) {
    var samples = TaskResult.newBuilder();
    for (StoredFile file : sites.of(task.getBuild()).store().open(task.getFilesList())) {
      samples.addAllSamples(SuffixCuts.sample(file, task.getStep()));
    }
    return samples.build();
  }

  public TaskResult run(SuffixTask task) {
    FileStore staged = sites.of(task.getBuild()).store();
    var result = TaskResult.newBuilder();
    Map<Boolean, List<Supply>> byIsOwn =
        task.getSuppliesList().stream().collect(partitioningBy(s -> s.getNode().equals(self)));
    List<Supply> others = byIsOwn.getOrDefault(false, List.of());
    List<StoredFile> own =
        byIsOwn.getOrDefault(true, List.of()).stream()
            .flatMap(supply -> staged.open(supply.getFilesList()).stream())
            .toList();
    for (List<Range> ranges : Lists.partition(task.getRangesList(), RANGES_A_PULL)) {
      try (Parts.Pulled pulled =
          parts.pull(task.getBuild(), ranges, others, PartsRequest.Builder::setSuffixes)) {
        List<Inputs> all = new ArrayList<>();
        for (Range range : ranges) {
          var slices = others.stream().map(s -> pulled.from(s.getNode()).get(all.size()));
          all.add(new Inputs(range, own, slices.toList()));
        }
        result.addAllMade(
            InParallel.sideBySide(all, inputs -> workers.run(() -> merge(inputs, task, staged))));
      }
    }
    return result.build();
  }

  private FileList merge(Inputs inputs, SuffixTask task, FileStore staged) {
    try (var slices = Workspace.within(staged.folder())) {
      List<StoredFile> files = new ArrayList<>(inputs.own());
      inputs.pulled().stream()
          .filter(slice -> slice.byteSize() > 0)
          .forEach(slice -> files.add(asFile(slice, slices.store())));
      Range range = inputs.range();
      Optional<FileRef> made;
      if (task.getRelay()) {
        made = SuffixRuns.slice(files, range.getLow(), range.getHigh(), staged);
      } else {
        made = SuffixRuns.merge(files, range.getLow(), range.getHigh(), store);
        copy.fetch(self, made.stream().toList(), List.of(), task.getBuild());
      }
      return FileList.newBuilder().addAllFiles(made.stream().toList()).build();
    }
  }

  private static StoredFile asFile(MemorySegment whole, FileStore slices) {
    try (PendingFile file = slices.receive()) {
      for (long at = 0; at < whole.byteSize(); at += COPY_STEP_BYTES) {
        file.write(
            whole.asSlice(at, Math.min(COPY_STEP_BYTES, whole.byteSize() - at)).asByteBuffer());
      }
      var ref = FileRef.newBuilder().setKind(FileKind.STAGED_SUFFIXES).setBytes(whole.byteSize());
      return slices.open(ref.setName(file.publish()).build());
    }
  }
}
