package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.wire.Range;

class ReplicaChoiceTest {
  private static final long LIGHT_NANOS = 10_000;
  private static final long HEAVY_NANOS = MILLISECONDS.toNanos(50);

  private final Security security = new Security("s".repeat(32));
  private final Peers peers = new Peers(security);
  private final NodeLink.Shared shared = new NodeLink.Shared(peers);
  private final FakeShard healthy = new FakeShard(FakeShard.Manner.HEALTHY, security);
  private final FakeShard silent = new FakeShard(FakeShard.Manner.PAUSED, security);
  private final List<NodeLink> replicas = connected(links(healthy, 250, true));
  private final long now = System.nanoTime();

  @AfterEach
  void stop() {
    peers.close();
    healthy.close();
    silent.close();
  }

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
  void anyReplicaServesWhenThoseBeforeItAreDown() {
    List<NodeLink> mostlyDown = new ArrayList<>(connected(links(healthy, 10, false)));
    mostlyDown.add(replicas.getLast());

    assertEquals(Set.of(replicas.getLast()), chosen(mostlyDown, HEAVY_NANOS, now));
  }

  @Test
  void slowHandshakesDrawFurtherOnesOnlyAtASteadyPace() {
    List<NodeLink> slow = links(silent, 250, true);
    Set<NodeLink> called = new HashSet<>();

    for (int millis = 0; millis < 3_000; millis += 10) {
      long then = now + MILLISECONDS.toNanos(millis);
      called.addAll(chosen(slow, LIGHT_NANOS, then));
      called.forEach(node -> node.ping(then));
    }

    assertTrue(called.size() > 3, "further replicas are tried");
    assertTrue(called.size() <= 3 * Handshakes.MOST, called.size() + " handshakes in 3 s");
  }

  @Test
  void connectedReplicaServesWhileThoseBeforeItConnect() {
    List<NodeLink> all = new ArrayList<>(links(silent, 2, true));
    all.addAll(replicas);

    assertEquals(Set.of(replicas.getFirst()), chosen(all, LIGHT_NANOS, now));
  }

  @Test
  void remadeConnectionGetsLongerThanOneThatFellSilent() {
    NodeLink link = links(silent, 1, true).getFirst();
    link.heard(true);
    link.ping(System.nanoTime());
    Pipe first = link.shardPipe();

    assertTrue(link.suspect(now + SECONDS.toNanos(5)));
    assertFalse(first.broken());
    assertTrue(link.suspect(now + MINUTES.toNanos(1)));
    assertTrue(first.broken());
  }

  private List<NodeLink> links(FakeShard shard, int count, boolean up) {
    return Stream.generate(() -> new NodeLink(shard.name(), shared, () -> up, null))
        .limit(count)
        .toList();
  }

  private static List<NodeLink> connected(List<NodeLink> links) {
    links.forEach(link -> link.ping(System.nanoTime()));
    while (!links.stream().allMatch(NodeLink::connected)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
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
