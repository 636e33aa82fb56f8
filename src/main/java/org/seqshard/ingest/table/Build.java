package org.seqshard.ingest.table;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.seqshard.cluster.replica.Assigner;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;
import org.seqshard.wire.Stage;
import org.seqshard.wire.Staged;

/**
 * One try at making and copying the files of a new version: any stages, and then {@link #finish}.
 * It goes round single faults. If it throws, the next try takes up all tasks that still have a
 * node. Not thread-safe.
 */
public final class Build {
  /** How soon a node that has gone down is noticed. A failed order is noticed at once. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /** Long, since the replicas that a commit leaves out take no queries for a while. */
  private static final Duration LAST_COPIES = Duration.ofMinutes(1);

  /** A node that takes longer to delete files is not waited for. */
  private static final Duration DISCARDING = Duration.ofSeconds(10);

  private final World world;
  private final boolean anew;
  private final Map<Long, Set<String>> recalled;
  private final OpenOrders builders;
  private final Copying copying;
  private final Map<Range, Row> rows = new LinkedHashMap<>();

  /** The rows that the copying has been through and found done, since the crew last changed. */
  private final Set<Row> copied = new HashSet<>();

  private final Supplier<Assigner> assigner;
  private Crew crew;
  private boolean employsIdleNodes = true;
  private long lookedNanos;

  /** Stands for all that the stages so far have made. */
  private long history;

  /**
   * @param work the id under which nodes keep what they make
   * @param anew whether the ranges get all their files from this build
   * @param recalled by key, the nodes that have tasks of an earlier try
   */
  public Build(World world, long work, boolean anew, Map<Long, Set<String>> recalled) {
    this.world = world;
    this.anew = anew;
    this.recalled = recalled;
    this.builders = new OpenOrders(world, work);
    this.copying = new Copying(world, work);
    this.crew = new Crew(world);
    this.lookedNanos = world.nanos();
    this.assigner = Suppliers.memoize(() -> new Assigner(crew.placement));
  }

  /** From now on idle nodes take no tasks of ranges that they do not hold, nor files for those. */
  public void keepTasksAtReplicas() {
    employsIdleNodes = false;
  }

  /** Has the nodes give back the room of what the stages so far have staged. */
  public void discardStaged() {
    var discard = Order.Discard.newBuilder();
    rows.values().forEach(row -> discard.addAllFiles(row.output.takeStaged()));
    Order.Builder order = Order.newBuilder().setDiscard(discard);
    Set<Holder> awaited = new HashSet<>(crew.usable());
    for (Holder node : crew.usable()) {
      builders.send(node, order, 0, _ -> awaited.remove(node), _ -> awaited.remove(node));
    }
    long end = world.nanos() + DISCARDING.toNanos();
    while (!crew.live(awaited).isEmpty() && world.nanos() - end < 0) {
      await();
    }
  }

  /** Gives new ranges the nodes that are to hold them, as replicas. */
  public List<Range> place(List<Range> ranges, Set<Section> dropped) {
    assigner.get().release(dropped);
    return assigner.get().place(ranges);
  }

  /**
   * Runs a task for each range, and returns their results in order once two nodes have each. A task
   * sees what earlier stages made for its range. Copies to the other replicas go on meanwhile.
   */
  public List<Made> run(String step, List<Range> ranges, Stage stage) {
    long stageKey = hash(history, withoutNodes(stage).toByteArray());
    Map<Row, Long> keys = new LinkedHashMap<>();
    for (Range range : ranges) {
      keys.put(rowOf(range), hash(stageKey, bare(range).toByteArray()) | 1);
    }
    var making =
        new Making(world, builders, copying, stage, keys, recalled, crew, employsIdleNodes);
    for (int kept; (kept = making.step(crew)) < keys.size(); await()) {
      world.report(step, kept, keys.size());
      for (Row row : rows.values()) {
        // A keeper that has failed is replaced, or two faults minutes apart would lose the task.
        if (!copied.contains(row) && !making.isWorkingOn(row)) {
          var _ = copying.keep(row, crew);
        }
      }
      copy(row -> !making.isWorkingOn(row));
    }
    copied.clear();
    List<Made> made = making.results();
    made.forEach(
        one ->
            history =
                hash(history, one.result().toBuilder().clearPullMillis().build().toByteArray()));
    return made;
  }

  private Row rowOf(Range range) {
    return rows.computeIfAbsent(bare(range), _ -> new Row(range, anew || range.getId() == 0));
  }

  private static Range bare(Range range) {
    return range.toBuilder().clearFiles().clearReplicas().clearGroup().build();
  }

  /**
   * Returns the commit's changes to ranges. They name the holders of every range that stays, since
   * a new sample may lean on any old text or suffix. It waits for each row's replicas once, and not
   * for those that repairs and moves add afterwards, or while none makes headway. They catch up.
   */
  public CommitVersion finish(Set<Section> dropped) {
    if (!anew) {
      crew.state.ranges().stream()
          .filter(r -> r.getKind() == RangeKind.BIN_RANGE || !dropped.contains(r.getSection()))
          .forEach(this::rowOf);
    }
    Set<Row> awaited = new HashSet<>(rows.values());
    long movedNanos = world.nanos();
    while (true) {
      copy(_ -> true);
      if (awaited.removeIf(copied::contains)) {
        movedNanos = world.nanos();
      }
      if (awaited.isEmpty() || world.nanos() - movedNanos > LAST_COPIES.toNanos()) {
        // With the newest state, which the commit must fit.
        look();
        if (rows.values().stream().allMatch(row -> row.hasEnoughCopies(crew))) {
          var commit = CommitVersion.newBuilder().addAllDroppedSections(dropped);
          rows.values().forEach(row -> row.addTo(commit, crew));
          return commit.build();
        }
        copy(_ -> true);
      }
      world.report("copies", rows.size() - awaited.size(), rows.size());
      await();
    }
  }

  private void copy(Predicate<Row> ready) {
    for (Row row : rows.values()) {
      if (!copied.contains(row) && ready.test(row)) {
        switch (copying.finish(row, crew)) {
          case DONE -> copied.add(row);
          case UNDER_WAY -> {}
          case HOPELESS -> throw Objects.requireNonNullElseGet(row.output.failure, crew::tooFew);
        }
      }
    }
  }

  private void await() {
    world.await(LOOK_EVERY);
    if (world.nanos() - lookedNanos >= LOOK_EVERY.toNanos()) {
      look();
    }
  }

  private void look() {
    crew = new Crew(world);
    lookedNanos = world.nanos();
    copied.clear();
  }

  /** Where its inputs lie has no effect on what a task makes. */
  private static Stage withoutNodes(Stage stage) {
    var bare = stage.toBuilder();
    bare.getStagedBuilderList().forEach(Staged.Builder::clearNodes);
    return bare.build();
  }

  private static long hash(long seed, byte[] bytes) {
    return Hashing.murmur3_128().newHasher().putLong(seed).putBytes(bytes).hash().asLong();
  }
}
