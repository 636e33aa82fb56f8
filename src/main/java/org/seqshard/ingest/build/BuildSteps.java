package org.seqshard.ingest.build;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Groups;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.table.Build;
import org.seqshard.ingest.table.BuildWidth;
import org.seqshard.ingest.table.Made;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.Bound;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleTask;
import org.seqshard.wire.Stage;
import org.seqshard.wire.SuffixTask;

/** The stages of a build, in order. */
public record BuildSteps(Build build, CatalogState parent) {
  private static final int SAMPLES_A_RANGE = 64;

  /** Returns the commit's changes to ranges. */
  public CommitVersion run(BinTask task) {
    boolean first = parent.ranges().isEmpty();
    List<Range> binRanges = first ? firstBinRanges(task) : parent.ranges(RangeKind.BIN_RANGE);
    List<Made> bins = build.run("bins", binRanges, Stage.newBuilder().setBins(task).build());
    var sort = Stage.newBuilder().setSuffixes(SuffixTask.getDefaultInstance());
    bins.forEach(made -> sort.addAllStaged(made.staged()));
    List<Range> suffixRanges =
        first ? firstSuffixRanges(bins) : parent.ranges(RangeKind.SUFFIX_RANGE);
    var _ = build.run("suffixes", suffixRanges, sort.build());
    return build.finish();
  }

  /** Staged sizes say little, as most of a cohort's text is shared. Ranges split as they grow. */
  private List<Range> firstBinRanges(BinTask task) {
    var bases =
        task.getAdditionsList().stream()
            .mapToLong(a -> a.getUpload().getBases())
            .summaryStatistics();
    int count = BuildWidth.binRanges(parent, bases.getMax(), bases.getSum());
    return build.place(
        Range.newBuilder().setKind(RangeKind.BIN_RANGE),
        LongStream.rangeClosed(0, count)
            .mapToObj(i -> Bound.newBuilder().setKey(i * Candidate.KEYS / count).build())
            .toList());
  }

  /** Of equal sizes, and at most half full. */
  private List<Range> firstSuffixRanges(List<Made> bins) {
    long entries = bins.stream().mapToLong(made -> made.result().getSuffixEntries()).sum();
    int members = (int) parent.nodes().values().stream().filter(n -> !n.getDraining()).count();
    long bySize = 2 * SuffixRuns.bytesFor(entries) / parent.settings().getRangeBytes();
    int count =
        Math.toIntExact(Math.max(Groups.leastRanges(RangeKind.SUFFIX_RANGE, members), bySize));
    var task =
        SampleTask.newBuilder().setStep(Math.max(1, entries / ((long) SAMPLES_A_RANGE * count)));
    List<Bound> samples = new ArrayList<>();
    build
        .run(
            "samples",
            bins.stream().map(Made::range).toList(),
            Stage.newBuilder().setSamples(task).build())
        .forEach(made -> samples.addAll(made.result().getSamplesList()));
    List<Bound> bounds = new ArrayList<>(List.of(SuffixCuts.START));
    bounds.addAll(SuffixCuts.cuts(samples, count));
    bounds.add(SuffixCuts.END);
    return build.place(Range.newBuilder().setKind(RangeKind.SUFFIX_RANGE), bounds);
  }
}
