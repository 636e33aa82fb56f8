package org.seqshard.tools.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class TrafficTest {
  @Test
  void mixIsAsDocumented() {
    var traffic = new Traffic(new Cohort(CohortSpec.related(1, 2_000_000)), 1, 5);
    List<Census> all = LongStream.range(0, 20_000).mapToObj(traffic::census).toList();
    var askings = all.stream().collect(groupingBy(Census::motif, counting())).values();

    assertEquals(
        600, (double) all.stream().filter(c -> c.kind() == Census.Kind.REPEAT).count(), 80);
    assertEquals(
        4000, (double) all.stream().filter(c -> c.track().equals(Cohort.GENE)).count(), 200);
    assertTrue(askings.stream().filter(times -> times == 1).count() > all.size() / 2);
    assertTrue(askings.stream().anyMatch(times -> times > 400));
  }
}
