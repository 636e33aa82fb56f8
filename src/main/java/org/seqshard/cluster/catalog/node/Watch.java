package org.seqshard.cluster.catalog.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.lease.StateHolds;
import org.seqshard.cluster.catalog.node.Reports.Report;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.Absentees;
import org.seqshard.wire.Caller;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RelayReply;
import org.seqshard.wire.Sighting;

/** Glances at this node's relays, or at every voter. It never waits for any one of them. */
final class Watch {
  private final Holder self;
  private final History history;
  private final Follower follower;
  private final VoterCalls lines;
  private final VoterCalls linesBack;
  private final CallBacks callBacks;
  private final Network network;
  private final Clock clock;
  private final StateHolds holds;
  private final VoterReplies hearing;
  private final Relays relays;
  private final Sightings callers = new Sightings();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final AtomicLong wantedIndex = new AtomicLong();
  private volatile long roundNanos;
  private volatile boolean joined;
  private volatile boolean stopped;
  private Map<String, NodeRecord> knownRuns = Map.of();

  Watch(Holder self, History history, Follower follower, Network network) {
    this.self = self;
    this.history = history;
    this.follower = follower;
    this.network = network;
    this.clock = network.clock();
    this.roundNanos = clock.rawNanos();
    this.lines = new VoterCalls(network);
    this.linesBack = new VoterCalls(network);
    this.callBacks = new CallBacks(self.getNode(), clock::listened);
    this.holds = new StateHolds(this::hurry, this::expectsNews, clock);
    this.hearing = new VoterReplies(history, holds, network);
    var random = new SplittableRandom(network.random().nextLong());
    this.relays = new Relays(self.getNode(), clock::listened, lines::isOpening, random);
  }

  StateHolds holds() {
    return holds;
  }

  StateHold hold(long epoch) {
    return holds.hold(epoch, Intervals.of(history.current()).patienceNanos());
  }

  private boolean expectsNews() {
    return lines.isAnyOpening() || follower.isFetching();
  }

  VoterReplies hearing() {
    return hearing;
  }

  CallBacks callBacks() {
    return callBacks;
  }

  void callBack(String node) {
    var caller = Caller.newBuilder().setNode(self.getNode()).build();
    linesBack.<Caller>call(
        node, Timing.HANDSHAKE, (stub, reply) -> stub.callBack(caller, reply), (_, _) -> {});
  }

  /** Tells the health table of the nodes that have started since the last state. */
  @SuppressWarnings("ReferenceEquality") // States share the map until a node joins or leaves.
  void noteNewRuns(CatalogState state) {
    if (state.nodes() != knownRuns && !knownRuns.isEmpty()) {
      state.nodes().values().stream()
          .filter(
              run ->
                  knownRuns.getOrDefault(run.getName(), NodeRecord.getDefaultInstance()).getBoot()
                      != run.getBoot())
          .forEach(run -> network.health().of(run.getName()).started());
    }
    knownRuns = state.nodes();
  }

  void keepLeases() {
    joined = true;
    hurry();
  }

  /** Schedules itself, until {@link #stop}. */
  void beat() {
    if (!stopped) {
      clock.after(Intervals.of(history.current()).renewalNanos(), this::beat);
      round();
    }
  }

  void stop() {
    stopped = true;
  }

  /** Asks soon, once for all who are waiting. */
  void hurry() {
    if (!stopped && history.known().isPresent() && hurried.compareAndSet(false, true)) {
      clock.after(
          roundNanos + Intervals.of(history.current()).leastGapNanos() - clock.rawNanos(),
          () -> {
            hurried.set(false);
            round();
          });
    }
  }

  void hurryTo(long index) {
    if (index > history.index()) {
      wantedIndex.accumulateAndGet(index, Math::max);
      hurry();
    }
  }

  /** Notes the caller, to vouch for it, and tells it what the voters last said. */
  RelayReply relay(GlanceRequest request) {
    long now = clock.rawNanos();
    callers.add(request.getSightingsList(), now);
    hurryTo(request.getWanted());
    var reply = RelayReply.newBuilder().setIndex(history.index());
    history
        .known()
        .ifPresent(
            state -> {
              for (Report report : hearing.reports().recent(state, now)) {
                reply.addHearsay(report.toHearsay(now, request.getAbsenteesDigestsList()));
              }
              long since = now - 2 * Intervals.of(state).renewalNanos();
              reply.setHasNews(!hearing.reports().ofMajority(state, since).isEmpty());
            });
    return reply.build();
  }

  /** Empty if this node is to call the voters itself. */
  List<String> relays(CatalogState state) {
    return relays.current(state, mayRelay(state));
  }

  /** After a restart of everything, relays that are about to join are still taken for down. */
  private Predicate<String> mayRelay(CatalogState state) {
    return node -> !joined || hearing.isUp(node, state);
  }

  private void round() {
    roundNanos = clock.rawNanos();
    CatalogState state = history.current();
    if (!joined && !state.nodes().containsKey(self.getNode())) {
      return;
    }
    Map<Long, Absentees> known = hearing.reports().absentees(state, roundNanos);
    GlanceRequest request = request(state, known.keySet());
    List<String> through = relays.ask(state, mayRelay(state));
    if (through.isEmpty()) {
      Set<String> voters = new HashSet<>(state.voters());
      voters.addAll(holds.voters());
      lines.retain(voters);
      shuffled(voters).forEach(voter -> glance(voter, request, known));
    } else {
      lines.retain(through);
      shuffled(through).forEach(relay -> askRelay(relay, request, known));
    }
  }

  /** Changes are fetched from whichever node answers first, so none may always be asked first. */
  private List<String> shuffled(Collection<String> nodes) {
    List<String> order = new ArrayList<>(nodes);
    Collections.shuffle(order, network.random());
    return order;
  }

  private GlanceRequest request(CatalogState state, Set<Long> knownDigests) {
    var own =
        Sighting.newBuilder()
            .setBoot(self.getBoot())
            .setOldestIndexInUse(holds.oldestIndex())
            .setUncallable(callBacks.isUncallable());
    return GlanceRequest.newBuilder()
        .setCaller(self.getNode())
        .setIndex(state.index())
        .setEpoch(state.epoch())
        .setWanted(wantedIndex.getAndSet(0))
        .addSightings(own)
        .addAllSightings(callers.within(Intervals.of(state).downAfterNanos(), clock.rawNanos()))
        .addAllAbsenteesDigests(knownDigests)
        .build();
  }

  private GlanceRequest addressed(GlanceRequest request, String node) {
    return callBacks.isDueFrom(node) ? request.toBuilder().setCallBack(true).build() : request;
  }

  private void glance(String voter, GlanceRequest request, Map<Long, Absentees> known) {
    lines.<GlanceReply>call(
        voter,
        timeoutNanos(),
        (stub, reply) -> stub.glance(addressed(request, voter), reply),
        (reply, spoken) -> {
          callBacks.answeredBy(voter);
          if (reply.hasForecast()) {
            hearing.notLost();
          }
          follower.heard(voter, reply.getIndex());
          hearing.hear(List.of(new Report(voter, reply, spoken).restored(known)));
        });
  }

  private void askRelay(String relay, GlanceRequest request, Map<Long, Absentees> known) {
    lines.<RelayReply>call(
        relay,
        timeoutNanos(),
        (stub, reply) -> stub.relay(addressed(request, relay), reply),
        (reply, spoken) -> {
          callBacks.answeredBy(relay);
          hearing.notLost();
          List<Report> heard =
              reply.getHearsayList().stream()
                  .map(hearsay -> Report.of(hearsay, spoken).restored(known))
                  .toList();
          // The relay may still be fetching what the voters told it of.
          var indexes = heard.stream().mapToLong(report -> report.reply().getIndex());
          long index = indexes.reduce(reply.getIndex(), Math::max);
          follower.heard(relay, index);
          // Forecasts are of no use without the states that they speak of.
          if (reply.getHasNews() && !follower.isStuckBelow(index)) {
            relays.hadNews(relay);
          }
          hearing.hear(heard);
        });
  }

  private long timeoutNanos() {
    return Intervals.of(history.current()).downAfterNanos();
  }
}
