package org.seqshard.cluster.catalog.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Remains;

class RegroupingTest {
  private static CatalogImage state(long index, long version, long millis) {
    var image = CatalogImage.newBuilder();
    image
        .getHeadBuilder()
        .setIndex(index)
        .setVersion(version)
        .addVersionsBuilder()
        .setVersion(version)
        .setCommittedMillis(millis);
    return image.build();
  }

  private static Remains remains(long generation, CatalogImage log, CatalogImage known) {
    var ledger = LedgerImage.newBuilder().setCatalog(log);
    return Remains.newBuilder().setGeneration(generation).setLedger(ledger).setKnown(known).build();
  }

  @Test
  void newerGroupsLogThatFallsShortHidesNoOtherLog() {
    CatalogImage known = state(10, 1, 100);
    CatalogImage real = state(11, 2, 200);
    var frozen = List.of(remains(9, state(4, 0, 0), known), remains(1, real, known));
    assertEquals(real, Regrouping.best(frozen).getCatalog());
  }

  @Test
  void logInWhichAPinnedVersionHasSinceBeenReplacedIsNoFork() {
    CatalogImage known = state(10, 1, 100);
    var log = state(14, 3, 300).toBuilder();
    log.getHeadBuilder()
        .addVersions(0, known.getHead().getVersions(0).toBuilder().setReplacedMillis(200));

    assertEquals(
        log.build(), Regrouping.best(List.of(remains(1, log.build(), known))).getCatalog());
  }

  @Test
  void committedVersionBeatsALongerLogThatHasAnother() {
    CatalogImage known = state(10, 2, 200);
    for (CatalogImage log : List.of(state(12, 1, 100), state(12, 2, 150))) {
      assertEquals(known, Regrouping.best(List.of(remains(1, log, known))).getCatalog());
    }
  }
}
