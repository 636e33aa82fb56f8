package org.seqshard.catalog.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.seqshard.catalog.CatalogState;
import org.seqshard.catalog.Pin;
import org.seqshard.catalog.lease.Moment;
import org.seqshard.catalog.lease.Pins;
import org.seqshard.catalog.node.Reports.Report;
import org.seqshard.net.Calls;
import org.seqshard.net.Peers;
import org.seqshard.wire.Absentees;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogPeerGrpc.CatalogPeerStub;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.Holder;
import org.seqshard.wire.RelayReply;
import org.seqshard.wire.Sighting;

/** Glances at this node's relays, or at every voter. It never waits for any one of them. */
final class Watch {
  private final Holder self;
  private final History history;
  private final Follower follower;
  private final Peers peers;
  private final ScheduledExecutorService timer;
  private final Pins pins = new Pins(this::hurry);
  private final Hearing hearing;
  private final Relays relays;
  private final Sightings callers = new Sightings();
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final AtomicLong wantedIndex = new AtomicLong();
  private volatile long roundNanos = System.nanoTime();
  private volatile boolean joined;

  Watch(
      Holder self,
      History history,
      Follower follower,
      Peers peers,
      ScheduledExecutorService timer) {
    this.self = self;
    this.history = history;
    this.follower = follower;
    this.peers = peers;
    this.timer = timer;
    this.hearing = new Hearing(history, pins, peers::reconnect);
    this.relays = new Relays(self.getNode(), System::nanoTime, new SplittableRandom());
  }

  Pins pins() {
    return pins;
  }

  Pin pin(long epoch) {
    return pins.pin(epoch, Pace.of(history.current()).patienceNanos());
  }

  Hearing hearing() {
    return hearing;
  }

  void keepLeases() {
    joined = true;
    hurry();
  }

  /** Schedules itself, for as long as the timer runs. */
  void beat() {
    var _ = timer.schedule(this::beat, Pace.of(history.current()).renewalNanos(), NANOSECONDS);
    round();
  }

  /** Asks soon, once for all who are waiting. */
  void hurry() {
    if (history.known().isPresent() && hurried.compareAndSet(false, true)) {
      var _ =
          timer.schedule(
              () -> {
                hurried.set(false);
                round();
              },
              roundNanos + Pace.of(history.current()).leastGapNanos() - System.nanoTime(),
              NANOSECONDS);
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
    long now = System.nanoTime();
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
              long since = now - 2 * Pace.of(state).renewalNanos();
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
    roundNanos = System.nanoTime();
    CatalogState state = history.current();
    if (!joined && !state.nodes().containsKey(self.getNode())) {
      return;
    }
    Map<Long, Absentees> known = hearing.reports().absentees(state, roundNanos);
    GlanceRequest request = request(state, known.keySet());
    List<String> through = relays.ask(state, mayRelay(state));
    if (through.isEmpty()) {
      Set<String> voters = new HashSet<>(state.voters());
      voters.addAll(pins.voters());
      shuffled(voters).forEach(voter -> glance(voter, request, known));
    } else {
      shuffled(through).forEach(relay -> askRelay(relay, request, known));
    }
  }

  /** Changes are fetched from whichever node answers first, so none may always be asked first. */
  private static List<String> shuffled(Collection<String> nodes) {
    List<String> order = new ArrayList<>(nodes);
    Collections.shuffle(order);
    return order;
  }

  private GlanceRequest request(CatalogState state, Set<Long> knownDigests) {
    var own = Sighting.newBuilder().setBoot(self.getBoot()).setOldestIndexInUse(pins.oldestIndex());
    return GlanceRequest.newBuilder()
        .setCluster(state.head().getCluster())
        .setCaller(self.getNode())
        .setIndex(state.index())
        .setEpoch(state.epoch())
        .setWanted(wantedIndex.getAndSet(0))
        .addSightings(own)
        .addAllSightings(callers.within(Pace.of(state).downAfterNanos(), System.nanoTime()))
        .addAllAbsenteesDigests(knownDigests)
        .build();
  }

  private void glance(String voter, GlanceRequest request, Map<Long, Absentees> known) {
    this.<GlanceReply>call(
        voter,
        (stub, reply) -> stub.glance(request, reply),
        (reply, spoken) -> {
          if (reply.hasForecast()) {
            hearing.notLost();
          }
          follower.heard(voter, reply.getIndex());
          hearing.hear(List.of(new Report(voter, reply, spoken).restored(known)));
        });
  }

  private void askRelay(String relay, GlanceRequest request, Map<Long, Absentees> known) {
    this.<RelayReply>call(
        relay,
        (stub, reply) -> stub.relay(request, reply),
        (reply, spoken) -> {
          if (reply.getHasNews()) {
            relays.hadNews(relay);
          }
          hearing.notLost();
          List<Report> heard =
              reply.getHearsayList().stream()
                  .map(hearsay -> Report.of(hearsay, spoken).restored(known))
                  .toList();
          // The relay may still be fetching what the voters told it of.
          var indexes = heard.stream().mapToLong(report -> report.reply().getIndex());
          follower.heard(relay, indexes.reduce(reply.getIndex(), Math::max));
          hearing.hear(heard);
        });
  }

  private <T> void call(
      String node,
      BiConsumer<CatalogPeerStub, StreamObserver<T>> call,
      BiConsumer<T, Moment> onReply) {
    if (!asking.add(node)) {
      return;
    }
    long timeout = Pace.of(history.current()).downAfterNanos();
    var stub = CatalogPeerGrpc.newStub(peers.channel(node)).withDeadlineAfter(timeout, NANOSECONDS);
    long sent = System.nanoTime();
    var _ =
        Calls.<T>ask(node, reply -> call.accept(stub, reply))
            .thenAccept(reply -> onReply.accept(reply, new Moment(sent, System.nanoTime())))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && System.nanoTime() - sent >= timeout / 2) {
                    peers.reconnect(node);
                  }
                  asking.remove(node);
                });
  }
}
