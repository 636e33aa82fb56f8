package org.seqshard.cluster.catalog;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.Command;
import org.seqshard.wire.RestoreVersion;
import org.seqshard.wire.SampleEffect;
import org.seqshard.wire.Settings;

class OpenChangeTest {
  private final MemoryCatalog memory =
      new MemoryCatalog(Settings.newBuilder().setMinCopies(1).build(), List.of("node"));
  private final Catalog catalog = memory.at("node");
  private final long seen = catalog.current().index();

  private OpenChange anotherTry() {
    return OpenChange.named(catalog, 7, seen);
  }

  private static ChangeOutcome make(OpenChange open, Supplier<ChangeOutcome> attempt) {
    return open.make(attempt, made -> made);
  }

  private static ChangeOutcome keep(OpenChange open, int versions) {
    return make(open, () -> open.submit(Command.newBuilder().setKeepVersions(versions)));
  }

  private static SeqshardException failure(OpenChange open, ErrorCode code) {
    return assertThrows(
        SeqshardException.class,
        () ->
            make(
                open,
                () -> {
                  throw new SeqshardException(code, "No.");
                }));
  }

  private OpenChange concerning(Set<String> names) {
    OpenChange open = OpenChange.unnamed(catalog, Optional.empty());
    open.concern(names);
    return open;
  }

  private void confirm(Set<String> names) {
    var _ = concerning(names).confirm(catalog.current(), 0);
  }

  private void alter(OpenChange open, String name) {
    open.intend(Map.of(name, SampleEffect.UNDOES_ALL), catalog.current());
  }

  private int kept() {
    return catalog.current().head().getKeepVersions();
  }

  @Test
  void tryAfterALostReceiptGetsTheOutcomeAndSparesARival() {
    OpenChange first = anotherTry();
    memory.beforeSubmit =
        command -> {
          memory.beforeSubmit = _ -> {};
          memory.submit(command).orThrow();
          var _ = keep(OpenChange.unnamed(catalog, Optional.empty()), 9);
          throw new SeqshardException(ErrorCode.OUTCOME_UNKNOWN, "No receipt.");
        };

    ChangeOutcome told = keep(first, 5);

    assertTrue(told.getChanged());
    assertEquals(told, keep(anotherTry(), 5));
    assertEquals(9, kept());
  }

  @Test
  void commandThatArrivesAfterItsChangeWasRefusedIsRefusedToo() {
    Command.Builder delayed = anotherTry().stamp(Command.newBuilder().setKeepVersions(5));

    assertEquals(true, failure(anotherTry(), ErrorCode.CONFLICT).details().get("void"));

    assertThrows(SeqshardException.class, () -> memory.submit(delayed).orThrow());
    assertEquals(Retention.DEFAULT_VERSIONS, kept());
  }

  @Test
  void failureThatMayPassLeavesTheIdToOtherTries() {
    assertFalse(failure(anotherTry(), ErrorCode.OVERLOADED).details().containsKey("void"));

    assertTrue(keep(anotherTry(), 5).getChanged());
  }

  @Test
  void refusalThatCannotBeVoidedIsAnUnknownOutcome() {
    memory.beforeSubmit =
        _ -> {
          throw new SeqshardException(ErrorCode.NO_QUORUM, "No voters.");
        };

    assertEquals(ErrorCode.OUTCOME_UNKNOWN, failure(anotherTry(), ErrorCode.CONFLICT).code());
  }

  @Test
  void changeThatWasSentBeforeARestoreIsLate() {
    OpenChange stopped = concerning(Set.of("a"));
    var begin = BeginBuild.newBuilder().setBuilder(catalog.self());
    long build = memory.submit(Command.newBuilder().setBeginBuild(begin)).orThrow().index();

    var restore = RestoreVersion.newBuilder().setBuild(build).setVersion(3);
    memory.submit(Command.newBuilder().setRestoreVersion(restore)).orThrow();

    assertThrows(OpenChange.Late.class, () -> alter(stopped, "a"));
  }

  @Test
  void changeWhoseOutcomeIsForgottenIsNeverRunAgainButARenewedOneIs() {
    var _ = make(anotherTry(), () -> anotherTry().confirm(catalog.current(), 0));
    OpenChange building = OpenChange.unnamed(catalog, Optional.empty());
    for (int i = 0; i <= Outcomes.KEPT; i++) {
      confirm(Set.of());
      if (i == Outcomes.KEPT / 2) {
        building.renew(catalog.current());
      }
    }

    var failure = assertThrows(SeqshardException.class, () -> keep(anotherTry(), 5));

    assertEquals(ErrorCode.OUTCOME_UNKNOWN, failure.code());
    assertTrue(keep(building, 9).getChanged());
    assertEquals(Outcomes.KEPT, catalog.current().head().getOutcomes().getLatestCount());
  }

  @Test
  void changeIsLateIfItsMarkMayHaveBeenDroppedUnlessItWasRenewed() {
    OpenChange overtaken = concerning(Set.of("a"));
    OpenChange building = concerning(Set.of("b"));
    confirm(Set.of("a"));
    overtaken.renew(catalog.current());
    building.renew(catalog.current());

    confirm(IntStream.range(0, SampleMarks.KEPT).mapToObj(i -> "S" + i).collect(toSet()));

    assertThrows(OpenChange.Late.class, () -> alter(overtaken, "a"));
    alter(building, "b");
    assertEquals(SampleMarks.KEPT, catalog.current().head().getNameMarks().getNamesCount());
  }
}
