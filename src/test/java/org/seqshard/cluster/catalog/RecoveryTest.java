package org.seqshard.cluster.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.wire.CatalogHead;

class RecoveryTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  private static CatalogHead at(long version) {
    return CatalogHead.newBuilder().setVersion(version).build();
  }

  private static CatalogHead leap(CatalogHead head, Instant now) {
    return Recovery.pastLostVersions(head, now.toEpochMilli());
  }

  @Test
  void laterRecoveryLeapsFurtherFromEitherVersion() {
    Instant later = START.plusSeconds(60);

    assertTrue(leap(at(2), later).getVersion() > leap(at(1), START).getVersion() + 50);
    assertTrue(leap(at(1), later).getVersion() > leap(at(2), START).getVersion() + 50);
  }

  @Test
  void recoveryADayLaterLeapsFurtherOnEveryDayOfThirtyYears() {
    for (int day : IntStream.range(0, 30 * 365).toArray()) {
      Instant first = START.plus(Duration.ofDays(day));
      Instant second = first.plus(Duration.ofDays(1));

      assertEquals(86_400, leap(at(1), second).getVersion() - leap(at(1), first).getVersion());
    }
  }

  @Test
  void timeBeforeAKnownLeapIsCountedOnce() {
    CatalogHead first = leap(at(1), START);

    assertEquals(first.getVersion() + 1_000_060, leap(first, START.plusSeconds(60)).getVersion());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01T00:00:00Z", "2500-01-01T00:00:00Z"})
  void wrongDateLeavesRoomInTheFiles(Instant wrong) {
    long version = leap(at(1), wrong).getVersion();

    assertTrue(version > 1_000_000 && version < Integer.MAX_VALUE - 1_000_000_000, "" + version);
  }
}
