package org.seqshard.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Asker;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Genomes;
import org.seqshard.faults.history.Recorder;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.server.routes.UserRoutes;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.PatientClient;
import org.seqshard.tools.client.Progress;
import org.seqshard.tools.client.SentSamples;

/** Runs all the clients at once. */
public final class Workload implements AutoCloseable {
  private static final Duration CONTEST_GAP = Duration.ofSeconds(2);
  private static final Duration PROBE_GAP = Duration.ofMillis(200);
  private static final Duration LULL = Duration.ofSeconds(25);
  private static final int CLEAN_UP_SECONDS = 100;

  private final Target target;
  private final Session session;
  private final Inspector inspector;
  private final SplittableRandom random;
  private final Questions questions;
  private final Writer writer;

  /** Never runs a command again, which after a rival's change would rightly make a new version. */
  private final Writer rival;

  private final RevokedUser revoked;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<Future<?>> loops = new ArrayList<>();
  private final AtomicInteger probesInFlight = new AtomicInteger();

  /** A purge forgets a removed sample's name, after which its removal cannot be repeated. */
  private final ReadWriteLock purging = new ReentrantReadWriteLock();

  private volatile boolean stopped;
  private volatile boolean resting;

  public Workload(Target target, Recorder recorder, Event.Began run, int repeats, Path notes) {
    this.target = target;
    Client client = target.admin();
    session = new Session(client, recorder, new Genomes(run), new LongAccumulator(Math::max, 0));
    inspector = new Inspector(client, recorder);
    random = new SplittableRandom(run.seed());
    questions = Questions.draw(session.genomes(), repeats, random);
    ClusterStatus status = inspector.status(client.nodes().getFirst());
    var copies =
        new CopyCounter(session, status.nodes().stream().map(ClusterStatus.Node::name).toList());
    writer = new Writer(session, SentSamples.in(notes, Progress.SILENT), copies);
    rival = new Writer(session.through(PatientClient.like(client)), SentSamples.UNNOTED, copies);
    if (status.version() != 0) {
      throw new IllegalStateException("The harness purges, so it needs a new, empty cluster.");
    }
    Call keep = Call.post("/v1/versions/keep").with("count", run.keptVersions());
    client.send(keep).close();
    revoked = new RevokedUser(session, target, keep);
  }

  /**
   * With lulls, the changes stop now and then for long enough that groups are joined into cells.
   */
  public void start(boolean lulls) {
    writer.settle(Edits.FOUNDING);
    writer.settle(Edits.CONTEST);
    if (lulls) {
      loop(this::lull);
    }
    int nodes = session.client().nodes().size();
    for (int i = 0; i < 2 * nodes; i++) {
      int node = i % nodes;
      var reader = new Reader(session, random.split());
      loop(() -> reader.askAny(node, questions.light(), Asker.PROMPT));
    }
    SplittableRandom probes = random.split();
    loop(() -> probe(probes.split(), nodes));
    var slow = new Reader(session, random.split());
    loop(() -> slow.askAny(slow.random().nextInt(nodes), questions.heavy(), Asker.SLOW));
    for (String name : List.of("a", "b")) {
      var edits = new Edits(name, random.split());
      loopWhile(() -> make(edits.next()));
    }
    loop(revoked::takeTurn);
    SplittableRandom dice = random.split();
    loop(() -> purgeAtTimes(dice));
    loop(this::exportFoundingSample);
    for (String name : List.of("c", "d")) {
      var edits = new Edits(name, new SplittableRandom(0));
      loopWhile(() -> contest(edits));
    }
  }

  private void lull() {
    resting = true;
    sleepUninterruptibly(LULL);
    resting = false;
    for (int second = 0; second < 3 * LULL.toSeconds() && !stopped; second++) {
      sleepUninterruptibly(Duration.ofSeconds(1));
      if (second == LULL.toSeconds() / 2) {
        System.err.println("        " + inspector.binGroups());
      }
    }
  }

  /** Waits for no reply, so a paused node wakes to queries that were sent after newer versions. */
  private void probe(SplittableRandom dice, int nodes) {
    var reader = new Reader(session, dice);
    probesInFlight.incrementAndGet();
    threads.execute(
        () -> {
          reader.askAny(dice.nextInt(nodes), questions.light(), Asker.PROMPT);
          probesInFlight.decrementAndGet();
        });
    sleepUninterruptibly(PROBE_GAP);
  }

  /** It never changes, so whatever arrives whole can be judged without a version. */
  private void exportFoundingSample() {
    sleepUninterruptibly(Duration.ofMillis(500));
    try {
      export(Edits.FOUNDING.samples().getFirst().name());
    } catch (SeqshardException _) {
      // Only the exports after the faults must succeed.
    }
  }

  private void export(String sample) {
    String fasta = session.client().send(Call.get("/v1/fasta").with("sample", sample)).text();
    session.recorder().add(new Event.Exported(sample, Genomes.digest(fasta)));
  }

  private boolean make(Edit edit) {
    while (resting) {
      sleepUninterruptibly(PROBE_GAP);
    }
    return edit.kind() == Edit.Kind.REMOVE
        ? holding(purging.readLock(), () -> writer.settle(edit))
        : writer.settle(edit);
  }

  private boolean contest(Edits edits) {
    sleepUninterruptibly(CONTEST_GAP);
    return resting || rival.settle(edits.retagContested());
  }

  private void purgeAtTimes(SplittableRandom dice) {
    sleepUninterruptibly(Duration.ofSeconds(1));
    if (dice.nextInt(40) == 0 && !resting) {
      holding(purging.writeLock(), () -> writer.purge(0).isEmpty());
    }
  }

  private static boolean holding(Lock lock, BooleanSupplier work) {
    lock.lock();
    try {
      return work.getAsBoolean();
    } finally {
      lock.unlock();
    }
  }

  private void loop(Runnable step) {
    loopWhile(
        () -> {
          step.run();
          return true;
        });
  }

  private void loopWhile(BooleanSupplier step) {
    loops.add(
        threads.submit(
            () -> {
              boolean goesOn = true;
              while (goesOn && !stopped) {
                goesOn = step.getAsBoolean();
              }
            }));
  }

  /** Has a new user flood a node. Returns how many of its queries were refused as overloaded. */
  public int flood(int node, SplittableRandom dice) {
    Call add = Call.post("/v1/users").with("name", "flood" + dice.nextInt(1 << 30));
    String token = session.client().send(add).json(UserRoutes.Granted.class).token();
    try (Client client = target.withToken(token)) {
      return new Flood(session.through(client), questions, node, dice).run();
    }
  }

  /** Asks every question of a sound cluster that was restored from a backup of this version. */
  public void readRestored(Client restored, long version, SplittableRandom dice) {
    var reader = new Reader(session.through(restored), dice);
    for (String sql : Iterables.concat(questions.light(), questions.heavy())) {
      reader.ask(0, sql, version, Asker.PROMPT, true);
    }
  }

  /** The highest version that any client has heard of. */
  public long newestVersion() {
    return session.newest().get();
  }

  /** Once the faults have ended: lets the clients finish, then reads everything on every node. */
  public void finish() throws InterruptedException, ExecutionException {
    stopped = true;
    if (!inspector.awaitWhole("the end of the faults")
        || !inspector.await("the last changes", this::unfinished)) {
      return;
    }
    for (Future<?> loop : loops) {
      loop.get();
    }
    inspector.await("the third copies", inspector::lackingThirdCopies);
    readEverything();
    inspector.await("the last purge", () -> writer.purge(CLEAN_UP_SECONDS));
    readEverything();
    inspector.awaitWhole("the last purge");
  }

  private List<String> unfinished() {
    return loops.stream().allMatch(Future::isDone) && probesInFlight.get() == 0
        ? List.of()
        : List.of("A client is stuck.");
  }

  private void readEverything() {
    Client client = session.client();
    var reader = new Reader(session, random);
    for (int node = 0; node < client.nodes().size(); node++) {
      for (List<String> some : List.of(questions.light(), questions.heavy())) {
        for (String sql : some) {
          reader.ask(node, sql, null, Asker.PROMPT, true);
        }
      }
    }
    client.query("SELECT sample FROM samples").text().lines().skip(1).forEach(this::export);
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
    rival.session().client().close();
  }
}
