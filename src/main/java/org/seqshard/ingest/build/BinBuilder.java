package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.ingest.transfer.BuildSpaces.Site;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.StagedSlices;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.TaskResult;

/** Makes the new files of a bin range that a build has given to this node. */
public final class BinBuilder {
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

  TaskResult run(BinTask task, Range range, Site site) {
    if (!task.getPurge()) {
      store.requireRoomForLoad();
    }
    var pulling = Stopwatch.createStarted();
    try (var slices = new StagedSlices(range, task.getAdditionsList(), parts)) {
      long pullMillis = pulling.elapsed().toMillis();
      return workers.run(() -> build(range, slices, task, site)).setPullMillis(pullMillis).build();
    }
  }

  /** Staged files are in the node's store like the others, so that they are copied the same way. */
  private TaskResult.Builder build(Range range, StagedSlices staged, BinTask task, Site site) {
    site.ended().check();
    List<StoredFile> existing = store.open(range.getFilesList());
    try (var sorter = new SuffixSorter(catalog.current().settings().getStride(), store)) {
      var result = TaskResult.newBuilder();
      result.addAllFiles(
          task.getPurge()
              ? rebuild(existing, task.getIndex(), sorter)
              : extend(existing, staged, sorter, site));
      sorter
          .finish()
          .ifPresent(
              file ->
                  result.addStaged(file).setSuffixEntries(SuffixRuns.entries(store.open(file))));
      return result;
    }
  }

  private List<FileRef> extend(
      List<StoredFile> existing, StagedSlices staged, SuffixSorter sorter, Site site) {
    try (var builder = new BinRangeBuilder(existing, store, sorter::add)) {
      staged.forEachBin(
          (text, sample) -> {
            site.ended().check();
            builder.add(sample, text);
          });
      List<FileRef> files = new ArrayList<>(builder.finish(staged.tracks()));
      DirectoryFiles.write(staged.directories(), store).ifPresent(files::add);
      return files;
    }
  }

  private List<FileRef> rebuild(List<StoredFile> existing, long index, SuffixSorter sorter) {
    CatalogState state = catalog.awaitIndex(index);
    var shown =
        new VisibleRecords(state.awaitsMigration() ? state.samples() : state.dataset().samples());
    List<FileRef> files =
        BinRangeFiles.rebuild(
            existing, shown.samples(), shown, shown.holders(), store, sorter::add);
    // As after a merge: damage that came after a check would get fresh checksums.
    existing.forEach(StoredFile::checkWhole);
    return files;
  }
}
