package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdingTest {
  private long now = Timing.SECOND;
  private final List<Crowding> nodes =
      Stream.generate(() -> new Crowding(() -> now)).limit(4).toList();

  private static void crowd(Crowding node) {
    for (int call = 0; call < Crowding.COLD_CALLS; call++) {
      node.noteWaiting(Crowding.CROWD);
      assertFalse(node.isCrowded(), "a cold node's queue is no news");
      node.wideCallEnded();
    }
    node.noteWaiting(Crowding.CROWD);
  }

  @Test
  void newsGoesTwoHops() {
    crowd(nodes.getFirst());
    for (int node = 1; node < nodes.size(); node++) {
      nodes.get(node).hear(nodes.get(node - 1).tell());
    }

    assertEquals(
        List.of(true, true, true, false), nodes.stream().map(Crowding::isCrowded).toList());
  }

  @Test
  void nodesThatKeepTellingEachOtherDoNotKeepItAlive() {
    crowd(nodes.getFirst());
    for (int round = 0; round < 50; round++) {
      nodes.forEach(from -> nodes.forEach(to -> to.hear(from.tell())));
      now += 10 * Timing.MILLI;
    }

    assertTrue(nodes.stream().noneMatch(Crowding::isCrowded));
  }
}
