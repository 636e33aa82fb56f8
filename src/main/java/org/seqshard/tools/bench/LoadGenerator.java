package org.seqshard.tools.bench;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;

/** Sends one run of traffic. A free connection takes the next census and waits until it is due. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration GIVE_UP = Duration.ofSeconds(10);

  /**
   * A census that finds no free connection for this long fails unsent. Were it sent with a moment
   * left, then in an overload every census would be, and none would be answered in time.
   */
  private static final Duration LATEST_SENDING = GIVE_UP.dividedBy(2);

  private static final Duration THREAD_START = Duration.ofMillis(500);
  private static final int COMING_SAMPLES = 2;
  private static final int HANDSHAKES_AT_ONCE = 64;
  private static final int MOST_KEPT_ANSWERS = 1_000_000;
  private static final int CENSUSES_THAT_GUIDE_THE_DRAW = 100;

  private final Schedule schedule;
  private final Cohort cohort;
  private final Traffic traffic;
  private final AnswerCheck check;
  private final NodeHealth health;
  private final List<Caller> callers = new ArrayList<>();
  private final long allRequests;
  private final long keptOneIn;
  private final AtomicLong next = new AtomicLong();
  private final AtomicLong newestVersion = new AtomicLong();
  private final List<String> impossible = Collections.synchronizedList(new ArrayList<>());
  private final long startNanos;
  private final long startMicros;

  /** Learns which samples the cluster has, and connects. The clock starts as this returns. */
  public LoadGenerator(Client client, Cohort cohort, Schedule schedule) {
    this.schedule = schedule;
    this.cohort = cohort;
    cohort.prepare();
    var loaded = LoadedSamples.of(client, cohort);
    traffic = new Traffic(cohort, loaded.numbers().size(), schedule.seed());
    allRequests = schedule.requests();
    keptOneIn = Math.ceilDiv(allRequests + 1, MOST_KEPT_ANSWERS);
    check = drawSamples(loaded);
    health = new NodeHealth(client.credentials(), schedule.patience());
    Schedule.Share share = schedule.share();
    for (int own = 0; share.number(own) < schedule.connections(); own++) {
      int number = (int) share.number(own);
      callers.add(
          new Caller(number, client.nodes(), client.credentials(), schedule.patience(), health));
    }
    var _ = InParallel.map(callers, HANDSHAKES_AT_ONCE, Caller::connectHome);
    Instant now = Instant.now();
    Instant start = share.start().orElse(now.plus(THREAD_START));
    if (start.isBefore(now)) {
      close();
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Connecting ended %d s after the time of --start. Give a later one."
              .formatted(Duration.between(start, now).toSeconds()));
    }
    startNanos = System.nanoTime() + Duration.between(now, start).toNanos();
    startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, start);
  }

  /** Draws among the samples that some kept answer is about, as nothing would check the others. */
  private AnswerCheck drawSamples(LoadedSamples loaded) {
    List<List<String>> selections =
        LongStream.range(0, CENSUSES_THAT_GUIDE_THE_DRAW)
            .map(kept -> schedule.share().number(kept * keptOneIn))
            .filter(number -> number < allRequests)
            .mapToObj(number -> traffic.census(number).tags())
            .toList();
    Predicate<Integer> selected =
        sample -> selections.stream().anyMatch(cohort.tags(sample)::containsAll);
    int count = schedule.checkedSamples();
    return new AnswerCheck(
        cohort,
        loaded.draw(count, schedule.seed(), selected),
        loaded.drawComing(Math.min(count, COMING_SAMPLES), schedule.seed(), selected));
  }

  /** When the first measured census of a step is due, counted from 1970. */
  public long measuredFromMicros(int step) {
    return startMicros + (schedule.stepStartNanos(step) + schedule.warmUp().toNanos()) / 1000;
  }

  /** Returns when all is sent and answered. The measured requests go to the log, on any thread. */
  public void run(Consumer<Request> log) {
    var _ = InParallel.map(callers, callers.size(), caller -> call(caller, log));
  }

  private Caller call(Caller caller, Consumer<Request> log) {
    for (long number = takeNumber(); number < allRequests; number = takeNumber()) {
      Schedule.Slot slot = schedule.slot(number);
      Request request = send(number, slot, caller);
      if (slot.measured()) {
        log.accept(request);
      }
    }
    return caller;
  }

  private long takeNumber() {
    return schedule.share().number(next.getAndIncrement());
  }

  private Request send(long number, Schedule.Slot slot, Caller caller) {
    Census census = traffic.census(number);
    String sql = census.sql();
    long due = startNanos + slot.sinceStartNanos();
    long dueMicros = startMicros + slot.sinceStartNanos() / 1000;
    while (System.nanoTime() < due) {
      LockSupport.parkNanos(due - System.nanoTime());
    }
    long queuedNanos = System.nanoTime() - due;
    long queuedMicros = queuedNanos / 1000;
    if (queuedNanos > LATEST_SENDING.toNanos()) {
      return new Request(
          dueMicros, slot.rate(), census.label(), 0, queuedMicros, "", 0, 0, 0, Request.NEVER_SENT);
    }
    long leastVersion = newestVersion.get();
    Caller.Outcome outcome = caller.ask(sql, due + GIVE_UP.toNanos());
    long latencyMicros = (System.nanoTime() - due) / 1000;

    NodeConnection.Reply reply = outcome.reply();
    String error = outcome.error();
    int rows = 0;
    if (reply != null) {
      newestVersion.accumulateAndGet(reply.version(), Math::max);
      boolean keep = number / schedule.share().generators() % keptOneIn == 0;
      rows = check.take(census, reply.version(), reply.bytes(), keep);
      if (rows < 0 || reply.version() < leastVersion) {
        error = rows < 0 ? "WRONG_ROWS" : "OLDER_VERSION";
        impossible.add(error + " at version " + reply.version() + " for " + sql);
      }
    }
    return new Request(
        dueMicros,
        slot.rate(),
        census.label(),
        latencyMicros,
        queuedMicros,
        outcome.node().getAuthority(),
        outcome.tries(),
        reply == null ? 0 : reply.version(),
        Math.max(0, rows),
        error);
  }

  /** Whether every answer, the warm-up's too, named only selected samples at a fit version. */
  public boolean sawNothingImpossible() {
    return impossible.isEmpty();
  }

  /** What the run's answers say of the drawn samples. */
  public Counts counts() {
    return check.counts();
  }

  /** Compares those with the samples' text, unless none was to be drawn. */
  public Verdict verify() {
    if (schedule.checkedSamples() == 0 || !impossible.isEmpty()) {
      return new Verdict(0, 0, List.of(), List.copyOf(impossible));
    }
    return counts().compare(cohort);
  }

  @Override
  public void close() {
    callers.forEach(Caller::close);
    health.close();
  }
}
