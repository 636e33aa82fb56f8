package org.seqshard.ingest.upload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedGuideTest {
  @Test
  void amongManyNodesFewAskAnyOneAndAllAskThroughTheKeepersHeirs() {
    List<String> nodes = IntStream.range(0, 1000).mapToObj(i -> "n" + i).toList();
    Multiset<String> askers = HashMultiset.create();

    for (String node : nodes.subList(3, nodes.size())) {
      List<String> above = SharedGuide.ancestors(nodes, node);
      askers.add(above.getFirst());
      assertTrue(above.size() <= 6, above::toString);
      assertEquals(nodes.subList(0, 3), above.reversed().subList(0, 3));
    }

    assertTrue(askers.entrySet().stream().allMatch(parent -> parent.getCount() <= 8));
    assertEquals(List.of(), SharedGuide.ancestors(nodes, "n0"));
  }
}
