package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.catalog.lease.Moment;
import org.seqshard.cluster.catalog.node.Reports.Report;
import org.seqshard.wire.Absentees;
import org.seqshard.wire.Forecast;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.Settings;

class LivenessTest {
  private final CatalogState state =
      new MemoryCatalog(Settings.getDefaultInstance(), List.of("n0")).state();
  private final List<String> reconnected = new ArrayList<>();
  private long now;
  private final Liveness liveness = new Liveness(() -> now, reconnected::add);

  private void missFor(Duration time) {
    hear(Absentees.newBuilder().setDigest(1).addBoots(state.holder("n0").getBoot()));
    now += time.toNanos();
    hear(Absentees.newBuilder());
  }

  private void hear(Absentees.Builder absentees) {
    var reply = GlanceReply.newBuilder().setForecast(Forecast.getDefaultInstance());
    var reports = new Reports();
    reports.add(new Report("n0", reply.setAbsentees(absentees).build(), new Moment(now, now)));
    liveness.review(reports, state);
  }

  @Test
  void onlyANodeThatWasAwayForLongGetsANewConnection() {
    missFor(Duration.ofSeconds(1));
    assertEquals(List.of(), reconnected);
    missFor(Duration.ofSeconds(10));
    assertEquals(List.of("n0"), reconnected);
  }
}
