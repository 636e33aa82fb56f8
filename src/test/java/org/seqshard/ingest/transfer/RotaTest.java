package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotaTest {
  @Test
  void everyNodeHasATurnAndNoRoundHasMany() {
    Set<String> nodes =
        IntStream.range(0, 400).mapToObj(i -> "node" + i + ":7401").collect(toSet());
    var rota = new Rota(1, 25);
    Set<String> served = new HashSet<>();

    for (int round = 0; round < 400 / 25; round++) {
      Set<String> turn = rota.next(nodes);
      assertTrue(turn.size() <= 50, turn::toString);
      served.addAll(turn);
    }

    assertEquals(nodes, served);
    assertEquals(Set.of("a", "b"), rota.next(Set.of("a", "b")));
  }
}
