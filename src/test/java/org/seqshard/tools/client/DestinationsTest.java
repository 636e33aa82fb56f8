package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.tools.client.Destinations.Turn;

class DestinationsTest {
  private static final List<URI> NODES =
      IntStream.range(0, 40).mapToObj(i -> URI.create("http://node" + i)).toList();

  private final SenderTemplate template = new SenderTemplate(MemorySegment.NULL);
  private final Destinations destinations = new Destinations(NODES.subList(0, 20), 200);

  private List<Turn> take(int turns) {
    return Stream.generate(() -> destinations.take(template)).limit(turns).toList();
  }

  @Test
  void genomesGoEvenlyToAllHoldersAndEachHasAPartnerOfItsOwn() {
    List<URI> holders = NODES.subList(15, 35);
    destinations.addHolders(template, holders);

    List<Turn> turns = take(holders.size());

    assertEquals(
        holders.size(),
        turns.stream().map(Turn::node).filter(holders::contains).distinct().count());
    assertTrue(turns.stream().map(Turn::second).distinct().count() >= holders.size() - 1);
  }

  @Test
  void templateSpreadsOnlyOnceGenomesQueueAndFromEachHolderToOneAtATime() {
    destinations.addHolders(template, NODES.subList(0, 3));
    take(3);
    for (int whole = 0; whole < NODES.size(); whole++) {
      var _ = destinations.take(null);
    }
    assertFalse(destinations.widen(template).isPresent());

    take(1);
    long spreading =
        Stream.generate(() -> destinations.widen(template))
            .limit(10)
            .filter(t -> t.isPresent())
            .count();

    assertEquals(3 + 2, spreading, "one from each holder, and two from the sender");
  }
}
