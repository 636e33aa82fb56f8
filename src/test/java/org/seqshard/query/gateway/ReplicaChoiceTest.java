package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.query.shard.Conversation;
import org.seqshard.simulation.Machine;
import org.seqshard.simulation.Simulation;
import org.seqshard.wire.Range;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardGrpc;

class ReplicaChoiceTest {
  private static final long LIGHT_NANOS = 10_000;
  private static final long HEAVY_NANOS = MILLISECONDS.toNanos(50);

  private final Simulation world = new Simulation(1);
  private final Machine gateway = world.start("gateway");
  private final NodeLink.Shared shared = new NodeLink.Shared(gateway);
  private int started;
  private final List<NodeLink> replicas = connected(links(false, 250, true));
  private final long now = gateway.nanos();

  @Test
  void lightWorkOnRangesWithTheSameReplicasIsOneCall() {
    assertEquals(Set.of(replicas.getFirst()), chosen(replicas, LIGHT_NANOS, now));
  }

  @Test
  void heavyWorkIsSpreadOverTheRegularPeersOnly() {
    assertEquals(Set.copyOf(replicas.subList(0, 3)), chosen(replicas, HEAVY_NANOS, now));
  }

  @Test
  void slowNodeIsAvoidedAndLaterTriedAgain() {
    replicas.getFirst().delayed(MILLISECONDS.toNanos(100), now);

    assertEquals(Set.of(replicas.get(1)), chosen(replicas, LIGHT_NANOS, now));
    assertEquals(
        Set.of(replicas.getFirst()), chosen(replicas, LIGHT_NANOS, now + MINUTES.toNanos(1)));
  }

  @Test
  void sumsAreDelegatedToAllOfAGroupButItsSlowNodes() {
    List<NodeLink> group = replicas.subList(0, 12);
    group.getFirst().delayed(MILLISECONDS.toNanos(100), now);

    Set<NodeLink> delegates = new HashSet<>();
    for (int step = 0; step < 200; step++) {
      delegates.add(ReplicaChoice.delegate(group, now));
    }

    assertEquals(Set.copyOf(group.subList(1, 12)), delegates);
  }

  @Test
  void anyReplicaServesWhenThoseBeforeItAreDown() {
    List<NodeLink> mostlyDown = new ArrayList<>(connected(links(false, 10, false)));
    mostlyDown.add(replicas.getLast());

    assertEquals(Set.of(replicas.getLast()), chosen(mostlyDown, HEAVY_NANOS, now));
  }

  @Test
  void slowHandshakesDrawFurtherOnesOnlyAtASteadyPace() {
    List<NodeLink> slow = links(true, 250, true);
    Set<NodeLink> called = new HashSet<>();

    for (int millis = 0; millis < 3_000; millis += 10) {
      world.runFor(MILLISECONDS.toNanos(10));
      long then = gateway.nanos();
      called.addAll(chosen(slow, LIGHT_NANOS, then));
      called.forEach(node -> node.peer().ping(then));
    }

    assertTrue(called.size() > 3, "further replicas are tried");
    assertTrue(called.size() <= 3 * Handshakes.MOST, called.size() + " handshakes in 3 s");
  }

  @Test
  void connectedReplicaServesWhileThoseBeforeItConnect() {
    List<NodeLink> all = new ArrayList<>(links(true, 2, true));
    all.addAll(replicas);

    assertEquals(Set.of(replicas.getFirst()), chosen(all, LIGHT_NANOS, now));
  }

  @Test
  void remadeConnectionGetsLongerThanOneThatFellSilent() {
    NodeLink link = links(true, 1, true).getFirst();
    link.heard(true);
    Pipe first = link.shardPipe();
    link.peer().ping(now);

    assertTrue(link.suspect(now + SECONDS.toNanos(5)));
    assertFalse(first.broken());
    assertTrue(link.suspect(now + MINUTES.toNanos(1)));
    assertTrue(first.broken());
  }

  private List<NodeLink> links(boolean paused, int count, boolean up) {
    List<NodeLink> links = new ArrayList<>();
    while (links.size() < count) {
      Machine shard = world.start("n" + started++);
      shard.serve(new Pinged());
      shard.pause(paused ? MINUTES.toNanos(60) : 0);
      links.add(new NodeLink(shard.name(), shared, () -> up, null));
    }
    return links;
  }

  private static final class Pinged extends ShardGrpc.ShardImplBase {
    @Override
    public StreamObserver<ShardAsk> read(StreamObserver<ShardAnswer> answers) {
      return new Conversation(answers, Rumours.NONE, (_, _) -> {});
    }
  }

  private List<NodeLink> connected(List<NodeLink> links) {
    links.forEach(NodeLink::ping);
    assertTrue(
        world.runUntil(() -> links.stream().allMatch(NodeLink::connected), MINUTES.toNanos(1)));
    return links;
  }

  private static Set<NodeLink> chosen(List<NodeLink> replicas, long rangeNanos, long now) {
    List<NeededRange> needs =
        IntStream.range(0, 8)
            .mapToObj(id -> new Route(Range.newBuilder().setId(id).build(), id, replicas))
            .map(NeededRange::whole)
            .toList();
    return ReplicaChoice.assign(needs, rangeNanos, now).keySet();
  }
}
