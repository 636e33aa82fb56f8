package org.seqshard.ingest.table;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;
import static org.seqshard.cluster.net.Timing.SILENT;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;
import org.seqshard.ingest.build.BuildSteps;
import org.seqshard.simulation.Machine;
import org.seqshard.simulation.Simulation;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.Settings;
import org.seqshard.wire.TaskResult;

/** The real table, steps and catalog commands, on simulated nodes, with faults. */
final class SimulatedBuilds {
  private static final int MOST_TRIES = 10;
  private static final long LATENCY = MILLI / 2;

  final Simulation simulation;
  final MemoryCatalog catalog;
  final Map<String, SimulatedBuilder> nodes = new LinkedHashMap<>();
  final long taskNanos;

  /** A node's name for each task that it has done. */
  final Multiset<String> tasksMade = HashMultiset.create();

  /** For each file of a build, the text files that it is or points into. */
  final Map<FileRef, Set<FileRef>> madeFrom = new HashMap<>();

  /** Called with the node, before each order is sent. */
  Consumer<String> beforeOrder = _ -> {};

  long fileBytes = 1_000_000;
  long binsEndedNanos;

  private final Set<Set<String>> cutLinks = new HashSet<>();
  private final Map<String, Long> silentSince = new HashMap<>();
  private String coordinator;
  private int fileNames;

  SimulatedBuilds(long seed, int size, long taskNanos) {
    this.simulation = new Simulation(seed);
    this.taskNanos = taskNanos;
    List<String> names = IntStream.range(0, size).mapToObj(i -> "node" + i).toList();
    this.catalog =
        new MemoryCatalog(
            Settings.newBuilder()
                .setMinCopies(2)
                .setRangeBytes(256 << 20)
                .setDeepAt(Integer.MAX_VALUE)
                .build(),
            names);
    names.forEach(name -> nodes.put(name, new SimulatedBuilder(name, this)));
    this.coordinator = names.getFirst();
  }

  String coordinator() {
    return coordinator;
  }

  /** Each try at a task gives other files, which a table must not mix. */
  FileRef newFile(FileKind kind) {
    return FileRef.newBuilder()
        .setName("file" + fileNames++)
        .setKind(kind)
        .setBytes(fileBytes)
        .setFormat(FileFormat.VERSION)
        .build();
  }

  SimulatedBuilder node(String name) {
    return requireNonNull(nodes.get(name));
  }

  void kill(String node) {
    node(node).machine.kill();
    silentSince.put(node, simulation.now());
  }

  void restart(String name) {
    SimulatedBuilder node = node(name);
    CatalogState state = catalog.state();
    node.restart(state.ranges());
    silentSince.remove(name);
    NodeRecord before = requireNonNull(state.nodes().get(name));
    var join = JoinNode.newBuilder().setNode(before.toBuilder().setBoot(before.getBoot() + 1));
    for (Range range : state.ranges()) {
      if (node.files.containsAll(range.getFilesList())) {
        join.putHoldings(range.getId(), Ranges.fingerprint(range.getFilesList()));
      }
    }
    catalog.submit(MemoryCatalog.joining(join)).orThrow();
  }

  void pause(String node, long nanos) {
    node(node).machine.pause(nanos);
    silentSince.put(node, simulation.now());
    simulation.after(nanos, () -> silentSince.remove(node));
  }

  void cutLink(String one, String other) {
    cutLinks.add(Set.of(one, other));
  }

  private boolean isCut(String from, String to) {
    return !cutLinks.isEmpty() && !from.equals(to) && cutLinks.contains(Set.of(from, to));
  }

  Duration downFor(String from, String node) {
    long silent = simulation.now() - silentSince.getOrDefault(node, simulation.now());
    return Duration.ofNanos(isCut(from, node) ? SILENT : silent >= SILENT ? silent : 0);
  }

  static <T> CompletableFuture<T> failure(String reason) {
    return CompletableFuture.failedFuture(new SeqshardException(ErrorCode.UNAVAILABLE, reason));
  }

  /** Fails at once if the callee dies, and after a while if it is silent. */
  <T> CompletableFuture<T> call(
      String from, String to, Function<SimulatedBuilder, CompletableFuture<T>> work) {
    var answer = new CompletableFuture<T>();
    Machine caller = node(from).machine;
    Machine callee = node(to).machine;
    Consumer<CompletableFuture<T>> deliver =
        done ->
            caller.after(
                LATENCY,
                () -> {
                  var _ =
                      done.whenComplete(
                          (value, failure) -> {
                            var _ =
                                failure == null
                                    ? answer.complete(value)
                                    : answer.completeExceptionally(failure);
                          });
                });
    if (!isCut(from, to)) {
      callee.after(
          LATENCY,
          () -> {
            CompletableFuture<T> done = work.apply(node(to));
            var _ =
                done.whenComplete(
                    (_, _) -> {
                      if (!isCut(from, to)) {
                        deliver.accept(done);
                      }
                    });
          });
    }
    watch(from, to, callee, answer, () -> deliver.accept(failure(to + " is silent")));
    return answer;
  }

  private void watch(
      String from, String to, Machine callee, CompletableFuture<?> answer, Runnable giveUp) {
    simulation.after(
        250 * MILLI,
        () -> {
          if (answer.isDone() || node(from).machine.isDead()) {
            return;
          }
          if (callee.isDead() || !downFor(from, to).isZero()) {
            giveUp.run();
          } else {
            watch(from, to, callee, answer, giveUp);
          }
        });
  }

  /** Loads one genome as a client would, moving on from a coordinator that fails. */
  void load(long bases) {
    var task = BinTask.newBuilder();
    task.addAdditionsBuilder()
        .setSample((int) catalog.state().version())
        .getUploadBuilder()
        .setBases(bases);
    for (int tried = 1; ; tried++) {
      try {
        tryOnce(task.build());
        return;
      } catch (SeqshardException e) {
        if (tried == MOST_TRIES) {
          throw e;
        }
        simulation.runFor(200 * MILLI * tried);
      }
    }
  }

  private void tryOnce(BinTask task) {
    if (silentSince.containsKey(coordinator)) {
      coordinator =
          nodes.keySet().stream()
              .filter(n -> !silentSince.containsKey(n))
              .findFirst()
              .orElseThrow();
    }
    CatalogState parent = catalog.state();
    var begin =
        BeginBuild.newBuilder()
            .setBuilder(parent.holder(coordinator))
            .setTakeOver(parent.head().getBuild().getId());
    long id = catalog.submit(Command.newBuilder().setBeginBuild(begin)).orThrow().index();
    long work = catalog.state().head().getBuild().getWork();
    Map<Long, Set<String>> recalled = new HashMap<>();
    for (SimulatedBuilder node : nodes.values()) {
      if (work == id) {
        node.tasks.clear();
      } else if (downFor(coordinator, node.name).isZero()) {
        node.tasks
            .keySet()
            .forEach(
                key -> recalled.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(node.name));
      }
    }
    CommitVersion files =
        new BuildSteps(new Build(new Coordinator(), work, false, recalled), parent).run(task);
    var commit = files.toBuilder().setBuild(id).setParentVersion(parent.version());
    catalog.submit(Command.newBuilder().setCommitVersion(commit)).orThrow();
  }

  private final class Coordinator implements World {
    private final String self = coordinator;
    private final Machine machine = node(self).machine;
    private final Queue<Runnable> answers = new ArrayDeque<>();

    @Override
    public long nanos() {
      return simulation.now();
    }

    @Override
    public RandomGenerator random() {
      return simulation.random();
    }

    @Override
    public CatalogState state() {
      return catalog.state();
    }

    @Override
    public Duration downFor(String node) {
      return SimulatedBuilds.this.downFor(self, node);
    }

    @Override
    public void send(
        String node, Order order, Consumer<TaskResult> done, Consumer<SeqshardException> failed) {
      beforeOrder.accept(node);
      var _ =
          call(self, node, other -> other.obey(order))
              .whenComplete(
                  (result, failure) ->
                      answers.add(
                          failure == null
                              ? () -> done.accept(result)
                              : () ->
                                  failed.accept(
                                      (SeqshardException) Throwables.getRootCause(failure))));
    }

    @Override
    public void await(Duration most) {
      assertTrue(simulation.now() < 3600 * SECOND, "the build never ends");
      if (simulation.runUntil(() -> !answers.isEmpty(), most.toNanos())) {
        // A real coordinator too finds the answers that came during its last step.
        simulation.runFor(nodes.size() * MILLI / 20);
      }
      if (machine.isDead() || !downFor(self).isZero()) {
        throw new SeqshardException(ErrorCode.UNAVAILABLE, "The coordinator is gone.");
      }
      while (!answers.isEmpty()) {
        answers.remove().run();
      }
    }

    @Override
    public void report(String step, int done, int total) {
      binsEndedNanos = step.equals("bins") ? simulation.now() : binsEndedNanos;
    }
  }
}
