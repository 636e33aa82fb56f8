package org.seqshard.query.gateway;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Timing;
import org.seqshard.cluster.net.UsualDelay;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/**
 * Sends an errand to replicas and hands on their replies, so that each part of each range comes
 * exactly once however often it was asked for. Used by one thread.
 *
 * <p>A range is asked of another replica when its call fails, when its node is suspect or crawls,
 * and, within the hedge budget, when its call is {@link Stragglers late}.
 *
 * <p>It is a state machine: {@link #poll} never blocks, and {@link #next} adds the waiting.
 */
final class Scatter implements AutoCloseable {
  /** Cancellation and suspicion are noticed no later than this. */
  static final long LONGEST_WAIT_NANOS = 50 * Timing.MILLI;

  private static final long SHORTEST_WAIT_NANOS = 2 * Timing.MILLI;

  /** While something is amiss, the next look comes after this part of the scatter's age. */
  private static final int LOOKS_PER_AGE = 4;

  /** A listing has at most so many streams, which share so many batches on their way. */
  private static final int MAX_STREAMS = 16;

  private static final int MAX_BATCHES_A_STREAM = 4;

  private static final Set<ErrorCode> WORTH_ANOTHER_TRY =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.RANGES_UNAVAILABLE,
          ErrorCode.CANCELLED,
          ErrorCode.OVERLOADED,
          ErrorCode.INTERNAL);

  /** What a scatter shares with the other scatters of its query. */
  record Context(
      NodeLink.Shared shared,
      int maxFanOut,
      Cancellation cancellation,
      Account account,
      Function<List<Route>, SeqshardException> unavailable) {}

  private final RangeWork errand;
  private final Context context;
  private final Clock clock;
  private final HedgeBudget hedges;
  private final Map<Integer, NeededRange> open = new HashMap<>();
  private final SequencedSet<Call> calls = new LinkedHashSet<>();
  private final MemoryBudget.Lease memory;
  private final Inbox events;
  private final Runnable stopResting;
  private final Stragglers stragglers;
  private final long startNanos;
  private final int firstCalls;
  private long lookNanos;
  private long neededNanos;
  private long lostSinceNanos;
  private boolean someLost;
  private int mostCalls;
  private int window;
  private int callsMade;
  private boolean lookPutOff;

  Scatter(RangeWork errand, Context context) {
    this.errand = errand;
    this.context = context;
    this.clock = context.shared.network().clock();
    this.hedges = context.shared.hedges();
    this.startNanos = clock.nanos();
    this.memory = context.shared.lease();
    this.events = new Inbox(memory);
    this.mostCalls = errand.streams() ? MAX_STREAMS : Integer.MAX_VALUE;
    long itemBytes = 0;
    for (NeededRange need : errand.needs()) {
      open.put(need.route().range().getId(), need);
      itemBytes += need.itemBytes();
    }
    launch(errand.work().getScan().getCombine(), startNanos);
    memory.insist(itemBytes);
    this.stopResting = errand.streams() ? context.account.beforeEachWait(this::rest) : () -> {};
    this.firstCalls = callsMade;
    UsualDelay usual = context.shared.network().health().usual();
    this.stragglers = new Stragglers(usual, calls.size());
    this.lookNanos = startNanos + Math.min(usual.patienceNanos(), LONGEST_WAIT_NANOS);
  }

  /** The next reply that adds to the answer or to its cost; null once every range is ticked off. */
  @Nullable ShardReply next() {
    ShardReply reply = poll();
    while (reply == null && !isDone()) {
      Thread waiter = Thread.currentThread();
      events.sleepThrough(endsToWait());
      events.onEvent(() -> LockSupport.unpark(waiter));
      if (events.isEmpty()) {
        long before = clock.nanos();
        LockSupport.parkNanos(this, waitNanos());
        context.account.slept(clock.nanos() - before);
      }
      events.onEvent(null);
      if (waiter.isInterrupted()) {
        throw new SeqshardException(ErrorCode.CANCELLED, "The query was interrupted.");
      }
      reply = poll();
    }
    if (reply == null) {
      close();
    }
    return reply;
  }

  /** While no range is asked twice, only the last answer and the one that sets the pace matter. */
  private int endsToWait() {
    return errand.streams() || callsMade > firstCalls
        ? 1
        : Math.min(calls.size(), stragglers.endsToPace());
  }

  /**
   * Like {@link #next}, but also null if there is nothing to do before an event or the wait's end.
   */
  @Nullable ShardReply poll() {
    while (!isDone()) {
      context.cancellation.check();
      switch (events.poll()) {
        case null -> {
          long now = clock.nanos();
          if (now - lookNanos < 0) {
            return null;
          }
          lookUnlessStalled(now);
        }
        case Call.Due(Call call, ShardRequest request) -> call.startOwn(request);
        case Call.Ended ended -> ended(ended.call(), ended.error());
        case Call.Dropped(SeqshardException why) -> narrow(why);
        case Call.Replied(Call call, ShardReply reply, _) -> {
          call.progressed(reply, clock.nanos());
          if (errand.streams() && reply.hasRows()) {
            call.readOn();
          }
          if (reply.getSpentNanos() > 0) {

            return reply;
          }
          if (take(call, reply)) {
            return reply;
          }
        }
      }
    }
    return null;
  }

  /**
   * Ends the calls and drops what they have sent, so that a listing that waits holds nothing here
   * or on the shards. The next poll asks for the parts that are left.
   */
  private void rest() {
    long now = clock.nanos();
    List.copyOf(calls).forEach(call -> withdraw(call, now));
    events.clear();
    lookNanos = now;
  }

  private void withdraw(Call call, long now) {
    calls.remove(call);
    call.cancel(now);
    call.needs().forEach(need -> need.ended(call, null, now));
  }

  /**
   * Short of memory, a listing goes on a reply at a time, as one of the few heavy queries. So does
   * any step of a query whose answer has begun.
   */
  private void narrow(SeqshardException why) {
    if (!errand.streams() && !context.account.answerHasBegun()) {
      throw why;
    }
    rest();
    context.account.becomeHeavy();
    mostCalls = 1;
    window = 1;
    events.takeAll();
  }

  boolean isDone() {
    return open.isEmpty();
  }

  long waitNanos() {
    return lookNanos - clock.nanos();
  }

  Inbox events() {
    return events;
  }

  /** Returns once each of the ranges has a replica that can read it. */
  static void rollCall(List<Route> routes, Context context) {
    try (var scatter = roll(routes, context)) {
      while (scatter.next() != null) {}
    }
  }

  /** Like the other, but it ends in this time, and then names the ranges that seem lost so far. */
  static void rollCall(List<Route> routes, Context context, Duration limit) {
    context
        .shared
        .network()
        .clock()
        .after(
            limit.toNanos(),
            () -> context.cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Time is up."));
    try (var scatter = roll(routes, context)) {
      try {
        while (scatter.next() != null) {}
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.DEADLINE_EXCEEDED) {
          throw e;
        }
        if (scatter.errand.needs().stream().anyMatch(NeededRange::stuck)) {
          throw scatter.givenUp(NeededRange::stuck);
        }
      }
    }
  }

  private static Scatter roll(List<Route> routes, Context context) {
    List<NeededRange> needs = routes.stream().map(NeededRange::whole).toList();
    return new Scatter(RangeWork.of(ShardRequest.newBuilder(), needs, 0), context);
  }

  private boolean take(Call call, ShardReply reply) {
    long now = clock.nanos();
    if (reply.getUnknownCount() + reply.getRefusedCount() > 0) {
      for (NeededRange need : stillOpen(reply.getUnknownList())) {
        need.sendFilesFromNowOn();
        need.ended(call, null, now);
      }
      for (NeededRange need : stillOpen(reply.getRefusedList())) {
        need.ended(call, new SeqshardException(ErrorCode.UNAVAILABLE, "A file is missing."), now);
      }
      launch(false, now);
      return false;
    }
    // A sum cannot be taken apart, so one that repeats any range is dropped whole.
    List<NeededRange> covered = stillOpen(reply.getRangesList());
    if (covered.isEmpty()
        || covered.size() < reply.getRangesCount()
        || covered.getFirst().partsTaken() != reply.getPart()) {
      return false;
    }
    for (NeededRange need : covered) {
      need.take(!reply.getMore());
      if (need.done()) {
        open.remove(need.route().range().getId());
      }
    }
    neededNanos = Math.max(neededNanos, call.neededNanos());
    if (isDone() && !errand.streams()) {
      context.account.queued(Math.max(0, now - startNanos - neededNanos));
      SlowSteps.ended(errand, callsMade, call, calls, startNanos, now);
    } else if (callsMade > firstCalls && !reply.getMore()) {
      withdrawBeaten(call, now);
    }
    return true;
  }

  /** Ends the calls whose answers would be dropped, now that another has answered. */
  private void withdrawBeaten(Call winner, long now) {
    for (Call call : List.copyOf(calls)) {
      boolean beaten =
          errand.streams()
              ? call.needs().stream().allMatch(NeededRange::done)
              : call.needs().stream().anyMatch(need -> need.done() && need.isAskedIn(call));
      if (beaten && !call.equals(winner)) {
        withdraw(call, now);
        lookNanos = now;
      }
    }
  }

  private List<NeededRange> stillOpen(List<Integer> rangeIds) {
    return rangeIds.stream().map(open::get).filter(Objects::nonNull).toList();
  }

  private void ended(Call call, @Nullable SeqshardException error) {
    calls.remove(call);
    // A delegate's trouble may be its own. If it is the query's, the replicas will say so too.
    if (error != null && !call.delegated() && !WORTH_ANOTHER_TRY.contains(error.code())) {
      throw error;
    }
    long now = clock.nanos();
    call.noteDelay(now);
    boolean leftOver = false;
    for (NeededRange need : call.needs()) {
      need.ended(call, error, now);
      leftOver |= !need.done();
    }
    if (leftOver || takesTurns()) {
      launch(false, now);
    }
    if (!leftOver && stragglers.ended(call, now - startNanos)) {
      lookNanos = now;
    }
  }

  /** After a pause of this node's own, the answers are probably in its sockets. */
  private void lookUnlessStalled(long now) {
    lookPutOff = !lookPutOff && now - lookNanos > 2 * SHORTEST_WAIT_NANOS;
    lookNanos = now + (lookPutOff ? SHORTEST_WAIT_NANOS : look(now));
  }

  /** Moves the calls that are late, and returns the time until the next may be. */
  private long look(long now) {
    long wait = LONGEST_WAIT_NANOS;
    boolean amiss = false;
    for (Call call : calls) {
      if (!call.needs().stream().allMatch(NeededRange::done)) {
        long age = now - call.startNanos();
        long left = stragglers.pingNanos(call) - age;
        if (left <= 0) {
          call.node().peer().pingIfQuietFor(Math.min(age / 2, Timing.LONGEST_QUIET), now);
        }
        boolean gone = call.node().suspect(now) && left <= 0;
        if (!call.overdue() && (gone || worthHedging(call, now))) {
          call.markOverdue();
        }
        amiss |= left <= 0;
        wait = left > 0 ? Math.min(wait, left) : wait;
      }
    }
    for (NeededRange need : open.values()) {
      if (need.wantsCall()) {
        need.renewRoute(context.shared.renew());
        amiss = true;
      }
    }
    requireReachable(now);
    launch(false, now);
    return Math.max(
        SHORTEST_WAIT_NANOS, amiss ? Math.min(wait, (now - startNanos) / LOOKS_PER_AGE) : wait);
  }

  private boolean worthHedging(Call call, long now) {
    boolean stands = call.quietNanos(now) > Timing.LOST_IF_SILENT;
    if (errand.streams()) {
      return stands && hedges.spend();
    }
    // Leaving a node that crawls gives the others no more work than its death would.
    return stragglers.crawls(call, now)
        || ((stands || now - call.startNanos() >= stragglers.hedgeNanos(call)) && hedges.spend());
  }

  /** Once a range is lost, those in doubt get their time too, or busy ones would be named. */
  private void requireReachable(long now) {
    boolean lost = false;
    boolean inDoubt = false;
    for (NeededRange need : open.values()) {
      lost |= need.lost(now, context.account.answerHasBegun());
      inDoubt |= need.stuck() && !need.longStuck();
    }
    lostSinceNanos = someLost ? lostSinceNanos : now;
    someLost = lost;
    if (lost && (!inDoubt || now - lostSinceNanos > Timing.LOST_IF_SILENT)) {
      throw givenUp(NeededRange::longStuck);
    }
  }

  /** Ranges that nobody answers for are named, whatever other ranges' replicas have said. */
  private SeqshardException givenUp(Predicate<NeededRange> isLost) {
    List<NeededRange> stuck = errand.needs().stream().filter(isLost).toList();
    List<Route> missing =
        stuck.stream().filter(need -> need.refusal().isEmpty()).map(NeededRange::route).toList();
    return missing.isEmpty()
        ? stuck.getFirst().refusal().orElseThrow()
        : context.unavailable.apply(missing);
  }

  private void launch(boolean mayDelegate, long now) {
    List<NeededRange> waiting = open.values().stream().filter(NeededRange::wantsCall).toList();
    if (waiting.isEmpty()) {
      return;
    }
    var byNode =
        new ArrayList<>(
            ReplicaChoice.assign(waiting, errand.work().getRangeNanos(), now).entrySet());
    if (mayDelegate && byNode.size() > context.maxFanOut) {
      for (var group : Lists.partition(byNode, (int) Math.ceil(Math.sqrt(byNode.size())))) {
        List<NeededRange> needs = group.stream().flatMap(node -> node.getValue().stream()).toList();
        var nodes = group.stream().map(Map.Entry::getKey).toList();
        start(new Call(ReplicaChoice.delegate(nodes, now), needs, true, events, now));
      }
      return;
    }
    if (window == 0 && !byNode.isEmpty()) {
      window = Math.clamp(MAX_STREAMS / byNode.size(), 1, MAX_BATCHES_A_STREAM);
    }
    for (var node : byNode) {
      if (takesTurns() && calls.stream().filter(c -> !c.overdue()).count() >= mostCalls) {
        return;
      }
      start(new Call(node.getKey(), node.getValue(), false, events, now));
    }
  }

  /** Whether some ranges may be left until a call ends. */
  private boolean takesTurns() {
    return mostCalls < Integer.MAX_VALUE;
  }

  private void start(Call call) {
    hedges.earn();
    callsMade++;
    calls.add(call);
    call.start(errand, context.account.user(), window);
  }

  @Override
  public void close() {
    long now = clock.nanos();
    calls.forEach(call -> call.cancel(now));
    calls.clear();
    stopResting.run();
    events.clear();
    memory.close();
  }
}
