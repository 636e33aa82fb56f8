package org.seqshard.server.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.LockSupport;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.query.gateway.Account;
import org.seqshard.server.admission.Admission.Weight;

/** One query's place in a lane. Other threads may read what it shows of the query. */
public final class LaneTicket implements Account, AutoCloseable {
  /** About a millisecond of a loop over rows. */
  private static final int STRETCH_CHECKS = 1 << 14;

  /** Some 250,000 rows through the SQL operators, which unlike a scan all run on this node. */
  private static final int LIGHT_STRETCHES = 16;

  private final long id;
  private final String user;
  private final Cancellation cancellation;
  private final Admission admission;
  private final long startNanos;
  private volatile Lane.Place place;
  private volatile String sql = "";
  private volatile Weight weight = Weight.LIGHT;
  private volatile boolean answerHasBegun;
  private final Set<Runnable> beforeWaits = new CopyOnWriteArraySet<>();
  private double chargedNanos;
  private long queuedNanos;
  private long restedNanos;
  private int stretches;

  LaneTicket(long id, String user, Cancellation cancellation, Admission admission) {
    this.id = id;
    this.user = user;
    this.cancellation = cancellation;
    this.admission = admission;
    this.startNanos = admission.nanos();
    this.restedNanos = startNanos;
    this.place = admission.lane(weight).ask(user);
    cancellation.afterEachStretch(STRETCH_CHECKS, this::takeTurns);
  }

  /** Completes with whether the query may go on in its present lane. */
  public CompletableFuture<Boolean> place() {
    return place.given;
  }

  @Override
  public void charge(double cpuNanos) {
    bill(cpuNanos);
    await();
    giveWay();
  }

  /** Like {@link #charge}, but leaves the waiting for {@link #place} to the caller. */
  public synchronized void bill(double cpuNanos) {
    chargedNanos += cpuNanos;
    moveTo(admission.weightOf(chargedNanos));
  }

  @Override
  public void crowded() {
    if (weight != Weight.HEAVY && !admission.lane(Weight.LIGHT).isMostlyAnothers(user)) {
      cancellation.cancel(
          ErrorCode.OVERLOADED,
          "The cluster has no room for another query that asks all of it. Try again shortly.");
      cancellation.check();
    }
  }

  @Override
  public synchronized void queued(long nanos) {
    queuedNanos += nanos;
  }

  @Override
  public void slept(long nanos) {
    restedNanos += nanos;
  }

  @Override
  public Runnable beforeEachWait(Runnable action) {
    beforeWaits.add(action);
    return () -> beforeWaits.remove(action);
  }

  /** Virtual threads are not preempted, so a query that loops on this node must give way. */
  @SuppressWarnings("ThreadPriorityCheck")
  private void takeTurns() {
    if (++stretches > LIGHT_STRETCHES) {
      becomeHeavy();
    }
    giveWay();
    Thread.yield();
  }

  private void giveWay() {
    if (weight == Weight.HEAVY) {
      LockSupport.parkNanos(admission.heavyShare().restNanos(restedNanos, admission.nanos()));
      restedNanos = admission.nanos();
    }
  }

  /** Gives up its place and waits for a heavy one, unless the query has one. */
  @Override
  public void becomeHeavy() {
    moveTo(Weight.HEAVY);
    await();
  }

  /** To be called before the first byte of a long answer is sent. This may wait or throw. */
  public void beginAnswer() {
    becomeHeavy();
    answerHasBegun = true;
  }

  @Override
  public boolean answerHasBegun() {
    return answerHasBegun;
  }

  private synchronized void moveTo(Weight heavier) {
    if (heavier.compareTo(weight) > 0) {
      place.leave(queuedNanos);
      queuedNanos = 0;
      weight = heavier;
      place = admission.lane(heavier).ask(user);
    }
  }

  void await() {
    CompletableFuture<Boolean> given = place.given;
    if (!given.isDone()) {
      beforeWaits.forEach(Runnable::run);
      CompletableFuture<Boolean> wait = given.copy();
      cancellation.onCancel(() -> wait.complete(false));
      given = wait.completeOnTimeout(false, place.size().longestWait().toNanos(), NANOSECONDS);
    }
    if (!given.join()) {
      // A writer flushes as it closes, and must not get a second chance to send its rows.
      cancellation.cancel(
          ErrorCode.OVERLOADED,
          "This node has no room for another "
              + place.size().name()
              + " query. Try again shortly, or on another node.");
    }
    if (cancellation.isCancelled()) {
      cancellation.check();
    }
  }

  public void setSql(String sql) {
    this.sql = sql;
  }

  public long id() {
    return id;
  }

  @Override
  public String user() {
    return user;
  }

  public String sql() {
    return sql;
  }

  /** The name of its lane, or "waiting". */
  public String state() {
    Lane.Place now = place;
    return now.given.getNow(false) ? now.size().name() : "waiting";
  }

  public Duration age() {
    return Duration.ofNanos(admission.nanos() - startNanos);
  }

  public Cancellation cancellation() {
    return cancellation;
  }

  @Override
  public synchronized void close() {
    admission.forget(id);
    if (weight == Weight.LIGHT && place.given.getNow(false)) {
      long now = admission.nanos();
      admission.heavyShare().lightEnded(now - startNanos, now);
    }
    place.leave(queuedNanos);
  }
}
