package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/**
 * Sends an errand to replicas and hands on their replies, so that each part of each range comes
 * exactly once however often it was asked for. Used by one thread.
 *
 * <p>A range is asked of another replica when its call fails, when its node stops answering pings,
 * and, within the hedge budget, when its call is slow or lags far behind the others.
 */
final class Scatter implements AutoCloseable {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(10);
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(20);

  /** However soon the other calls end, one is given this long. */
  private static final long LEAST_LAG_NANOS = MILLISECONDS.toNanos(12);

  /** Each open stream may have a few batches waiting here. */
  private static final int MAX_STREAMS = 16;

  private static final Set<ErrorCode> WORTH_ANOTHER_TRY =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.RANGES_UNAVAILABLE,
          ErrorCode.CANCELLED,
          ErrorCode.OVERLOADED,
          ErrorCode.INTERNAL);

  /** What a scatter shares with the other scatters of its query. */
  record Context(
      HedgeBudget hedges,
      int maxFanOut,
      Cancellation cancellation,
      Function<List<Route>, SeqshardException> unavailable) {}

  private final RangeWork errand;
  private final Context context;
  private final Map<Integer, NeededRange> open = new HashMap<>();
  private final SequencedSet<Call> calls = new LinkedHashSet<>();
  private final BlockingQueue<Call.Event> events = new LinkedBlockingQueue<>();

  private final long startNanos = System.nanoTime();
  private final int firstCalls;

  private long watchNanos = startNanos + SLOW_NANOS;

  /** The age at which a call lags; known once three quarters of the first calls have ended. */
  private long lagNanos = Long.MAX_VALUE;

  Scatter(RangeWork errand, Context context) {
    this.errand = errand;
    this.context = context;
    errand.needs().forEach(need -> open.put(need.route().range().getId(), need));
    launch(errand.work().getScan().getCombine(), startNanos);
    this.firstCalls = calls.size();
  }

  /** The next reply that adds to the answer or to its cost; null once every range is ticked off. */
  @Nullable ShardReply next() {
    while (!open.isEmpty()) {
      context.cancellation.check();
      switch (poll()) {
        case null -> {}
        case Call.Ended ended -> ended(ended.call(), ended.error());
        case Call.Replied(Call call, ShardReply reply) -> {
          if (errand.streams() && reply.hasRows()) {
            call.readOn();
          }
          if (reply.getSpentNanos() > 0 || take(call, reply)) {
            return reply;
          }
        }
      }
    }
    return null;
  }

  /** Returns once each of the ranges has a replica that can read it. */
  static void rollCall(List<Route> routes, Context context) {
    try (var scatter = roll(routes, context)) {
      while (scatter.next() != null) {}
    }
  }

  /** Like the other, but it ends in this time, and then names the ranges that seem lost so far. */
  static void rollCall(List<Route> routes, Context context, Duration limit) {
    CompletableFuture.delayedExecutor(limit.toNanos(), NANOSECONDS)
        .execute(() -> context.cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Time is up."));
    try (var scatter = roll(routes, context)) {
      try {
        while (scatter.next() != null) {}
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.DEADLINE_EXCEEDED) {
          throw e;
        }
        if (scatter.errand.needs().stream().anyMatch(NeededRange::stuck)) {
          throw scatter.givenUp();
        }
      }
    }
  }

  private static Scatter roll(List<Route> routes, Context context) {
    List<NeededRange> needs = routes.stream().map(NeededRange::whole).toList();
    return new Scatter(RangeWork.of(ShardRequest.newBuilder(), needs, 0), context);
  }

  private Call.@Nullable Event poll() {
    long now = System.nanoTime();
    if (now - watchNanos >= 0 && events.isEmpty()) {
      watch(now);
      watchNanos = now + WATCH_NANOS;
    }
    try {
      return events.poll(watchNanos - now, NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SeqshardException(ErrorCode.CANCELLED, "The query was interrupted.", e);
    }
  }

  private boolean take(Call call, ShardReply reply) {
    long now = System.nanoTime();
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

    return true;
  }

  private List<NeededRange> stillOpen(List<Integer> rangeIds) {
    return rangeIds.stream().map(open::get).filter(Objects::nonNull).toList();
  }

  private void ended(Call call, @Nullable SeqshardException error) {
    calls.remove(call);
    call.noteDelay();
    if (error != null && !WORTH_ANOTHER_TRY.contains(error.code())) {
      throw error;
    }
    long now = System.nanoTime();
    boolean leftOver = false;
    for (NeededRange need : call.needs()) {
      need.ended(call, error, now);
      leftOver |= !need.done();
    }
    if (leftOver || errand.streams()) {
      launch(false, now);
    } else if (lagNanos == Long.MAX_VALUE && !calls.isEmpty() && 4 * calls.size() <= firstCalls) {
      lagNanos = Math.max(LEAST_LAG_NANOS, (now - startNanos) * 3 / 2);
      long lagsAt = calls.getLast().startNanos() + lagNanos;
      if (lagsAt - watchNanos < 0) {
        watchNanos = lagsAt;
      }
    }
  }

  private void watch(long now) {
    for (Call call : calls) {
      if (call.needs().stream().allMatch(NeededRange::done)) {
        continue;
      }
      boolean quiet = call.overNanos(call.node().patienceNanos(), now);
      if (quiet) {
        call.node().ping(now);
      }
      if (!call.overdue() && ((quiet && call.node().suspect(now)) || worthHedging(call, now))) {
        call.markOverdue();
      }
    }
    boolean lost = false;
    for (NeededRange need : open.values()) {
      lost |= need.lost(now);
    }
    if (lost) {
      throw givenUp();
    }
    launch(false, now);
  }

  private boolean worthHedging(Call call, long now) {
    return !errand.streams()
        && !call.relayed()
        && call.overNanos(Math.min(lagNanos, SLOW_NANOS + 4 * call.workNanos()), now)
        && context.hedges.spend();
  }

  /** Ranges that nobody answers for are named, whatever other ranges' replicas have said. */
  private SeqshardException givenUp() {
    List<NeededRange> stuck = errand.needs().stream().filter(NeededRange::stuck).toList();
    List<Route> missing =
        stuck.stream().filter(need -> need.refusal().isEmpty()).map(NeededRange::route).toList();
    return missing.isEmpty()
        ? stuck.getFirst().refusal().orElseThrow()
        : context.unavailable.apply(missing);
  }

  private void launch(boolean mayRelay, long now) {
    List<NeededRange> waiting = open.values().stream().filter(NeededRange::wantsCall).toList();
    if (waiting.isEmpty()) {
      return;
    }
    var byNode =
        new ArrayList<>(
            ReplicaChoice.assign(waiting, errand.work().getRangeNanos(), now).entrySet());
    if (mayRelay && byNode.size() > context.maxFanOut) {
      for (var group : Lists.partition(byNode, (int) Math.ceil(Math.sqrt(byNode.size())))) {
        List<NeededRange> needs = group.stream().flatMap(node -> node.getValue().stream()).toList();
        start(new Call(group.getFirst().getKey(), needs, true, events));
      }
      return;
    }
    for (var node : byNode) {
      if (errand.streams() && calls.stream().filter(c -> !c.overdue()).count() >= MAX_STREAMS) {
        return;
      }
      start(new Call(node.getKey(), node.getValue(), false, events));
    }
  }

  private void start(Call call) {
    context.hedges.earn();
    calls.add(call);
    call.start(errand);
  }

  @Override
  public void close() {
    calls.forEach(Call::cancel);
    calls.clear();
  }
}
