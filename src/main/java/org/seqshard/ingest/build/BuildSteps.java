package org.seqshard.ingest.build;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.replica.Groups;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.table.Build;
import org.seqshard.ingest.table.BuildWidth;
import org.seqshard.ingest.table.Made;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.wire.Addition;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.Bound;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Coverage;
import org.seqshard.wire.DescribeTask;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Section;
import org.seqshard.wire.SectionRun;
import org.seqshard.wire.Settings;
import org.seqshard.wire.Stage;
import org.seqshard.wire.Staged;
import org.seqshard.wire.SuffixTask;
import org.seqshard.wire.Upload;

/** The stages of a build, in order. */
public record BuildSteps(Build build, CatalogState parent) {
  /** From 200 human genomes to 9,000, the entries for variants grow about so many times. */
  private static final int VARIANTS_GROWTH = 8;

  /** To save room, about one of so many parts of the suffix array is staged at a time. */
  private static final int PASSES = 16;

  /** Its ranges are then cut by one in so many of the entries. */
  private static final int THINNING = 64;

  /** Returns the commit's changes to ranges. */
  public CommitVersion run(BinTask task) {
    requireCutBySettings(task);
    if (task.getSaveRoom()) {
      build.keepTasksAtReplicas();
    }
    boolean first = parent.ranges().isEmpty();
    List<Range> binRanges = first ? firstBinRanges(task) : parent.ranges(RangeKind.BIN_RANGE);
    ListMultimap<Section, Range> existing =
        Ranges.bySection(task.getRebuild() ? List.of() : parent.ranges());
    BinTask bins = task.toBuilder().addAllSections(existing.keySet()).build();
    List<Made> made = build.run("bins", binRanges, Stage.newBuilder().setBins(bins).build());
    List<Section> chosen =
        Sections.choose(existing.keySet(), coverage(made), sampleBases(task), parent.settings());
    List<Section> sections = task.getOneSection() ? Sections.of(Sections.NO_TRACK, false) : chosen;
    if (task.getSaveRoom()) {
      sortInPasses(binRanges, withoutGrowth(sections));
      return build.finish(Set.of());
    }
    List<Section> fresh = sections.stream().filter(one -> !existing.containsKey(one)).toList();
    List<SectionRun> runs = runs(made);
    if (!fresh.isEmpty()) {
      made = describe(binRanges, DescribeTask.newBuilder().addAllSections(fresh));
      runs.addAll(runs(made));
    }
    runs.removeIf(run -> !sections.contains(run.getSection()));
    List<Range> suffixRanges = new ArrayList<>();
    List<Range> unplaced = new ArrayList<>();
    for (Section section : sections) {
      List<SectionRun> own = runsOf(section, runs);
      if (fresh.contains(section)) {
        unplaced.addAll(firstSuffixRanges(section, own, 1));
      } else if (!own.isEmpty()) {
        suffixRanges.addAll(existing.get(section));
      }
    }
    Set<Section> dropped = Sets.difference(existing.keySet(), Set.copyOf(sections));
    if (!unplaced.isEmpty()) {
      suffixRanges.addAll(build.place(unplaced, dropped));
    }
    var _ = build.run("suffixes", suffixRanges, sortStage(runs, made));
    return build.finish(dropped);
  }

  /**
   * Turning deep can double the index, and a track's sections add half. The next load does that.
   */
  private List<Section> withoutGrowth(List<Section> chosen) {
    Set<Section> before = Ranges.bySection(parent.ranges()).keySet();
    if (Sections.areDeep(chosen) && !Sections.areDeep(before)) {
      return Sections.of(Sections.NO_TRACK, false);
    }
    List<String> tracks = before.stream().map(Section::getTrack).toList();
    return chosen.stream()
        .filter(one -> one.getTrack().equals(Sections.NO_TRACK) || tracks.contains(one.getTrack()))
        .toList();
  }

  /**
   * Makes a whole suffix array with little room beyond its own, for reading the text once a pass.
   * Runs that the bin ranges keep take no further room, and are made at once.
   */
  private void sortInPasses(List<Range> binRanges, List<Section> sections) {
    var thinned = DescribeTask.newBuilder().addAllSections(sections).setOneIn(THINNING);
    List<Made> survey = describe(binRanges, thinned);
    build.discardStaged();
    List<SectionRun> runs = runs(survey);
    long all = Math.max(1, entries(runs));
    List<Range> unplaced = new ArrayList<>();
    for (Section section : sections) {
      List<SectionRun> own = runsOf(section, runs);
      unplaced.addAll(firstSuffixRanges(section, own, Math.ceilDiv(PASSES * entries(own), all)));
    }
    List<Range> ranges = build.place(unplaced, Set.of());
    List<Range> local = ranges.stream().filter(r -> Sections.isLocal(r.getSection())).toList();
    var _ = build.run("suffixes", local, sortStage(runs, survey));
    List<Range> others = ranges.stream().filter(r -> !Sections.isLocal(r.getSection())).toList();
    for (List<Range> pass : Lists.partition(others, Math.max(1, others.size() / PASSES))) {
      var some =
          DescribeTask.newBuilder()
              .addAllSections(pass.stream().map(Range::getSection).distinct().toList());
      pass.forEach(range -> some.addRanges(range.toBuilder().clearReplicas().clearGroup()));
      List<Made> made = describe(binRanges, some);
      var _ = build.run("suffixes", pass, sortStage(runs(made), made));
      build.discardStaged();
    }
  }

  private List<Made> describe(List<Range> binRanges, DescribeTask.Builder task) {
    return build.run("sections", binRanges, Stage.newBuilder().setDescribe(task).build());
  }

  private static List<SectionRun> runsOf(Section section, List<SectionRun> runs) {
    return runs.stream().filter(run -> run.getSection().equals(section)).toList();
  }

  private static long entries(List<SectionRun> runs) {
    return runs.stream().mapToLong(SectionRun::getEntries).sum();
  }

  /** A restore brings other settings. The commit checks that the parent's still hold. */
  private void requireCutBySettings(BinTask task) {
    Settings settings = parent.settings();
    List<Upload> outdated =
        task.getAdditionsList().stream()
            .map(Addition::getUpload)
            .filter(
                u ->
                    u.getBinRadius() != settings.getBinRadius()
                        || u.getHalo() != settings.getHalo())
            .toList();
    if (!outdated.isEmpty()) {
      throw Receipts.lost(outdated);
    }
  }

  private static Coverage coverage(List<Made> bins) {
    var sum = Coverage.newBuilder();
    for (Made made : bins) {
      Coverage one = made.result().getCoverage();
      sum.setDictionary(sum.getDictionary() + one.getDictionary());
      one.getTracksMap()
          .forEach(
              (track, bases) -> sum.putTracks(track, sum.getTracksOrDefault(track, 0) + bases));
    }
    return sum.build();
  }

  private long sampleBases(BinTask task) {
    return parent.dataset().samples().stream().mapToLong(SampleRecord::getBases).sum()
        + task.getAdditionsList().stream()
            .filter(addition -> addition.getTrack().isEmpty())
            .mapToLong(addition -> addition.getUpload().getBases())
            .sum();
  }

  private static List<SectionRun> runs(List<Made> stage) {
    List<SectionRun> runs = new ArrayList<>();
    stage.forEach(made -> runs.addAll(made.result().getRunsList()));
    return runs;
  }

  /** The last stage of the bin ranges tells which nodes have the runs. */
  private static Stage sortStage(List<SectionRun> runs, List<Made> bins) {
    Map<FileRef, Staged> byFile = new HashMap<>();
    bins.forEach(made -> made.staged().forEach(staged -> byFile.put(staged.getFile(), staged)));
    var sort = Stage.newBuilder().setSuffixes(SuffixTask.getDefaultInstance());
    for (SectionRun run : runs) {
      Staged staged = Objects.requireNonNull(byFile.get(run.getFile()));
      sort.addStaged(staged.toBuilder().setSection(run.getSection()));
    }
    return sort.build();
  }

  /** Staged sizes say little, as most of a cohort's text is shared. Ranges split as they grow. */
  private List<Range> firstBinRanges(BinTask task) {
    var bases =
        task.getAdditionsList().stream()
            .mapToLong(a -> a.getUpload().getBases())
            .summaryStatistics();
    int count = BuildWidth.binRanges(parent, bases.getMax(), bases.getSum());
    List<Bound> bounds =
        LongStream.rangeClosed(0, count)
            .mapToObj(i -> Bound.newBuilder().setKey(i * Candidate.KEYS / count).build())
            .toList();
    return build.place(between(bounds, Range.newBuilder().setKind(RangeKind.BIN_RANGE)), Set.of());
  }

  private static List<Range> between(List<Bound> bounds, Range.Builder like) {
    return IntStream.range(1, bounds.size())
        .mapToObj(i -> like.setLow(bounds.get(i - 1)).setHigh(bounds.get(i)).build())
        .toList();
  }

  /** Of equal sizes, and at most half full. Those of variants leave room for the cohort to grow. */
  private List<Range> firstSuffixRanges(Section section, List<SectionRun> runs, long fewest) {
    int members = (int) parent.nodes().values().stream().filter(n -> !n.getDraining()).count();
    long bytes = 2 * SuffixRuns.bytesFor(entries(runs));
    long rangeBytes = parent.settings().getRangeBytes();
    long grown = section.getText() == Section.Text.VARIANT ? VARIANTS_GROWTH * bytes : 0;
    long bySize = Math.max(bytes / rangeBytes, Math.min(grown / rangeBytes, members / 2));
    int least =
        section.getTrack().equals(Sections.NO_TRACK)
            ? Groups.leastRanges(RangeKind.SUFFIX_RANGE, members)
            : 1;
    List<Bound> samples = runs.stream().flatMap(run -> run.getSamplesList().stream()).toList();
    List<Bound> bounds = new ArrayList<>(List.of(SuffixCuts.START));
    bounds.addAll(SuffixCuts.cuts(samples, Math.toIntExact(Longs.max(least, bySize, fewest))));
    bounds.add(SuffixCuts.END);
    var like = Range.newBuilder().setKind(RangeKind.SUFFIX_RANGE).setSection(section);
    return between(bounds, like);
  }
}
