package org.seqshard.cluster.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.AddReplica;
import org.seqshard.wire.AssignGroups;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.Bound;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.PinVersion;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.RemoveNode;
import org.seqshard.wire.ReplaceFiles;
import org.seqshard.wire.RestoreSamples;
import org.seqshard.wire.RestoreVersion;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.SetVoters;
import org.seqshard.wire.Settings;
import org.seqshard.wire.SplitRange;
import org.seqshard.wire.UserRecord;
import org.seqshard.wire.UserRecord.Role;
import org.seqshard.wire.VersionRecord;

class CatalogStateTest {
  private static final Settings TWO_COPIES = Settings.newBuilder().setMinCopies(2).build();

  private MemoryCatalog catalog = new MemoryCatalog(TWO_COPIES, List.of("a", "b", "c"));

  /** Version 1: range 1 has file f on a and b, range 2 has g on b and c, and there is sample S. */
  @BeforeEach
  void loadFirstVersion() {
    done(
        command(
            nextVersion()
                .addNewRanges(newRange(0, 50, "f", "a", "b"))
                .addNewRanges(newRange(50, 100, "g", "b", "c"))
                .addStarted(sample(0, "S"))));
  }

  @Test
  void replicasBecomeTheHoldersThatHaveEveryFile() {
    Range untouched = range(2);
    done(command(nextVersion().addAdditions(added(1, "h", "a", "b", "c"))));
    assertEquals(List.of("a", "b"), range(1).getReplicasList());
    assertEquals(List.of(file("f"), file("h")), range(1).getFilesList());
    assertSame(untouched, range(2));
  }

  @Test
  void newcomerCountsOnlyIfItCopiedThePresentFiles() {
    var commit = nextVersion();
    refused(command(commit.clone().addAdditions(added(1, "h", "a", "c"))));
    refused(command(commit.clone().addAdditions(added(1, "h", "a", "c").setBasis(basis(2)))));
    done(command(commit.addAdditions(added(1, "h", "a", "c").setBasis(basis(1)))));
    assertEquals(List.of("a", "c"), range(1).getReplicasList());
  }

  @Test
  void copyOnANodeThatRestartedSinceDoesNotCount() {
    var commit = nextVersion().addAdditions(added(1, "h", "a", "b"));
    done(restart("b", Map.of(1, basis(1))));
    refused(command(commit));
  }

  @Test
  void restartedNodeIsAReplicaOfExactlyWhatItHolds() {
    var late = restart("c", Map.of(2, basis(2)));
    done(restart("c", Map.of(1, basis(1), 2, basis(1))));
    assertEquals(List.of("a", "b", "c"), range(1).getReplicasList());
    assertEquals(List.of("b"), range(2).getReplicasList());
    done(restart("c", Map.of()));
    refused(late);
  }

  @Test
  void twinOfAJoinIsVoidAndSparesTheOthersOfItsBatch() {
    var twin = rejoin("c", Map.of());
    done(restart("c", Map.of(2, basis(2))));
    done(MemoryCatalog.joining(twin, rejoin("a", Map.of(2, basis(2))), rejoin("a", Map.of())));
    assertEquals(List.of("b"), range(1).getReplicasList());
    assertEquals(List.of("b", "c", "a"), range(2).getReplicasList());
  }

  @Test
  void folderThatMovesToAnotherAddressCountsOnce() {
    var moved = state().nodes().get("b").toBuilder().setName("d");
    done(MemoryCatalog.joining(JoinNode.newBuilder().setNode(moved).putHoldings(1, basis(1))));
    assertEquals(List.of("a", "d"), range(1).getReplicasList());
    assertFalse(state().nodes().containsKey("b"));
  }

  @Test
  void builderThatWasTakenOverOrRestartedCannotCommit() {
    var paused = nextVersion();
    var begin = BeginBuild.newBuilder().setBuilder(state().holder("b"));
    refused(Command.newBuilder().setBeginBuild(begin));
    long build =
        done(Command.newBuilder().setBeginBuild(begin.setTakeOver(paused.getBuild()))).index();
    refused(command(paused));
    done(restart("b", Map.of()));
    refused(command(paused.setBuild(build)));
  }

  @Test
  void commitNeedsItsParentVersionItsRangesAndFreshNames() {
    var commit = nextVersion();
    refused(command(commit.clone().setParentVersion(0)));
    refused(command(commit.clone().addAdditions(added(9, "h", "a", "b"))));
    refused(command(commit.clone().addNewRanges(newRange(0, 100, "h", "a", "b"))));
    refused(command(commit.clone().addStarted(sample(1, "S"))));
    assertEquals(2, done(command(commit.addEnded(0).addStarted(sample(1, "S")))).version());
    assertEquals(0, state().dataset(1).sample("S").getId());
    assertEquals(1, state().dataset(2).sample("S").getId());
  }

  @Test
  void mergeKeepsFilesAddedMeanwhileAndCannotHappenTwice() {
    var merge = ReplaceFiles.newBuilder().addRemoved("f").setAdded(added(1, "m", "a", "b"));
    done(command(nextVersion().addAdditions(added(1, "h", "a", "b"))));
    var dataset = state().dataset();
    done(Command.newBuilder().setReplaceFiles(merge));
    assertEquals(List.of(file("h"), file("m")), range(1).getFilesList());
    assertSame(dataset, state().dataset());
    refused(Command.newBuilder().setReplaceFiles(merge));
  }

  @Test
  void splitNeedsUnchangedFilesWholeCoverAndNoBuild() {
    var split = SplitRange.newBuilder().setRange(1).setBasis(basis(1));
    split.addParts(newRange(0, 20, "x", "a", "b"));
    refused(Command.newBuilder().setSplitRange(split));
    refused(
        Command.newBuilder()
            .setSplitRange(split.clone().addParts(newRange(21, 50, "y", "a", "c"))));
    split.addParts(newRange(20, 50, "y", "a", "c"));
    var commit = nextVersion().addAdditions(added(1, "h", "a", "b"));
    refused(Command.newBuilder().setSplitRange(split));
    done(command(commit));
    refused(Command.newBuilder().setSplitRange(split));
    done(Command.newBuilder().setSplitRange(split.setBasis(basis(1))));
    assertEquals(List.of(3, 4, 2), state().ranges().stream().map(Range::getId).toList());
  }

  @Test
  void moveNeverLeavesTooFewCopies() {
    var drop = DropReplica.newBuilder().setRange(1).addNodes("a").addAllKeepers(holders("b", "c"));
    refused(Command.newBuilder().setDropReplica(drop));
    var add = AddReplica.newBuilder().setHolder(state().holder("c"));
    refused(Command.newBuilder().setAddReplica(add.putHoldings(1, basis(2))));
    done(Command.newBuilder().setAddReplica(add.putHoldings(1, basis(1))));
    done(Command.newBuilder().setDropReplica(drop));
    done(Command.newBuilder().setDropReplica(drop.setNodes(0, "b").setLost(true)));
    assertEquals(List.of("c"), range(1).getReplicasList());
    refused(Command.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNode("c")));
  }

  @Test
  void groupsOutlastARestartAndALatePlanIsRefused() {
    var assign =
        AssignGroups.newBuilder()
            .setBasis(state().index())
            .putRanges(2, 7)
            .putNodes("c", AssignGroups.Groups.newBuilder().addIds(7).build());
    refused(Command.newBuilder().setAssignGroups(assign.clone().putRanges(9, 7)));
    done(Command.newBuilder().setAssignGroups(assign));
    refused(Command.newBuilder().setAssignGroups(assign));
    done(restart("c", Map.of()));
    assertEquals(7, range(2).getGroup());
    assertEquals(
        List.of(List.of(0), List.of(0), List.of(7)),
        state().nodes().values().stream().map(NodeRecord::getGroupsList).toList());
  }

  @Test
  void claimBelowTheFenceIsVoid() {
    done(Command.newBuilder().setRaiseFence(7));
    done(Command.newBuilder().setRaiseFence(3));
    refused(Command.newBuilder().setKeepVersions(5).setClaim(6));
    done(Command.newBuilder().setKeepVersions(5).setClaim(7));
  }

  @Test
  void removedSampleStaysOnlyWhileARetainedVersionShowsIt() {
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    done(Command.newBuilder().setPinVersion(pin));
    done(Command.newBuilder().setKeepVersions(1));
    done(command(nextVersion().addEnded(0)));
    done(command(nextVersion()));
    assertEquals(1, state().dataset(state().versionNamed("paper")).samples().size());
    assertThrows(SeqshardException.class, () -> state().dataset(2));
    done(Command.newBuilder().setUnpinVersion("paper"));
    assertEquals(List.of(), state().samples());
    assertEquals(1, state().nextSampleId());
    refused(Command.newBuilder().setPinVersion(pin));
  }

  @Test
  void versionIsRetainedForThirtyDaysAfterTheNextReplacedIt() {
    CatalogState state = state();
    for (int hour = 0; hour < 1000; hour++) {
      state = committed(state, Duration.ofHours(hour), List.of());
    }
    assertEquals(30 * 24 + 1, state.head().getVersionsCount());
    assertTrue(state.head().getSerializedSize() < 12_000);

    state = state.apply(Command.newBuilder().setKeepVersions(1).setKeepDays(30).build());
    state = committed(state, Duration.ofDays(400), List.of());
    assertEquals(2, state.head().getVersionsCount());
    assertEquals(
        1, state.apply(Command.newBuilder().setKeepVersions(1).build()).head().getVersionsCount());
  }

  @ParameterizedTest
  @CsvSource({"50, true", "80, false"})
  void unpinnedVersionBeyondAGapLastsItsDays(int today, boolean retained) {
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    CatalogState state = state().apply(Command.newBuilder().setPinVersion(pin).build());
    state = state.apply(Command.newBuilder().setKeepVersions(1).build());
    state = committed(state, Duration.ofDays(40), List.of());
    state = committed(state, Duration.ofDays(41), List.of());
    state = state.apply(Command.newBuilder().setKeepVersions(1).setKeepDays(30).build());
    state = state.apply(Command.newBuilder().setUnpinVersion("paper").build());

    assertEquals(
        retained, retained(committed(state, Duration.ofDays(today), List.of())).contains(1L));
  }

  @Test
  void firstIdlePurgeSendsNodesAfterTheRecordsThatAnEarlierReleasePurged() {
    CatalogState state = state().apply(Command.newBuilder().setKeepVersions(1).build());
    var idle = Command.newBuilder();
    idle.getConfirmChangeBuilder().setPurge(true).setParentVersion(state.version());

    assertEquals(state.version(), state.apply(idle.build()).head().getPurgedVersion());
  }

  @Test
  void ruleThatIsWidenedWithAnUnpinRetainsTheVersion() {
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    CatalogState state = state().apply(Command.newBuilder().setPinVersion(pin).build());
    state = state.apply(Command.newBuilder().setKeepVersions(1).build());
    state = committed(state, Duration.ofDays(1), List.of());
    var both = Command.newBuilder();
    both.getRetainVersionsBuilder().setUnpin("paper").setKeepVersions(100);

    assertTrue(retained(state.apply(both.build())).contains(1L));
  }

  /** A purge of every sample leaves ranges without files. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyClusterOfTheFirstReleaseGetsTheDefaultDays(boolean purged) {
    var image = new MemoryCatalog(TWO_COPIES, List.of("a")).state().toImage().toBuilder();
    image.setFormat(1).getHeadBuilder().clearKeepDays();
    if (purged) {
      image.addRanges(range(1).toBuilder().clearFiles());
    }
    var upgraded = image.getNodesBuilder(0).clearBulkThreads().clone().setBulkThreads(1);
    var join = Command.newBuilder();
    join.getJoinNodesBuilder().addJoinsBuilder().setNode(upgraded);

    assertEquals(30, CatalogState.of(image.build()).apply(join.build()).head().getKeepDays());
  }

  /** Samples 1 and up, each with a description near the limit. */
  private static List<SampleRecord> described(int samples) {
    String note = "n".repeat(16_000);
    return IntStream.rangeClosed(1, samples)
        .mapToObj(id -> sample(id, "S" + id).putAttributes("note", note).build())
        .toList();
  }

  private static CatalogState pinned(CatalogState state, String name) {
    var pin = PinVersion.newBuilder().setName(name).setVersion(state.version());
    return state.apply(Command.newBuilder().setPinVersion(pin).build());
  }

  private static void assertTooLarge(Executable change) {
    assertEquals(ErrorCode.TOO_LARGE, assertThrows(SeqshardException.class, change).code());
  }

  @Test
  void retaggingLongDescriptionsKeepsTheCatalogWithinAQuarterOfTheHeap() {
    CatalogState state = state();
    for (int hour = 0; hour < 10; hour++) {
      state = committed(state, Duration.ofHours(hour), described(2000));
    }
    assertTrue(state.toImage().getSerializedSize() < 256 << 20);
    assertEquals(List.of(4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L), retained(state));
  }

  @Test
  void retaggingManyShortAttributesKeepsTheCatalogWithinTheHeap() {
    var wide = SampleRecord.newBuilder();
    IntStream.range(0, 550).forEach(column -> wide.putAttributes("q" + column, "1"));
    List<SampleRecord> cohort =
        described(2000).stream()
            .map(r -> r.toBuilder().clearAttributes().mergeFrom(wide.build()).build())
            .toList();
    CatalogState state = state();
    for (int hour = 0; hour < 3; hour++) {
      state = committed(state, Duration.ofHours(hour), cohort);
    }
    assertEquals(List.of(3L, 4L), retained(state));

    state = committed(pinned(state, "a"), Duration.ofHours(3), cohort);
    CatalogState full = pinned(state, "b");
    assertTooLarge(() -> committed(full, Duration.ofHours(4), cohort));

    SampleRecord one = cohort.getFirst();
    List<SampleRecord> twice =
        IntStream.rangeClosed(1, 4000)
            .mapToObj(id -> one.toBuilder().setId(id).setName("S" + id).build())
            .toList();
    assertTooLarge(() -> committed(state(), Duration.ZERO, twice));
  }

  @Test
  void fullCohortCanBeRetaggedBesideOnePinButNotTwo() {
    List<SampleRecord> cohort = described(10_000);
    CatalogState first = pinned(committed(state(), Duration.ZERO, cohort), "first");
    CatalogState again = committed(committed(first, Duration.ZERO, cohort), Duration.ZERO, cohort);
    assertEquals(List.of(2L, 4L), retained(again));
    assertTooLarge(() -> committed(pinned(again, "second"), Duration.ZERO, cohort));
  }

  @Test
  void catalogThatAnEarlierReleaseLetGrowCanOnlyShrink() {
    var load =
        command(CommitVersion.newBuilder().setParentVersion(1).addAllStarted(described(26_000)));
    CatalogState large = state().apply(load.build(), Rules.FORMAT_2);
    assertTooLarge(() -> committed(large, Duration.ZERO, List.of(sample(30_000, "N").build())));
    assertEquals(3, committed(large, Duration.ZERO, List.of(sample(1, "S1").build())).version());
    var remove = command(CommitVersion.newBuilder().setParentVersion(2).addEnded(1));
    assertEquals(3, pinned(large, "large").apply(remove.build()).version());
  }

  @Test
  void pinsUsersAndRevokedUsersAreBounded() {
    var image = state().toImage().toBuilder();
    for (int i = 0; i < Room.MOST_NAMES; i++) {
      image
          .getHeadBuilder()
          .putPins("p" + i, 1)
          .putUsers("u" + i, UserRecord.getDefaultInstance())
          .addRemovedUsers("r" + i);
    }
    CatalogState full = CatalogState.of(image.build());
    assertTooLarge(() -> pinned(full, "another"));
    var put = Command.newBuilder().setPutUser(Tokens.user("another", Role.READER, "t"));
    assertTooLarge(() -> full.apply(put.build()));
    CatalogState renewed = full.apply(put.setPutUser(Tokens.user("u1", Role.READER, "t")).build());
    List<String> revoked =
        renewed
            .apply(Command.newBuilder().setRemoveUser("u1").build())
            .head()
            .getRemovedUsersList();
    assertEquals(Room.MOST_NAMES, revoked.size());
    assertEquals("u1", revoked.getLast());
  }

  @Test
  void drainedNodeIsLetGoEvenIfNoListOfFormerNodesHasIt() {
    var drain =
        Command.newBuilder().setDrainNode(DrainNode.newBuilder().setNode("c").setDraining(true));
    var remove = Command.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNode("c"));
    CatalogState drained = state().apply(drain.build(), Rules.FORMAT_2);
    CatalogState left = drained.apply(remove.build(), Rules.FORMAT_2);
    assertTrue(drained.hasLetGo("c"));
    assertTrue(left.hasLetGo("c"));
    assertFalse(left.hasLetGo("b") || left.hasLetGo("stranger"));
  }

  @Test
  void retaggingACohortAgainAndAgainEndsVersionsEarly() {
    var cohort = IntStream.range(1, 9001).mapToObj(id -> sample(id, "S" + id).build()).toList();
    CatalogState state =
        state().apply(Command.newBuilder().setKeepVersions(1).setKeepDays(30).build());
    for (int hour = 0; hour < 8; hour++) {
      state = committed(state, Duration.ofHours(hour), cohort);
    }
    assertEquals(4, state.head().getVersionsCount());
    assertEquals(4 * 9000 + 1, state.samples().size());
  }

  @Test
  void versionsAgeByTheEarliestDateThatTheVotersAllow() {
    CatalogState state =
        state().apply(Command.newBuilder().setKeepVersions(1).setKeepDays(30).build());
    long now = Duration.ofDays(1000).toMillis();
    for (long latest : List.of(now, now, now, now + Duration.ofDays(40).toMillis())) {
      var commit = command(CommitVersion.newBuilder().setParentVersion(state.version()));
      state = state.apply(commit.setTimeMillis(latest).setEarliestMillis(now).build());
    }
    assertEquals(List.of(1L, 2L, 3L, 4L, 5L), retained(state));
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "1, 30"})
  void numbersThatARecoveryLeftOutEndNoVersion(int versions, int days) {
    var keep = Command.newBuilder().setKeepVersions(versions).setKeepDays(days);
    CatalogState state = committed(state().apply(keep.build()), Duration.ofDays(100), List.of());
    long millis = state.head().getVersionsList().getLast().getCommittedMillis();
    var head = Recovery.pastLostVersions(state.head(), millis);
    state = CatalogState.of(state.toImage().toBuilder().setHead(head).build());

    state = committed(state, Duration.ofDays(101), List.of());
    assertEquals(List.of(1L, 2L, 1_000_002L, 1_000_003L), retained(state));
    assertEquals(1, state.dataset(1_000_002).samples().size());
    state = committed(state, Duration.ofDays(201), List.of());
    assertEquals(days == 0 ? 2 : 1_000_003, retained(state).getFirst());
  }

  private static List<Long> retained(CatalogState state) {
    return state.head().getVersionsList().stream().map(VersionRecord::getVersion).toList();
  }

  private CatalogState committed(CatalogState state, Duration later, List<SampleRecord> started) {
    var commit =
        CommitVersion.newBuilder().setParentVersion(state.version()).addAllStarted(started);
    long start = state().head().getVersionsList().getLast().getCommittedMillis();
    return state.apply(command(commit).setTimeMillis(start + later.toMillis()).build());
  }

  @Test
  void purgeEndsAllEarlierVersionsAndFiles() {
    done(Command.newBuilder().setPinVersion(PinVersion.newBuilder().setName("p").setVersion(1)));
    done(
        command(
            nextVersion()
                .setPurge(true)
                .addEnded(0)
                .addNewRanges(newRange(0, 100, "n", "a", "c"))));
    assertEquals(List.of(), state().samples());
    assertEquals(List.of(range(3)), state().ranges());
    assertEquals(Map.of(), state().head().getPinsMap());
    assertThrows(SeqshardException.class, () -> state().dataset(1));
  }

  @Test
  void backupIsRestoredOnlyIntoAnEmptyCluster() {
    var restore =
        RestoreVersion.newBuilder()
            .setVersion(7)
            .setSettings(Settings.newBuilder().setHalo(99).setMinCopies(1))
            .addRanges(newRange(0, 100, "r", "a", "b"))
            .addSamples(sample(3, "S").setFromVersion(5).setUntilVersion(9))
            .setNextSampleId(8);
    refused(Command.newBuilder().setRestoreVersion(restore.setBuild(nextVersion().getBuild())));
    catalog = new MemoryCatalog(TWO_COPIES, List.of("a", "b"));
    done(Command.newBuilder().setRestoreVersion(restore.setBuild(nextVersion().getBuild())));
    assertEquals(TWO_COPIES.toBuilder().setHalo(99).build(), state().settings());
    assertEquals(3, state().dataset(7).sample("S").getId());
    assertEquals(8, state().nextSampleId());
  }

  @Test
  void recoveryShowsNoHalfRestoredSamplesAndLetsARestoreFollow() {
    catalog = new MemoryCatalog(TWO_COPIES, List.of("a", "b"));
    var some = RestoreSamples.newBuilder().addSamples(sample(3, "S").setFromVersion(5));
    done(Command.newBuilder().setRestoreSamples(some.setBuild(nextVersion().getBuild())));
    var head = Recovery.pastLostVersions(Recovery.withVoters(state().head(), List.of("a")), 0);
    CatalogState state = CatalogState.of(state().toImage().toBuilder().setHead(head).build());
    assertEquals(List.of(), state.dataset().samples());

    var begin = BeginBuild.newBuilder().setBuilder(state.holder("a"));
    state = state.apply(Command.newBuilder().setBeginBuild(begin).build());
    var restore =
        RestoreVersion.newBuilder().setBuild(state.index()).setVersion(7).setEarlierSamples(1);
    state =
        state.apply(Command.newBuilder().setRestoreSamples(some.setBuild(state.index())).build());
    state = state.apply(Command.newBuilder().setRestoreVersion(restore).build());

    assertEquals(1_000_001, state.version());
    assertEquals(3, state.dataset().sample("S").getId());
    assertFalse(state.wasNeverLoaded());
  }

  @Test
  void tokensAreStoredHashedAndCanBeRevoked() {
    String token = Tokens.generate();
    done(Command.newBuilder().setPutUser(Tokens.user("ada", Role.READER, token)));
    assertEquals("ada", state().userWithToken(token).orElseThrow().getName());
    assertFalse(state().toImage().toString().contains(token));
    refused(Command.newBuilder().setPutUser(Tokens.user("two\nlines", Role.READER, token)));
    refused(Command.newBuilder().setRemoveUser("admin"));
    done(Command.newBuilder().setRemoveUser("ada"));
    assertTrue(state().userWithToken(token).isEmpty());
  }

  @Test
  void votersChangeOneAtATime() {
    var change = SetVoters.newBuilder().setParentEpoch(state().epoch()).addVoters("b");
    refused(Command.newBuilder().setSetVoters(change));
    done(Command.newBuilder().setSetVoters(change.addVoters("a")));
    refused(Command.newBuilder().setSetVoters(change.addVoters("c")));
  }

  @Test
  void imageKeepsEverythingAndNamesItsFormat() {
    var image = state().toImage();
    assertEquals(image, CatalogState.of(image).toImage());
    assertThrows(
        SeqshardException.class, () -> CatalogState.of(image.toBuilder().setFormat(4).build()));
  }

  private CatalogState state() {
    return catalog.state();
  }

  private Outcome.Done done(Command.Builder command) {
    return catalog.submit(command).orThrow();
  }

  private void refused(Command.Builder command) {
    assertInstanceOf(Outcome.Refused.class, catalog.submit(command));
  }

  private CommitVersion.Builder nextVersion() {
    var begin = BeginBuild.newBuilder().setBuilder(state().holder("a"));
    long build = done(Command.newBuilder().setBeginBuild(begin)).index();
    return CommitVersion.newBuilder().setBuild(build).setParentVersion(state().version());
  }

  private static Command.Builder command(CommitVersion.Builder commit) {
    return Command.newBuilder().setCommitVersion(commit);
  }

  private Command.Builder restart(String node, Map<Integer, Long> holdings) {
    return MemoryCatalog.joining(rejoin(node, holdings));
  }

  private JoinNode.Builder rejoin(String node, Map<Integer, Long> holdings) {
    var before = state().nodes().get(node);
    return JoinNode.newBuilder()
        .setNode(before.toBuilder().setBoot(before.getBoot() + 1))
        .putAllHoldings(holdings);
  }

  private Range range(int id) {
    return state().range(id).orElseThrow();
  }

  private long basis(int range) {
    return Ranges.fingerprint(range(range).getFilesList());
  }

  private List<Holder> holders(String... nodes) {
    return Arrays.stream(nodes).map(state()::holder).toList();
  }

  private RangeFiles.Builder added(int range, String file, String... nodes) {
    return RangeFiles.newBuilder()
        .setRange(range)
        .addFiles(file(file))
        .addAllHolders(holders(nodes));
  }

  private NewRange.Builder newRange(long low, long high, String file, String... nodes) {
    return NewRange.newBuilder()
        .setLow(Bound.newBuilder().setKey(low))
        .setHigh(Bound.newBuilder().setKey(high))
        .addFiles(file(file))
        .addAllHolders(holders(nodes));
  }

  private static FileRef file(String name) {
    return FileRef.newBuilder().setName(name).build();
  }

  private static SampleRecord.Builder sample(int id, String name) {
    return SampleRecord.newBuilder().setId(id).setName(name);
  }
}
