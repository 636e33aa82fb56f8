package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.seqshard.common.SeqshardException;

class LayoutTest {
  @Test
  void grownClusterKeepsItsNamesAndStaysInItsBlockOfPorts() {
    for (int first = 1; first <= 12; first++) {
      Layout before = Layout.empty(9000).grownTo(first);
      for (int nodes = first; nodes <= 3 * first; nodes++) {
        Layout after = before.grownTo((first + nodes) / 2).grownTo(nodes);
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
        assertThrows(SeqshardException.class, () -> Layout.empty(9000).grownTo(2).grownTo(7));

    assertTrue(refusal.getMessage().contains("room for 6 nodes"), refusal::getMessage);
  }
}
