package org.seqshard.ingest.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.Section;
import org.seqshard.wire.Stage;
import org.seqshard.wire.Staged;
import org.seqshard.wire.TaskResult;

/**
 * Runs one stage's tasks. A task is in one of these states:
 *
 * <pre>
 * waiting   to running   when a replica of its range has a free thread, or any node if it is long
 * running   to waiting   when its builder fails or goes down; a late answer still counts
 *           to running   on another node too, if it is late or its builder is slow
 *           to made      at the first answer; the other tries are dropped
 * made      to waiting   when its builder goes down, or no other node can fetch from it
 *           to kept      once two nodes have its files
 * </pre>
 */
final class Making {
  private final World world;
  private final OpenOrders orders;
  private final Copying copying;
  private final Stage stage;
  private final boolean shuffles;
  private final boolean employsIdleNodes;
  private final Map<Long, Set<String>> recalled;
  private final Map<Row, Task> tasks = new LinkedHashMap<>();

  /** Made when first needed. Suffix tasks hear only of their own section's staged files. */
  private final Map<Section, Brief> briefs = new HashMap<>();

  /** These get no more tasks than their own ranges have. */
  private final Set<Holder> failedNodes = new HashSet<>();

  private final Pace pace = new Pace();

  /** A stage can be hundreds of kilobytes, so the orders of nodes that were told only name it. */
  private record Brief(ByteString packed, long key, Set<Holder> told) {}

  private static final class Task {
    final Row row;
    final long key;
    final Output before;
    final long bytes;
    final Set<Holder> running = new LinkedHashSet<>();
    final Set<Holder> failed = new HashSet<>();
    final Set<Holder> dropped = new HashSet<>();
    long startedNanos;
    @Nullable TaskResult result;
    @Nullable Holder builder;
    @Nullable SeqshardException failure;
    boolean kept;

    Task(Row row, long key, Crew crew) {
      this.row = row;
      this.key = key;
      this.before = row.output;
      this.bytes = Ranges.bytes(row.input(crew, before));
    }
  }

  /**
   * @param keys equal for two tasks only if either's result serves for the other
   * @param recalled by key, the nodes that an earlier try gave the task to
   */
  Making(
      World world,
      OpenOrders orders,
      Copying copying,
      Stage stage,
      Map<Row, Long> keys,
      Map<Long, Set<String>> recalled,
      Crew crew,
      boolean employsIdleNodes) {
    this.employsIdleNodes = employsIdleNodes;
    this.world = world;
    this.orders = orders;
    this.copying = copying;
    this.stage = stage;
    this.shuffles = stage.getStagedCount() > 0;
    this.recalled = recalled;
    keys.forEach((row, key) -> tasks.put(row, new Task(row, key, crew)));
  }

  /** Sends the orders that are due, and returns how many tasks are kept. */
  int step(Crew crew) {
    List<Task> waiting = new ArrayList<>();
    List<Task> running = new ArrayList<>();
    for (Task task : tasks.values()) {
      if (task.result != null && !task.kept) {
        keep(task, crew);
      }
      if (task.result == null && task.running.stream().noneMatch(crew::isLive)) {
        waiting.add(task);
      } else if (task.result == null) {
        running.add(task);
      }
    }
    // The largest first, so that the stage does not end with one of them.
    waiting.sort(Comparator.comparingLong(task -> -task.bytes));
    waiting.removeIf(task -> start(task, crew, 0));
    // One more for each node hides its calls, but would tie a long task to a slow node.
    if (shuffles || pace.isBrief()) {
      waiting.removeIf(task -> start(task, crew, 1));
    }
    running.removeIf(task -> isLate(task) && start(task, crew, 0));
    employIdleNodes(Iterables.concat(waiting, running), crew);
    return (int) tasks.values().stream().filter(task -> task.kept).count();
  }

  /** Whether the row has a task here that is not yet kept. */
  boolean isWorkingOn(Row row) {
    Task task = tasks.get(row);
    return task != null && !task.kept;
  }

  private void keep(Task task, Crew crew) {
    switch (copying.keep(task.row, crew)) {
      case DONE -> task.kept = true;
      case UNDER_WAY -> {}
      case HOPELESS -> {
        Holder builder = requireNonNull(task.builder);
        if (crew.isLive(builder)) {
          task.failed.add(builder);
          task.failure = task.row.output.failure;
        }
        task.row.output = task.before;
        task.result = null;
      }
    }
  }

  private boolean isLate(Task task) {
    return pace.isLate(world.nanos() - task.startedNanos, task.running.size());
  }

  /** Nodes whose own ranges are done take long tasks from others, the fastest first. */
  private void employIdleNodes(Iterable<Task> open, Crew crew) {
    if (!employsIdleNodes || !pace.isWorthFetching(0)) {
      return;
    }
    List<Holder> idle = new ArrayList<>(crew.usable());
    idle.removeIf(
        node ->
            !hasRoom(node, crew, 0)
                || !crew.placement.mayHold(node.getNode())
                || copying.isStuck(node)
                || failedNodes.contains(node));
    idle.sort(Comparator.comparingDouble(pace::nanosOf).thenComparing(Holder::getNode));
    for (Task task : open) {
      if (idle.isEmpty()) {
        return;
      }
      Holder node = idle.getFirst();
      long nanos = world.nanos() - task.startedNanos;
      boolean gains =
          task.running.stream().noneMatch(crew::isLive)
              || isLate(task)
              || (task.running.size() == 1
                  && pace.wouldOvertake(node, task.running.iterator().next(), nanos));
      if (gains && mayTry(task, node) && pace.isWorthFetching(shuffles ? 0 : task.bytes)) {
        send(task, node, crew, true);
        idle.removeIf(taker -> taker.equals(node) && !hasRoom(node, crew, 0));
      }
    }
  }

  private boolean hasRoom(Holder node, Crew crew, int extraOrders) {
    return orders.open(node) < crew.threads(node.getNode()) + extraOrders;
  }

  private boolean start(Task task, Crew crew, int extraOrders) {
    for (String node : recalled.getOrDefault(task.key, Set.of())) {
      if (crew.isUsable(node) && mayTry(task, crew.holder(node))) {
        send(task, crew.holder(node), crew, false);
        return true;
      }
    }
    Optional<Holder> builder =
        builders(task, crew).stream()
            .filter(node -> hasRoom(node, crew, extraOrders))
            .min(
                Comparator.<Holder, Boolean>comparing(copying::lags)
                    .thenComparingDouble(
                        node -> (double) orders.open(node) / crew.threads(node.getNode()))
                    .thenComparing(node -> !task.before.keepers.contains(node))
                    .thenComparing(Holder::getNode, crew.placement.asBuilders(task.row.range)));
    builder.ifPresent(node -> send(task, node, crew, true));
    return builder.isPresent();
  }

  private static boolean mayTry(Task task, Holder node) {
    return !task.failed.contains(node) && !task.running.contains(node);
  }

  /** The replicas, or else a stand-in. Throws if the task can never run. */
  private static List<Holder> builders(Task task, Crew crew) {
    List<Holder> untried =
        crew.replicas(task.row.range).stream().filter(node -> mayTry(task, node)).toList();
    if (!untried.isEmpty()) {
      return untried;
    }
    if (task.running.stream().anyMatch(crew::isLive)) {
      return List.of();
    }
    SeqshardException failure = task.failure;
    boolean worthAStandIn =
        task.failed.size() <= crew.now(task.row.range).getReplicasCount()
            && (failure == null || failure.code() != ErrorCode.UPLOAD_LOST);
    return List.of(
        crew.standIn(task.row.range, Sets.union(task.failed, task.running))
            .filter(_ -> worthAStandIn)
            .orElseThrow(() -> failure == null ? crew.tooFew() : failure));
  }

  private void send(Task task, Holder node, Crew crew, boolean timed) {
    Range range = task.row.input(crew, task.before);
    Brief brief = briefs.computeIfAbsent(range.getSection(), this::brief);
    var order = Order.newBuilder().setKey(task.key);
    order
        .getInputsBuilder()
        .addAllFiles(range.getFilesList())
        .addAllFiles(task.before.staged)
        .addAllSources(Crew.names(crew.live(task.before.keepers)))
        .addAllSources(Crew.names(crew.replicas(range)));
    var make =
        order.getMakeBuilder().setStageKey(brief.key).setRange(range.toBuilder().clearReplicas());
    if (!brief.told.contains(node)) {
      make.setStage(brief.packed);
    }
    long started = world.nanos();
    task.startedNanos = started;
    task.running.add(node);
    orders.send(
        node,
        order,
        0,
        result -> {
          brief.told.add(node);
          task.running.remove(node);
          if (task.result == null) {
            made(task, node, result);
            if (timed) {
              pace.note(node, world.nanos() - started);
            }
            task.running.forEach(loser -> drop(task, loser));
          }
        },
        failure -> {
          task.running.remove(node);
          // One that was only paused may be given the task again, and will then have it ready.
          if (!task.dropped.remove(node) && world.downFor(node.getNode()).isZero()) {
            failedNodes.add(node);
            task.failed.add(node);
            task.failure = failure;
          }
        });
  }

  private Brief brief(Section section) {
    List<Staged> own =
        stage.getStagedList().stream().filter(one -> one.getSection().equals(section)).toList();
    ByteString packed =
        PackedStages.pack(stage.toBuilder().clearStaged().addAllStaged(own).build());
    long key = Hashing.farmHashFingerprint64().hashBytes(packed.toByteArray()).asLong();
    return new Brief(packed, key, new HashSet<>());
  }

  /** Frees the node's thread. If the order is lost, the task only runs to its end. */
  private void drop(Task task, Holder node) {
    task.dropped.add(node);
    orders.send(node, Order.newBuilder().setKey(task.key).setDrop(true), 0, _ -> {}, _ -> {});
  }

  private static void made(Task task, Holder node, TaskResult result) {
    task.result = result;
    task.builder = node;
    if (task.before.results.isEmpty() || result.getFilesCount() + result.getStagedCount() > 0) {
      task.row.output = new Output(task.before, task.key, result, node);
    }
  }

  /** In the order of the rows, once all are kept. */
  List<Made> results() {
    List<Made> results = new ArrayList<>();
    for (Task task : tasks.values()) {
      Output output = task.row.output;
      // The builder first, which spreads the readers evenly.
      List<String> nodes = Crew.names(output.keepers);
      var staged =
          output.staged.stream()
              .map(file -> Staged.newBuilder().setFile(file).addAllNodes(nodes).build());
      results.add(new Made(task.row.range, requireNonNull(task.result), staged.toList()));
    }
    return results;
  }
}
