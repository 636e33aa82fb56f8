package org.seqshard.ingest.table;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.simulation.Machine;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.Section;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;
import org.seqshard.wire.Stage;
import org.seqshard.wire.TaskResult;

/** A node as a build sees it: its files are only names, and its tasks only take time. */
final class SimulatedBuilder {
  private static final long BYTES_A_SECOND = 50_000_000;

  final String name;
  final Set<FileRef> files = new HashSet<>();
  final Map<Long, CompletableFuture<TaskResult>> tasks = new HashMap<>();
  Machine machine;
  boolean diskFull;
  long diskStallsUntil;

  private final SimulatedBuilds cluster;
  private final Map<Long, Stage> stages = new HashMap<>();

  SimulatedBuilder(String name, SimulatedBuilds cluster) {
    this.name = name;
    this.cluster = cluster;
    this.machine = cluster.simulation.start(name);
  }

  /** Claims die with a process, so at the worst it keeps only what the catalog names. */
  void restart(List<Range> ranges) {
    machine = cluster.simulation.start(name);
    tasks.clear();
    stages.clear();
    files.retainAll(
        ranges.stream().flatMap(range -> range.getFilesList().stream()).collect(toSet()));
  }

  CompletableFuture<TaskResult> obey(Order order) {
    if (order.hasDrop()) {
      Optional.ofNullable(tasks.get(order.getKey()))
          .ifPresent(
              task ->
                  task.completeExceptionally(
                      new SeqshardException(ErrorCode.UNAVAILABLE, "dropped")));
      return completedFuture(TaskResult.getDefaultInstance());
    }
    if (order.hasSpread()) {
      return spread(order.getSpread());
    }
    if (!order.getMake().getStage().isEmpty()) {
      stages.put(order.getMake().getStageKey(), PackedStages.unpack(order.getMake().getStage()));
    }
    return fetch(order.getInputs().getFilesList(), order.getInputs().getSourcesList())
        .thenCompose(
            _ -> {
              if (order.hasKeep()) {
                order
                    .getKeep()
                    .getResultsMap()
                    .forEach((key, result) -> tasks.put(key, completedFuture(result)));
              }
              return order.hasMake()
                  ? makeOnce(order)
                  : completedFuture(TaskResult.getDefaultInstance());
            });
  }

  private CompletableFuture<TaskResult> makeOnce(Order order) {
    tasks.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return tasks.computeIfAbsent(order.getKey(), _ -> make(order.getKey(), order.getMake()));
  }

  private CompletableFuture<TaskResult> make(long key, Order.Make make) {
    Stage stage = stages.get(make.getStageKey());
    if (stage == null) {
      return SimulatedBuilds.failure("no stage");
    }
    var result = TaskResult.newBuilder();
    List<CompletableFuture<?>> pulls = new ArrayList<>();
    long cpuNanos = MILLI;
    switch (stage.getTaskCase()) {
      case BINS -> {
        result.addFiles(cluster.newFile(FileKind.TEXT));
        cluster.madeFrom.put(result.getFiles(0), Set.of(result.getFiles(0)));
        stage
            .getBins()
            .getSectionsList()
            .forEach(section -> stageRun(section, result.getFiles(0), make.getRange(), result));
        cpuNanos = cluster.taskNanos;
      }
      case DESCRIBE ->
          stage
              .getDescribe()
              .getSectionsList()
              .forEach(
                  section ->
                      stageRun(
                          section,
                          make.getRange().getFilesList().getLast(),
                          make.getRange(),
                          result));
      case SUFFIXES -> {
        stage
            .getStagedList()
            .forEach(staged -> pulls.add(read(staged.getFile(), staged.getNodesList())));
        result.addFiles(cluster.newFile(FileKind.SUFFIXES));
        cluster.madeFrom.put(
            result.getFiles(0),
            stage.getStagedList().stream()
                .flatMap(staged -> cluster.madeFrom.get(staged.getFile()).stream())
                .collect(toSet()));
        cpuNanos = cluster.taskNanos / 2;
      }
      case TASK_NOT_SET -> throw new IllegalArgumentException();
    }
    long nanos = cpuNanos;
    return all(pulls)
        .thenCompose(_ -> compute(key, nanos))
        .thenCompose(
            _ ->
                write(
                    Stream.concat(result.getFilesList().stream(), result.getStagedList().stream())
                        .toList()))
        .thenApply(
            _ -> {
              if (result.getFilesCount() > 0) {
                cluster.tasksMade.add(name);
              }
              return result.build();
            });
  }

  private void stageRun(Section section, FileRef text, Range range, TaskResult.Builder result) {
    FileRef file = cluster.newFile(FileKind.STAGED_SUFFIXES);
    cluster.madeFrom.put(file, Set.of(text));
    result
        .addStaged(file)
        .addRunsBuilder()
        .setSection(section)
        .setFile(file)
        .setEntries(1_000_000)
        .addSamples(Bound.newBuilder().setKey(range.getLow().getKey() + 1));
  }

  private CompletableFuture<TaskResult> spread(SpreadRequest request) {
    var reply = TaskResult.newBuilder();
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    for (String node : request.getNodesList()) {
      fetches.add(
          cluster
              .call(
                  name,
                  node,
                  other -> other.fetch(request.getFetch().getFilesList(), List.of(name)))
              .handle(
                  (_, failure) ->
                      failure == null
                          ? reply.getSpreadBuilder().addHolders(node)
                          : reply
                              .getSpreadBuilder()
                              .addFailures(SpreadReply.Failure.newBuilder().setNode(node))));
    }
    return all(fetches).thenApply(_ -> reply.build());
  }

  private CompletableFuture<Void> fetch(List<FileRef> wanted, List<String> sources) {
    List<FileRef> lacking = wanted.stream().filter(file -> !files.contains(file)).toList();
    long nanos = lacking.stream().mapToLong(FileRef::getBytes).sum() * SECOND / BYTES_A_SECOND;
    return all(lacking.stream().<CompletableFuture<?>>map(file -> read(file, sources)).toList())
        .thenCompose(_ -> after(nanos))
        .thenCompose(_ -> write(lacking));
  }

  private CompletableFuture<Void> read(FileRef file, List<String> sources) {
    if (files.contains(file)) {
      return completedFuture(null);
    }
    if (sources.isEmpty()) {
      return SimulatedBuilds.failure("no source");
    }
    String first =
        Collections.min(sources, Comparator.comparing(node -> cluster.downFor(name, node)));
    return cluster
        .<Void>call(
            name,
            first,
            other ->
                other.files.contains(file)
                    ? completedFuture(null)
                    : SimulatedBuilds.failure("no file"))
        .exceptionallyCompose(
            _ -> read(file, sources.stream().filter(node -> !node.equals(first)).toList()));
  }

  private CompletableFuture<Void> write(List<FileRef> made) {
    if (made.isEmpty()) {
      return completedFuture(null);
    }
    return diskFull
        ? SimulatedBuilds.failure("full disk")
        : after(diskStallsUntil - cluster.simulation.now()).thenRun(() -> files.addAll(made));
  }

  /** Looks every 100 ms whether the task has been dropped. */
  private CompletableFuture<Void> compute(long key, long nanos) {
    var done = new CompletableFuture<Void>();
    machine.after(0, () -> goOn(key, nanos, done));
    return done;
  }

  private void goOn(long key, long nanos, CompletableFuture<Void> done) {
    long step = Math.min(nanos, 100 * MILLI);
    if (nanos == 0) {
      done.complete(null);
    } else if (tasks.containsKey(key) && !tasks.get(key).isDone()) {
      machine.compute(step, () -> goOn(key, nanos - step, done));
    }
  }

  private CompletableFuture<Void> after(long nanos) {
    var done = new CompletableFuture<Void>();
    machine.after(nanos, () -> done.complete(null));
    return done;
  }

  private static CompletableFuture<Void> all(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
