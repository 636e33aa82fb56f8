import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;

/**
 * Starts many catalogs at once, loads and hurts them, and reports for each phase what it cost the
 * founder and how long reads waited. The founder, which is the seed and a voter, has a process and
 * a core to itself. Run again on the same folder, it is a restart of everything.
 *
 * <pre>
 * javac -cp target/seqshard.jar -d crowd experiments/catalog-scale/*.java
 * java -cp target/seqshard.jar:crowd Crowd NODES PORT FOLDER FOUNDERS_CORE
 * </pre>
 */
class Crowd {
  static final int READS_A_SECOND = 200;
  static final int SMALL_COMMANDS = 100;

  /** Small, since hundreds of nodes apply each commit on one core. */
  static final int RANGES = 20;

  static final int SAMPLES = 20;

  final List<Member> members = new CopyOnWriteArrayList<>();
  final Recorder waitMicros = new Recorder(2);
  final AtomicLong newest = new AtomicLong();
  final AtomicLong stale = new AtomicLong();
  final AtomicLong failed = new AtomicLong();
  final Process founder;
  final BufferedReader foundersCounts;

  interface Phase {
    void run() throws Exception;
  }

  public static void main(String[] args) throws Exception {
    var crowd = new Crowd(Integer.parseInt(args[0]), args[1], args[2], args[3]);
    try {
      crowd.run();
    } catch (Exception e) {
      e.printStackTrace();
    } finally {
      crowd.founder.destroyForcibly();
      Runtime.getRuntime().halt(0);
    }
  }

  Crowd(int count, String port, String folder, String core) throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    founder =
        new ProcessBuilder("taskset", "-c", core, java, "-cp", classes, "Member", port, folder)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    foundersCounts = founder.inputReader();
    IntStream.range(1, count)
        .forEach(i -> members.add(new Member(i, Integer.parseInt(port), Path.of(folder))));
  }

  void run() throws Exception {
    phase("join", () -> inParallel(members, member -> member.catalog.join()));
    ClusterCatalog last = members.getLast().catalog;
    Thread.sleep(5_000);
    Thread.ofPlatform().daemon().start(this::readForEver);
    phase("idle", () -> Thread.sleep(20_000));
    for (int i = 0; i < 2; i++) {
      last.submit(Loads.begin(last.current())).orThrow();
      phase("commit", () -> commit(last));
    }
    var small = Command.newBuilder().setRaiseFence(1);
    List<Member> senders = IntStream.range(0, SMALL_COMMANDS).mapToObj(_ -> any()).toList();
    phase("small commands", () -> inParallel(senders, m -> m.catalog.submit(small.clone())));
    Member relay =
        members.stream()
            .filter(m -> m.catalog != last)
            .filter(m -> !last.current().voters().contains(m.catalog.self().getNode()))
            .max(Comparator.comparingLong(m -> m.calls.get()))
            .orElseThrow();
    members.remove(relay);
    Thread.sleep(100);
    relay.kill();
    phase("busiest non-voter killed", () -> Thread.sleep(12_000));
    last.submit(Loads.begin(last.current())).orThrow();
    new ProcessBuilder("kill", "-STOP", "" + founder.pid()).start().waitFor();
    long began = System.nanoTime();
    commit(last);
    System.out.printf("founder paused, commit: %.1f s; ", (System.nanoTime() - began) / 1e9);
    Thread.sleep(5_000);
    reportReads();
  }

  void commit(ClusterCatalog through) {
    var commit = Loads.commit(through.current(), RANGES, SAMPLES);
    newest.accumulateAndGet(through.submit(commit).orThrow().version(), Math::max);
  }

  void phase(String name, Phase phase) throws Exception {
    long[] before = counts();
    long began = System.nanoTime();
    phase.run();
    double seconds = (System.nanoTime() - began) / 1e9;
    long[] after = counts();
    System.out.printf(
        "%s: %.1f s; founder %.0f calls/s, %d new connections, %.1f%% of a core; ",
        name,
        seconds,
        (after[0] - before[0]) / seconds,
        after[1] - before[1],
        (after[2] - before[2]) / seconds / 10);
    reportReads();
  }

  void reportReads() {
    var waits = waitMicros.getIntervalHistogram();
    ClusterCatalog last = members.getLast().catalog;
    System.out.printf(
        "reads p99 %.1f, max %.0f ms, %s failed, %s stale; %d down; most connections %d%n",
        waits.getValueAtPercentile(99) / 1e3,
        waits.getMaxValue() / 1e3,
        failed.getAndSet(0),
        stale,
        last.current().nodes().keySet().stream().filter(node -> !last.isUp(node)).count(),
        members.stream().mapToInt(member -> member.connections.size()).max().orElseThrow());
  }

  long[] counts() throws IOException {
    founder.outputWriter().append('\n').flush();
    return Arrays.stream(foundersCounts.readLine().split(" ")).mapToLong(Long::parseLong).toArray();
  }

  /** Times the hold alone, since this process may be too busy to start a read when it is due. */
  void readForEver() {
    var readers = Executors.newVirtualThreadPerTaskExecutor();
    while (true) {
      ClusterCatalog catalog = any().catalog;
      readers.execute(
          () -> {
            long seen = newest.get();
            long began = System.nanoTime();
            try (StateHold hold = catalog.hold()) {
              waitMicros.recordValue((System.nanoTime() - began) / 1_000);
              stale.addAndGet(hold.state().version() < seen ? 1 : 0);
              newest.accumulateAndGet(hold.state().version(), Math::max);
            } catch (SeqshardException _) {
              failed.incrementAndGet();
            }
          });
      LockSupport.parkNanos(1_000_000_000 / READS_A_SECOND);
    }
  }

  Member any() {
    Object[] all = members.toArray();
    return (Member) all[ThreadLocalRandom.current().nextInt(all.length)];
  }

  static void inParallel(List<Member> members, Consumer<Member> work) {
    try (var threads = Executors.newCachedThreadPool()) {
      members.forEach(member -> threads.execute(() -> work.accept(member)));
    }
  }
}
