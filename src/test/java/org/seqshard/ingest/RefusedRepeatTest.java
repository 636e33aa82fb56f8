package org.seqshard.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class RefusedRepeatTest {
  @Test
  void changeThatNoLongerFitsStillGetsItsOutcome(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2)) {
      var node = cluster.nodes.getFirst();
      var change = cluster.upload(new Cohort(CohortSpec.related(1, 10_000)).samples(0, 1));
      long since = cluster.catalog.state().index();
      LongFunction<OpenChange> open =
          id -> OpenChange.named(cluster.catalog.at(node.name), id, since);
      var made = node.loads.commit(change, open.apply(1));
      var refusal = new SeqshardException(ErrorCode.TOO_LARGE, "No room.");

      assertEquals(made, Loads.refuseUnlessMade(open.apply(1), refusal));
      var other =
          assertThrows(
              SeqshardException.class, () -> Loads.refuseUnlessMade(open.apply(2), refusal));
      assertEquals(ErrorCode.TOO_LARGE, other.code());
    }
  }
}
