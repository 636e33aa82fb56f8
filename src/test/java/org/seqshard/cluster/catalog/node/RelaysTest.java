package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.wire.Settings;

class RelaysTest {
  private static final List<String> NODES = IntStream.range(0, 400).mapToObj(i -> "n" + i).toList();
  private static final CatalogState STATE =
      new MemoryCatalog(Settings.getDefaultInstance(), NODES).state();

  private final Random random = new Random(1);
  private final Set<String> opening = new HashSet<>();
  private long now;

  private Relays at(String node) {
    return new Relays(node, () -> now, opening::contains, random);
  }

  private List<String> nextRound(Relays relays) {
    now += Intervals.of(STATE).renewalNanos();
    return relays.ask(STATE, _ -> true);
  }

  @Test
  void noNodeHasManyCallersEvenWhenNoRelayAnswers() {
    Multiset<String> callers = HashMultiset.create();
    for (String node : NODES) {
      Relays relays = at(node);
      nextRound(relays);
      List<String> asked = nextRound(relays);
      callers.addAll(asked.isEmpty() ? STATE.voters() : asked);
    }
    callers.forEachEntry((node, count) -> assertTrue(count < 64, node + " has " + count));
  }

  @Test
  void relayThatIsDownIsSucceededByTheNextOfItsSquad() {
    assertEquals(List.of("n32", "n33"), at("n34").ask(STATE, _ -> true));
    assertEquals(List.of(), at("n34").ask(STATE, node -> !node.equals("n32")));
    assertEquals(List.of("n33", "n34"), at("n63").ask(STATE, node -> !node.equals("n32")));
  }

  @Test
  void relaysAreOfTwoZones() {
    var image = STATE.toImage().toBuilder();
    image
        .getNodesBuilderList()
        .forEach(
            node -> node.setZone(Set.of("n32", "n33", "n34").contains(node.getName()) ? "a" : "b"));
    assertEquals(List.of("n32", "n35"), at("n40").ask(CatalogState.of(image.build()), _ -> true));
  }

  @Test
  void spareIsKeptWhileItHasNewsAndDroppedWhenARelayHas() {
    Relays relays = at("n40");
    nextRound(relays);
    Set<String> spares = new HashSet<>();
    IntStream.range(0, 30).forEach(_ -> spares.add(nextRound(relays).get(2)));
    assertTrue(spares.size() > 1 && spares.size() < 6, spares.toString());

    String spare = nextRound(relays).get(2);
    for (int round = 0; round < 30; round++) {
      relays.hadNews(spare);
      assertEquals(List.of("n32", "n33", spare), nextRound(relays));
    }
    relays.hadNews("n33");
    assertEquals(List.of("n32", "n33"), nextRound(relays));
  }

  @Test
  void spareIsKeptWhileItsConnectionIsBeingMade() {
    Relays relays = at("n40");
    nextRound(relays);
    String spare = nextRound(relays).get(2);
    opening.add(spare);
    IntStream.range(0, 8).forEach(_ -> assertEquals(spare, nextRound(relays).get(2)));
    opening.clear();
    assertNotEquals(spare, nextRound(relays).get(2));
  }
}
