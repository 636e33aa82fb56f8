package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.net.Timing;

class CallBacksTest {
  private long now;
  private final CallBacks callBacks = new CallBacks("self", () -> now);

  private boolean isUncallableAfter(int seconds, List<String> answering, List<String> calling) {
    for (int second = 0; second < seconds; second++) {
      now += Timing.SECOND;
      calling.stream().filter(callBacks::isDueFrom).forEach(callBacks::calledBy);
      answering.forEach(callBacks::answeredBy);
    }
    return callBacks.isUncallable();
  }

  @Test
  void nodeIsUncallableWhileMostOfItsPeersCannotCallIt() {
    List<String> peers = List.of("a", "b", "c");
    assertFalse(isUncallableAfter(14, peers, List.of("a")));
    assertTrue(isUncallableAfter(5, peers, List.of("a")));
    assertFalse(isUncallableAfter(1, peers, List.of("a", "b")));
  }

  @Test
  void onePeerThatCannotCallProvesNothingEvenIfItIsTheOnlyOne() {
    assertFalse(isUncallableAfter(60, List.of("self", "a", "b"), List.of("b")));
    assertFalse(isUncallableAfter(60, List.of("self", "a"), List.of()));
  }

  @Test
  void halfOfThePeersAreNotMost() {
    assertFalse(isUncallableAfter(60, List.of("a", "b", "c", "d"), List.of("a", "b")));
  }

  @Test
  void timeWithoutAnswersDoesNotCount() {
    List<String> peers = List.of("a", "b");
    assertFalse(isUncallableAfter(10, peers, List.of()));
    assertFalse(isUncallableAfter(60, List.of(), List.of()));
    assertFalse(isUncallableAfter(10, peers, List.of()));
  }
}
