package org.seqshard.upkeep;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.replica.Assigner;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.Chores;
import org.seqshard.common.Foreground;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.wire.Command;

/** One node's background work. A long merge holds up neither repairs nor clean-up. */
public final class Upkeep implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration TIDY_EVERY = Duration.ofSeconds(2);
  private static final int REST_TO_WORK = 200;
  private static final Duration LONGEST_REST = Duration.ofSeconds(4);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** One more than the cores that merges may use, since each also waits for its copies. */
  private static final int REWRITE_THREADS = 1 + Math.ceilDiv(Foreground.BULK_THREADS, 2);

  private final ExecutorService splitEnds =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("upkeep-split").factory());
  private final Catalog catalog;
  private final Surveyor surveyor;
  private final List<Tasks> tasks;
  private final Repairs repairs;
  private final CatchUp catchUp;
  private final Surplus surplus;
  private final Rewrites rewrites;
  private final Arrivals arrivals;
  private final Scrub scrub;
  private final Tasks replacing;
  private final CleanUp cleanUp;
  private final Chores chores;

  /**
   * Does nothing until it is started.
   *
   * @param busyNanos the time that queries have taken on this node so far, by range id
   */
  public Upkeep(
      Catalog catalog,
      FileStore store,
      FileCopy copy,
      BuildTurns turns,
      Supplier<Map<Integer, Long>> busyNanos,
      InstantSource clock) {
    var holders = new Holders(catalog, copy);
    var copying = new Tasks(clock);
    var fetching = new Tasks(clock);
    var rewriting = new Tasks(clock);
    this.replacing = new Tasks(clock);
    this.catalog = catalog;
    this.chores = new Chores(clock);
    this.surveyor = new Surveyor(catalog);
    this.tasks = List.of(copying, fetching, rewriting, replacing);
    this.repairs = new Repairs(holders, copying);
    this.catchUp = new CatchUp(catalog, store, holders, fetching);
    this.surplus = new Surplus(catalog, holders, new Heat(busyNanos, clock), copying);
    this.rewrites =
        new Rewrites(
            new Merge(catalog, store, holders),
            new Split(catalog, store, holders, turns),
            rewriting,
            copying::isRunning,
            clock);
    this.arrivals = new Arrivals(catalog.self().getNode(), store);
    this.scrub = new Scrub(catalog, store, holders, replacing, clock);
    this.cleanUp = new CleanUp(catalog, store, copy.claims(), surveyor, clock);
  }

  public void start() {
    repeat("assigning ranges", Thread.NORM_PRIORITY, LOOK_EVERY, this::assign);
    repeat("repairing", Thread.NORM_PRIORITY, LOOK_EVERY, this::repair);
    // Merges and splits get the time that queries leave.
    for (int i = 0; i < REWRITE_THREADS; i++) {
      repeat(
          "merging and splitting",
          Thread.MIN_PRIORITY,
          LOOK_EVERY.multipliedBy(i + 1),
          () -> rewrite(splitEnds));
    }
    repeat("reading new files", Thread.MIN_PRIORITY + 1, LOOK_EVERY, this::readArrivals);
    repeat("scrubbing and cleaning up", Thread.NORM_PRIORITY, TIDY_EVERY, this::tidy);
  }

  /** What this node is doing now, and what keeps failing. */
  public List<String> tasks() {
    return tasks.stream().flatMap(kind -> kind.describe().stream()).toList();
  }

  public List<String> problems() {
    Stream<String> damage =
        replacing.describe().stream()
            .limit(1)
            .map(_ -> "has damaged files, and is replacing them.");
    return Stream.concat(chores.problems().stream(), damage).toList();
  }

  /** Like the other duties, takes one step and says whether another may be due at once. */
  boolean assign() {
    return catalog.isLeader()
        && surveyor
            .survey()
            .flatMap(this::plan)
            .map(catalog::submit)
            .filter(Outcome.Done.class::isInstance)
            .isPresent();
  }

  private Optional<Command.Builder> plan(Survey survey) {
    return new Assigner(survey.placement())
        .changes()
        .map(changes -> Command.newBuilder().setAssignGroups(changes))
        .or(() -> new Departures(catalog).next(survey.state()));
  }

  boolean repair() {
    return surveyor
        .survey()
        .map(survey -> repairs.step(survey) || catchUp.step(survey) || surplus.step(survey))
        .orElse(false);
  }

  boolean rewrite() {
    return rewrite(Runnable::run);
  }

  private boolean rewrite(Executor later) {
    return surveyor
        .survey()
        .filter(survey -> !survey.state().awaitsMigration())
        .map(survey -> rewrites.step(survey, later))
        .orElse(false);
  }

  private boolean readArrivals() {
    arrivals.step(catalog.current());
    return false;
  }

  boolean tidy() {
    try {
      surveyor.survey().ifPresent(scrub::step);
    } finally {
      cleanUp.step();
    }
    return false;
  }

  private void repeat(String name, int priority, Duration pause, BooleanSupplier step) {
    chores.repeat(
        name,
        priority,
        pause,
        () -> {
          long before = THREADS.getCurrentThreadCpuTime();
          return step.getAsBoolean()
              ? Duration.ZERO
              : pause.plus(rest(THREADS.getCurrentThreadCpuTime() - before));
        });
  }

  /** With hundreds of nodes, finding that nothing is due would take a share of the core. */
  private static Duration rest(long cpuNanos) {
    return Foreground.isBusy()
        ? Duration.ofNanos(Math.min(REST_TO_WORK * cpuNanos, LONGEST_REST.toNanos()))
        : Duration.ZERO;
  }

  @Override
  public void close() {
    splitEnds.shutdownNow();
    chores.close();
  }
}
