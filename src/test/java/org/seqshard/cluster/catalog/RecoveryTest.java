package org.seqshard.cluster.catalog;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.CatalogHead;

class RecoveryTest {
  private static long leap(long version, Duration made, Duration now) {
    var head = CatalogHead.newBuilder().setVersion(version);
    head.addVersionsBuilder().setVersion(version).setCommittedMillis(made.toMillis());
    return Recovery.pastLostVersions(head.build(), now.toMillis()).getVersion();
  }

  @Test
  void laterRecoveryLeapsFurtherFromEitherVersion() {
    Duration hour = Duration.ofHours(1);
    Duration first = hour.plusMinutes(1);
    Duration second = hour.plusMinutes(2);

    assertTrue(leap(2, hour, second) > leap(1, Duration.ZERO, first) + 50);
    assertTrue(leap(1, Duration.ZERO, second) > leap(2, hour, first) + 50);
  }
}
