package org.seqshard.upkeep;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.Calls;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.regions.RegionIndex.Content;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.wire.CheckReply;
import org.seqshard.wire.CheckRequest;
import org.seqshard.wire.CheckerGrpc;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;

/** Checks this node's copies of ranges, for a {@link ClusterCheck}. */
public final class CheckService extends CheckerGrpc.CheckerImplBase {
  private final Catalog catalog;
  private final FileStore store;

  public CheckService(Catalog catalog, FileStore store) {
    this.catalog = catalog;
    this.store = store;
  }

  @Override
  public void check(CheckRequest request, StreamObserver<CheckReply> reply) {
    // Minutes of work, on a thread that the system can preempt.
    Thread.ofPlatform()
        .daemon()
        .name("check")
        .start(() -> Calls.answerNow(reply, () -> check(request)));
  }

  private CheckReply check(CheckRequest request) {
    var reply = CheckReply.newBuilder();
    Set<Content> narrow = new HashSet<>();
    for (Range range : request.getRangesList()) {
      for (String problem : problemsOrFailure(range, request.getSamplesList(), narrow)) {
        reply.addProblems("Range %d: %s".formatted(range.getId(), problem));
      }
    }
    for (SampleRecord sample : catalog.current().dataset().samples()) {
      sample
          .getTracksMap()
          .forEach(
              (name, track) -> {
                if (narrow.contains(new Content(name, sample.getId(), track.getGeneration()))) {
                  reply.addFlaws(
                      "Track \"%s\" of sample \"%s\" was stored with too small a halo, so joins miss rows. Replace it with an empty file, and then with its own."
                          .formatted(name, sample.getName()));
                }
              });
    }
    // Files first, so that the state is no older than any of them.
    List<String> files = store.names();
    return reply.setLeftoverFiles(catalog.current().inNoRange(files).size()).build();
  }

  /** One range that cannot be read must not keep the others from being checked. */
  private List<String> problemsOrFailure(Range range, List<Integer> samples, Set<Content> narrow) {
    try {
      return problems(range, samples, narrow);
    } catch (RuntimeException | InternalError e) {
      return List.of("It could not be read: " + e);
    }
  }

  /** Also adds the range's tracks that have too small a halo. */
  private List<String> problems(Range range, List<Integer> samples, Set<Content> narrow) {
    List<String> problems = new ArrayList<>();
    List<StoredFile> files = new ArrayList<>();
    for (FileRef file : range.getFilesList()) {
      try {
        files.add(store.verify(file));
      } catch (SeqshardException e) {
        problems.add(e.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      return problems;
    }
    var regions = files.stream().filter(file -> file.ref().getKind() == FileKind.REGIONS).toList();
    narrow.addAll(RegionIndex.open(regions).narrowerThan(catalog.current().settings().getHalo()));
    return range.getKind() == RangeKind.BIN_RANGE
        ? missingDirectories(range, files, samples)
        : files.stream()
            .filter(run -> !SuffixRuns.ascendsWithin(run, range.getLow(), range.getHigh()))
            .map(run -> "Run " + run.ref().getName() + " is out of order or out of bounds.")
            .toList();
  }

  private static List<String> missingDirectories(
      Range range, List<StoredFile> files, List<Integer> samples) {
    Set<Integer> present = DirectoryFiles.list(files).keySet();
    return samples.stream()
        .filter(id -> DirectoryFiles.keyOf(id) >= range.getLow().getKey())
        .filter(id -> DirectoryFiles.keyOf(id) < range.getHigh().getKey())
        .filter(id -> !present.contains(id))
        .map(id -> "The directory of the sample with id " + id + " is missing.")
        .toList();
  }
}
