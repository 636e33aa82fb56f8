package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.InParallel;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.BuildSpaces.Site;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.ingest.transfer.Slice;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.FileList;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.SliceHead;
import org.seqshard.wire.TaskResult;

/** Makes the new files of the bin ranges that a build has given to this node. */
public final class BinBuilder {
  /** Bounds the scratch space, and the slices in the heap, of a node with many ranges. */
  private static final int RANGES_A_PULL = 8;

  private static final Comparator<SampleBins> BY_NEXT_KEY =
      Comparator.<SampleBins>comparingInt(bins -> bins.records().nextKey())
          .thenComparingInt(SampleBins::sample);

  private final Catalog catalog;
  private final FileStore store;
  private final FileCopy copy;
  private final BuildSpaces sites;
  private final Parts parts;
  private final Workers workers;

  private record SampleBins(int sample, BinRecords records) {}

  private record Built(List<FileRef> files, Optional<FileRef> suffixes) {}

  public BinBuilder(
      Catalog catalog,
      FileStore store,
      FileCopy copy,
      BuildSpaces sites,
      Parts parts,
      Workers workers) {
    this.catalog = catalog;
    this.store = store;
    this.copy = copy;
    this.sites = sites;
    this.parts = parts;
    this.workers = workers;
  }

  public TaskResult run(BinTask task) {
    if (!task.getPurge()) {
      store.requireRoomForLoad();
    }
    Site site = sites.of(task.getBuild());
    var result = TaskResult.newBuilder();
    for (List<Range> ranges : Lists.partition(task.getRangesList(), RANGES_A_PULL)) {
      var pulling = Stopwatch.createStarted();
      try (var slices = new StagedSlices(task.getBuild(), ranges, task.getSuppliesList(), parts)) {
        result.setPullMillis(result.getPullMillis() + pulling.elapsed().toMillis());
        InParallel.sideBySide(
                ranges, range -> workers.run(() -> build(range, slices.of(range), task, site)))
            .forEach(built -> report(built, site, result));
      }
    }
    return result.build();
  }

  /** Only gathers each range's slices into a file, for its builder to pull. */
  public TaskResult relay(BinTask task) {
    FileStore staged = sites.of(task.getBuild()).store();
    var result = TaskResult.newBuilder();
    List<Range> ranges = task.getRangesList();
    try (var slices = new StagedSlices(task.getBuild(), ranges, task.getSuppliesList(), parts)) {
      for (Range range : ranges) {
        result.addMadeBuilder().addFiles(workers.run(() -> Slice.write(slices.of(range), staged)));
      }
    }
    return result.build();
  }

  private static void report(Built built, Site site, TaskResult.Builder result) {
    result.addMade(FileList.newBuilder().addAllFiles(built.files()));
    if (built.suffixes().isPresent()) {
      FileRef suffixes = built.suffixes().get();
      result.addStagedSuffixes(suffixes);
      result.setSuffixEntries(
          result.getSuffixEntries() + SuffixRuns.entries(site.store().open(suffixes)));
    }
  }

  private Built build(Range range, List<Slice> staged, BinTask task, Site site) {
    List<StoredFile> existing = store.open(range.getFilesList());
    try (var sorter = new SuffixSorter(catalog.current().settings().getStride(), site.store())) {
      List<FileRef> files =
          task.getPurge()
              ? rebuild(existing, task.getIndex(), sorter)
              : extend(existing, staged, sorter, site);
      // Claims the files, which keeps clean-up off them until they are copied.
      copy.fetch(catalog.self().getNode(), files, List.of(), task.getBuild());
      return new Built(files, sorter.finish());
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
