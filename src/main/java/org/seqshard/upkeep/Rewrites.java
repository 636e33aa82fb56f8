package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.replica.Groups;
import org.seqshard.common.Foreground;
import org.seqshard.ingest.table.BuildWidth;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;

/** Decides which of this node's ranges to merge or split next. Thread-safe. */
final class Rewrites {
  static final Duration QUIET_AFTER = Duration.ofSeconds(10);

  /** Without a query. A node of a large cluster may get only a few each second. */
  private static final Duration IDLE_AFTER = Duration.ofSeconds(10);

  /** A range under this share of the size limit is not split just to have more ranges. */
  private static final int SMALLEST_SPREAD_DIVISOR = 256;

  private final Merge merge;
  private final Split split;
  private final Tasks tasks;
  private final Predicate<Range> isBeingCopied;
  private final InstantSource clock;

  /** By range id, the fingerprint of files that had no place to cut at. */
  private final Map<Integer, Long> indivisible = new ConcurrentHashMap<>();

  /** The ids of the ranges that a thread has taken. */
  private final Set<Integer> taken = ConcurrentHashMap.newKeySet();

  private long version;
  private Instant quietFrom = Instant.MIN;
  private Instant idleFrom = Instant.MIN;

  Rewrites(
      Merge merge, Split split, Tasks tasks, Predicate<Range> isBeingCopied, InstantSource clock) {
    this.merge = merge;
    this.split = split;
    this.tasks = tasks;
    this.isBeingCopied = isBeingCopied;
    this.clock = clock;
  }

  /**
   * Does the most pressing merge or split. Returns false if none is due.
   *
   * @param later runs the end of a split, which waits for the running build
   */
  boolean step(Survey survey, Executor later) {
    MergePolicy policy = policy(survey.state());
    List<Range> own =
        survey.held().stream()
            .filter(range -> isOwn(survey, range))
            .filter(range -> !tasks.isResting(range) && !isBeingCopied.test(range))
            .sorted(Comparator.comparingInt(Range::getFilesCount).reversed())
            .toList();
    Set<Integer> tooLarge = own.isEmpty() ? Set.of() : tooLarge(survey, policy);
    for (Range range : own) {
      boolean splits =
          tooLarge.contains(range.getId())
              && indivisible.getOrDefault(range.getId(), 0L)
                  != Ranges.fingerprint(range.getFilesList());
      List<FileRef> inputs = policy.choose(range.getFilesList());
      if ((splits || !inputs.isEmpty()) && taken.add(range.getId())) {
        if (splits) {
          split(range, later);
        } else {
          String what = "merging %d files of range %d".formatted(inputs.size(), range.getId());
          runAndRelease(range, what, () -> merge.run(survey.state(), range, inputs));
        }
        return true;
      }
    }
    return false;
  }

  private void split(Range range, Executor later) {
    String what = "splitting range " + range.getId();
    List<Runnable> rest = new ArrayList<>();
    try {
      tasks.run(
          range,
          what,
          () ->
              split
                  .prepare(range)
                  .ifPresentOrElse(
                      rest::add,
                      () ->
                          indivisible.put(
                              range.getId(), Ranges.fingerprint(range.getFilesList()))));
    } finally {
      if (rest.isEmpty()) {
        taken.remove(range.getId());
      } else {
        later.execute(() -> runAndRelease(range, what, rest.getFirst()));
      }
    }
  }

  private void runAndRelease(Range range, String what, Runnable work) {
    try {
      tasks.run(range, what, work);
    } finally {
      taken.remove(range.getId());
    }
  }

  private synchronized MergePolicy policy(CatalogState state) {
    if (state.version() != version || state.build().isPresent()) {
      version = state.version();
      quietFrom = clock.instant().plus(QUIET_AFTER);
    }
    if (Foreground.isBusy()) {
      idleFrom = clock.instant().plus(IDLE_AFTER);
    }
    if (clock.instant().isBefore(quietFrom)) {
      return MergePolicy.LOADING;
    }
    return clock.instant().isBefore(idleFrom) ? MergePolicy.SERVING : MergePolicy.QUIET;
  }

  /** Replicas draw lots by range. New files would cost a replica that is down its place. */
  private static boolean isOwn(Survey survey, Range range) {
    List<String> live = survey.live(range);
    return live.size() >= survey.placement().enoughOf(range.getReplicasCount())
        && live.size() >= survey.state().settings().getMinCopies()
        && Collections.min(live, survey.placement().asMergers(range)).equals(survey.self());
  }

  /** Its ranges over the limit, and the largest others while the nodes have too few to share. */
  private static Set<Integer> tooLarge(Survey survey, MergePolicy policy) {
    CatalogState state = survey.state();
    long limit = state.settings().getRangeBytes();
    // A split holds up the next build, and unmerged files overstate a range's size.
    long most = policy == MergePolicy.LOADING ? 2 * limit : limit;
    Set<Integer> ids = new HashSet<>();
    survey.held().stream().filter(r -> Ranges.bytes(r) > most).forEach(r -> ids.add(r.getId()));
    for (RangeKind kind : List.of(RangeKind.BIN_RANGE, RangeKind.SUFFIX_RANGE)) {
      List<Range> ranges = state.ranges(kind);
      int lacking = least(kind, survey) - ranges.size();
      if (lacking > 0) {
        ranges.stream()
            .filter(range -> Ranges.bytes(range) > limit / SMALLEST_SPREAD_DIVISOR)
            .sorted(Comparator.comparingLong(Ranges::bytes).reversed())
            .limit(lacking)
            .forEach(range -> ids.add(range.getId()));
      }
    }
    return ids;
  }

  private static int least(RangeKind kind, Survey survey) {
    if (kind == RangeKind.SUFFIX_RANGE) {
      return Groups.leastRanges(kind, survey.placement().members());
    }
    // The newest sample stands for the cohort: this is asked twice a second.
    List<SampleRecord> samples = survey.state().samples();
    return BuildWidth.binRanges(
        survey.state(), samples.isEmpty() ? 0 : samples.getLast().getBases(), 0);
  }
}
