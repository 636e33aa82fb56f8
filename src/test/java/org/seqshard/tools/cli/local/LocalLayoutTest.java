package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.seqshard.common.SeqshardException;

class LocalLayoutTest {
  @Test
  void grownClusterKeepsItsNamesAndStaysInItsBlockOfPorts() {
    for (int first = 1; first <= 12; first++) {
      LocalLayout before = LocalLayout.empty(9000).grownTo(first);
      for (int nodes = first; nodes <= 3 * first; nodes++) {
        LocalLayout after = before.grownTo((first + nodes) / 2).grownTo(nodes);
        var ports = new TreeSet<>(after.peerPorts());
        after.urls().stream().map(URI::getPort).forEach(ports::add);

        assertEquals(before.peerPorts(), after.peerPorts().subList(0, first));
        assertEquals(2 * nodes, ports.size());
        assertTrue(ports.first() == 9000 && ports.last() < 9000 + 4 * nodes, ports::toString);
      }
    }
  }

  @Test
  void growthOntoAPeerPortIsRefused() {
    var refusal =
        assertThrows(SeqshardException.class, () -> LocalLayout.empty(9000).grownTo(2).grownTo(7));

    assertTrue(refusal.getMessage().contains("room for 6 nodes"), refusal::getMessage);
  }
}
