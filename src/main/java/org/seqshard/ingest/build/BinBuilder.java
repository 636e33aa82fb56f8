package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.ingest.transfer.BuildSpaces.Site;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Slice;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.SliceHead;
import org.seqshard.wire.TaskResult;

/** Makes the new files of a bin range that a build has given to this node. */
public final class BinBuilder {
  private static final Comparator<SampleBins> BY_NEXT_KEY =
      Comparator.<SampleBins>comparingInt(bins -> bins.records().nextKey())
          .thenComparingInt(SampleBins::sample);

  private final Catalog catalog;
  private final FileStore store;
  private final Parts parts;
  private final Workers workers;

  private record SampleBins(int sample, BinRecords records) {}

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
      return workers
          .run(() -> build(range, slices.all(), task, site))
          .setPullMillis(pullMillis)
          .build();
    }
  }

  /** Staged files are in the node's store like the others, so that they are copied the same way. */
  private TaskResult.Builder build(Range range, List<Slice> staged, BinTask task, Site site) {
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
      List<StoredFile> existing, List<Slice> staged, SuffixSorter sorter, Site site) {
    var waiting = new PriorityQueue<>(BY_NEXT_KEY);
    List<TrackSlice> tracks = new ArrayList<>();
    SortedMap<Integer, MemorySegment> directories = new TreeMap<>();
    for (Slice slice : staged) {
      SliceHead head = slice.head();
      if (head.getDirectory()) {
        directories.put(head.getSample(), slice.bytes());
      } else if (!head.getTrack().isEmpty()) {
        tracks.add(
            new TrackSlice(head.getTrack(), head.getSample(), head.getGeneration(), slice.bytes()));
      } else if (slice.bytes().byteSize() > 0) {
        waiting.add(new SampleBins(head.getSample(), new BinRecords(slice.bytes())));
      }
    }
    try (var builder = new BinRangeBuilder(existing, store, sorter::add)) {
      while (!waiting.isEmpty()) {
        site.ended().check();
        SampleBins next = waiting.remove();
        builder.add(next.sample(), next.records().next());
        if (next.records().hasNext()) {
          waiting.add(next);
        }
      }
      List<FileRef> files = new ArrayList<>(builder.finish(tracks));
      DirectoryFiles.write(directories, store).ifPresent(files::add);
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
