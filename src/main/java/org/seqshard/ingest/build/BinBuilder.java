package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.range.NewSuffixes;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.text.NewText;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.StagedSlices;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.DescribeTask;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.Section;
import org.seqshard.wire.SectionRun;
import org.seqshard.wire.TaskResult;

/** Makes the new files of a bin range that a build has given to this node. */
public final class BinBuilder {
  private static final int SLICE_BYTES = 256;

  private final Catalog catalog;
  private final FileStore store;
  private final Parts parts;
  private final Workers workers;

  public BinBuilder(Catalog catalog, FileStore store, Parts parts, Workers workers) {
    this.catalog = catalog;
    this.store = store;
    this.parts = parts;
    this.workers = workers;
  }

  TaskResult run(BinTask task, Range range, Cancellation stop) {
    if (!task.getRebuild()) {
      store.requireRoomForLoad();
    }
    var pulling = Stopwatch.createStarted();
    try (var slices = new StagedSlices(range, task.getAdditionsList(), parts)) {
      long pullMillis = pulling.elapsed().toMillis();
      return work(() -> build(range, slices, task, stop)).setPullMillis(pullMillis).build();
    }
  }

  private <T> T work(Supplier<T> task) {
    return workers.run(() -> BulkMemory.OF_HEAP.untilDone(task));
  }

  /** Staged files are in the node's store like the others, so that they are copied the same way. */
  private TaskResult.Builder build(
      Range range, StagedSlices staged, BinTask task, Cancellation stop) {
    stop.check();
    WorkMemory.take((long) SLICE_BYTES * task.getAdditionsCount());
    List<StoredFile> existing = store.open(range.getFilesList());
    List<StoredFile> kept = task.getRebuild() ? List.of() : existing;
    MarksIndex marks = BinRange.open(kept).marks();
    try (var suffixes = new NewSuffixes(task.getSectionsList(), marks, stride(), store)) {
      List<FileRef> files =
          task.getRebuild()
              ? rebuild(existing, task, suffixes.newText())
              : extend(existing, staged, suffixes.newText(), stop);
      var after = BinRange.open(Stream.concat(kept.stream(), store.open(files).stream()).toList());
      return result(suffixes.finish(after))
          .addAllFiles(files)
          .setCoverage(NewSuffixes.coverage(after));
    }
  }

  TaskResult describe(DescribeTask task, Range range, Cancellation stop) {
    return work(
        () -> {
          stop.check();
          var whole = BinRange.open(store.open(range.getFilesList()));
          long rangeBytes = catalog.current().settings().getRangeBytes();
          var result = result(NewSuffixes.ofAll(whole, task, stride(), store));
          for (SectionRun.Builder run : result.getRunsBuilderList()) {
            int oneIn = NewSuffixes.share(task, run.getSection()).oneIn();
            run.setEntries(run.getEntries() * oneIn)
                .addAllSamples(
                    SuffixCuts.sampleForRanges(store.open(run.getFile()), rangeBytes / oneIn));
          }
          return result.build();
        });
  }

  private TaskResult.Builder result(Map<Section, FileRef> runs) {
    var result = TaskResult.newBuilder();
    runs.forEach(
        (section, file) -> {
          StoredFile run = store.open(file);
          result
              .addStaged(file)
              .addRunsBuilder()
              .setSection(section)
              .setFile(file)
              .setEntries(SuffixRuns.entries(run));
          if (LocalSuffixes.KINDS.containsValue(file.getKind())) {
            result.addFiles(file);
          }
        });
    return result;
  }

  private int stride() {
    return catalog.current().settings().getStride();
  }

  private List<FileRef> extend(
      List<StoredFile> existing, StagedSlices staged, NewText newText, Cancellation stop) {
    try (var builder = new BinRangeBuilder(existing, store, newText)) {
      staged.forEachBin(
          (text, sample) -> {
            stop.check();
            builder.add(sample, text);
          });
      List<FileRef> files = new ArrayList<>(builder.finish(staged.tracks()));
      DirectoryFiles.write(staged.directories(), store).ifPresent(files::add);
      return files;
    }
  }

  private List<FileRef> rebuild(List<StoredFile> existing, BinTask task, NewText newText) {
    var shown =
        new VisibleRecords(
            catalog.awaitIndex(task.getIndex()).samples().stream()
                .filter(
                    r -> r.getUntilVersion() == 0 || r.getUntilVersion() > task.getFirstVersion())
                .toList());
    List<FileRef> files =
        BinRangeFiles.rebuild(existing, shown.samples(), shown, shown.holders(), store, newText);
    // As after a merge: damage that came after a check would get fresh checksums.
    existing.forEach(StoredFile::checkWhole);
    return files;
  }
}
