package org.seqshard.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.net.Peers;
import org.seqshard.net.Security;
import org.seqshard.wire.Range;

class ReplicaChoiceTest {
  private static final long LIGHT_NANOS = 10_000;
  private static final long HEAVY_NANOS = MILLISECONDS.toNanos(50);

  private final Security security = new Security("s".repeat(32), false);
  private final Peers peers = new Peers(security);
  private final List<NodeLink> replicas = links(250, true);
  private final long now = System.nanoTime();

  @AfterEach
  void stop() {
    peers.close();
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
    List<NodeLink> mostlyDown = new ArrayList<>(links(10, false));
    mostlyDown.add(replicas.getLast());

    assertEquals(Set.of(replicas.getLast()), chosen(mostlyDown, HEAVY_NANOS, now));
  }

  @Test
  void slowHandshakesDoNotDrawFurtherOnes() {
    try (var silent = new FakeShard(FakeShard.Manner.PAUSED, security)) {
      List<NodeLink> all = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        var link = new NodeLink(silent.name(), peers, new UsualDelay(), () -> true, null);
        link.ping(System.nanoTime());
        all.add(link);
      }
      all.addAll(replicas);
      long soon = System.nanoTime() + MILLISECONDS.toNanos(500);

      assertEquals(Set.of(all.getFirst()), chosen(all, LIGHT_NANOS, soon));
      assertEquals(
          Set.of(replicas.getFirst()), chosen(all, LIGHT_NANOS, soon + MINUTES.toNanos(1)));
    }
  }

  private List<NodeLink> links(int count, boolean up) {
    return IntStream.range(0, count)
        .mapToObj(i -> new NodeLink("never called " + i, peers, new UsualDelay(), () -> up, null))
        .toList();
  }

  private static Set<NodeLink> chosen(List<NodeLink> replicas, long rangeNanos, long now) {
    List<Need> needs =
        IntStream.range(0, 8)
            .mapToObj(id -> new Route(Range.newBuilder().setId(id).build(), id, replicas))
            .map(Need::whole)
            .toList();
    return ReplicaChoice.assign(needs, rangeNanos, now).keySet();
  }
}
