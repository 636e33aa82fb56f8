package org.seqshard.cluster.catalog.lease;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.wire.Settings;

class StoppedClockTest {
  private long votersClock;

  @Test
  @ExpectedToFail("No clock of the reader's shows that any time has passed.")
  void readerWhoseClocksAllStoppedDoesNotReadAnEndedEpoch() {
    CatalogState state = new MemoryCatalog(Settings.getDefaultInstance(), List.of("voter")).state();
    var voter = new Timeline(() -> votersClock);
    voter.learn(state.epoch(), SECOND);
    votersClock += 2 * SECOND;
    var reader = new Leases();
    reader.learn(state);
    reader.hear("voter", voter.forecast(), new Moment(0, 0));

    voter.learn(state.epoch() + 1, SECOND);
    votersClock += 60 * SECOND;

    assertEquals(state.epoch() + 1, voter.forecast().getSteps(0).getEpoch());
    assertEquals(Optional.empty(), reader.readable(1, 1));
  }
}
