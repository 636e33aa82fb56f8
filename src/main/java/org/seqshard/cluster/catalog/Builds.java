package org.seqshard.cluster.catalog;

import static org.seqshard.cluster.catalog.Draft.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState.Layout;
import org.seqshard.cluster.catalog.CatalogState.Samples;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.ConfirmChange;
import org.seqshard.wire.PurgeBasis;
import org.seqshard.wire.RestoreSamples;
import org.seqshard.wire.RestoreVersion;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.VersionRecord;

/** The commands that register the one build and turn it into a version. */
final class Builds {
  /**
   * Added to the versions of a restore's records while they wait, so that no version shows them.
   */
  private static final long HIDDEN = 1L << 62;

  private Builds() {}

  static void begin(Draft draft, BeginBuild begin, long millis) {
    BuildRecord running = draft.head.getBuild();
    require(
        !running.hasBuilder() || running.getId() == begin.getTakeOver(),
        "%s is building a version.",
        running.getBuilder().getNode());
    require(
        draft.isRunning(begin.getBuilder()), "%s has not joined.", begin.getBuilder().getNode());
    dropUnrestored(draft);
    long work = running.getWork() == 0 ? draft.head.getIndex() : running.getWork();
    draft.head.setBuild(
        BuildRecord.newBuilder()
            .setId(draft.head.getIndex())
            .setWork(draft.follows(Rules.FORMAT_2) ? work : 0)
            .setBuilder(begin.getBuilder())
            .setStartedMillis(millis));
    // Those ahead have let their turn pass, and join again if they still wait.
    List<String> queue = List.copyOf(draft.head.getBuildQueueList());
    int place = queue.indexOf(begin.getBuilder().getNode());
    draft.head.clearBuildQueue().clearWaitingSplits();
    draft.head.addAllBuildQueue(place < 0 ? List.of() : queue.subList(place + 1, queue.size()));
  }

  static void queue(Draft draft, String node) {
    if (!draft.head.getBuildQueueList().contains(node)) {
      draft.head.addBuildQueue(node);
    }
  }

  static void end(Draft draft, long build) {
    if (draft.head.getBuild().getId() == build) {
      draft.head.clearBuild();
      dropUnrestored(draft);
    }
  }

  private static void dropUnrestored(Draft draft) {
    if (wasNeverLoaded(draft) && !draft.samples.records().isEmpty()) {
      draft.samples = Samples.of(List.of());
    }
  }

  static void confirm(Draft draft, ConfirmChange confirm) {
    if (confirm.getPurge()) {
      draft.head.setIdlePurges(draft.head.getIdlePurges() + 1);
      if (draft.head.getPurgedVersion() == 0) {
        // A purge of release 0.1.0 left no note, and no older version. Its records are in the logs.
        draft.head.setPurgedVersion(draft.head.getVersions(0).getVersion());
      }
    }
    draft.startEpoch();
  }

  static void commit(Draft draft, Command command, long millis) {
    CommitVersion commit = command.getCommitVersion();
    boolean changesFiles =
        commit.getPurge() || commit.getNewRangesCount() + commit.getAdditionsCount() > 0;
    if (changesFiles || commit.getBuild() != 0) {
      finishBuild(draft, commit.getBuild());
    }
    if (commit.getMigration()
        && commit.getDroppedSectionsCount() > 0
        && draft.follows(Rules.FORMAT_3)) {
      require(draft.layout.released(), "The migration has ended.");
      RangeChanges.dropSections(draft, commit.getDroppedSectionsList());
      return;
    }
    if (commit.getMigration()) {
      draft.layout = Layout.of(List.of());
      RangeChanges.create(draft, commit.getNewRangesList());
      Retention.adoptDefaultDays(draft);
      draft.startEpoch();
      return;
    }
    // A ticket is refused if what it concerns has changed, so other changes need not hold it up.
    require(
        commit.getParentVersion() == draft.head.getVersion() || command.getTicketsCount() > 0,
        "The change builds on version %d, but the newest is %d.",
        commit.getParentVersion(),
        draft.head.getVersion());
    if (commit.hasCutBy() && draft.follows(Rules.FORMAT_3)) {
      require(
          commit.getCutBy().equals(draft.head.getSettings()),
          "The change was built with other settings than the cluster has now.");
    }
    if (commit.getPurge()) {
      purge(draft, command);
    }
    RangeChanges.dropSections(draft, commit.getDroppedSectionsList());
    RangeChanges.addFiles(draft, commit.getAdditionsList());
    RangeChanges.create(draft, commit.getNewRangesList());
    revise(
        draft,
        commit.getEndedList(),
        SampleEdits.added(draft, commit.getStartedList(), commit.getEditsList()),
        millis);
    for (CommitVersion.Records later : commit.getLaterList()) {
      revise(
          draft,
          later.getEndedList(),
          SampleEdits.added(draft, later.getStartedList(), later.getEditsList()),
          millis);
    }
    if (commit.getPurge()) {
      SampleMarks.forgetPurged(draft);
    }
  }

  private static void purge(Draft draft, Command command) {
    List<VersionRecord> spared = List.of();
    int unpurged = 0;
    PurgeBasis basis = command.getCommitVersion().getSpared();
    if (basis.getOvertaken()
        || (command.hasSinceIndex() && draft.head.getRemovalIndex() > command.getSinceIndex())) {
      if (!command.getCommitVersion().hasSpared()) {
        throw LateChanges.refusal();
      }
      spared =
          draft.head.getVersionsList().stream()
              .filter(version -> version.getVersion() >= basis.getVersion())
              .toList();
      unpurged = draft.head.getUnpurgedSamples() - basis.getUnpurgedSamples();
    }
    draft.layout = Layout.of(List.of());
    draft.head.clearVersions().addAllVersions(spared).clearPins().setUnpurgedSamples(unpurged);
    if (draft.follows(Rules.FORMAT_2)) {
      draft.head.setPurgedVersion(draft.head.getVersion() + 1);
    }
  }

  private static void revise(
      Draft draft, List<Integer> ended, Iterable<SampleRecord> started, long millis) {
    if (draft.follows(Rules.FORMAT_3)) {
      int uncounted = Losses.uncounted(draft.head, draft.samples.records());
      draft
          .head
          .setUnpurgedSamples(Math.max(draft.head.getUnpurgedSamples(), uncounted))
          .setCountsAllLosses(true);
    }
    long version = draft.head.getVersion() + 1;
    List<SampleRecord> records = changeRecords(draft.samples.records(), ended, started, version);
    Predicate<SampleRecord> ending = record -> record.getUntilVersion() == version;
    int losses = draft.follows(Rules.FORMAT_2) ? Losses.count(records, ending) : ended.size();
    if (losses > 0) {
      draft.head.setUnpurgedSamples(draft.head.getUnpurgedSamples() + losses);
      LateChanges.noteLoss(draft, Losses.countInFiles(records, ending) > 0);
    }
    publish(draft, version, records, millis);
  }

  static void restoreSamples(Draft draft, RestoreSamples some) {
    requireBuild(draft, some.getBuild());
    requireEmpty(draft);
    draft.head.setCountsAllLosses(true);
    Stream<SampleRecord> hidden = some.getSamplesList().stream().map(r -> shifted(r, HIDDEN));
    draft.samples = Samples.of(Stream.concat(draft.samples.records().stream(), hidden).toList());
  }

  private static SampleRecord shifted(SampleRecord record, long versions) {
    long until = record.getUntilVersion();
    return SharedRecords.toBuilder(record)
        .setFromVersion(record.getFromVersion() + versions)
        .setUntilVersion(until == 0 ? 0 : until + versions)
        .build();
  }

  /** A recovery may have raised its version all the same. */
  static boolean wasNeverLoaded(CatalogHeadOrBuilder head, Layout layout) {
    return head.getVersion() == 0 || (head.getNextSampleId() == 0 && layout.all().isEmpty());
  }

  private static boolean wasNeverLoaded(Draft draft) {
    return draft.follows(Rules.FORMAT_3)
        ? wasNeverLoaded(draft.head, draft.layout)
        : draft.head.getVersion() == 0;
  }

  private static void requireEmpty(Draft draft) {
    require(wasNeverLoaded(draft), "A backup can only be restored into an empty cluster.");
  }

  static void restore(Draft draft, RestoreVersion restore, long millis) {
    finishBuild(draft, restore.getBuild());
    requireEmpty(draft);
    require(
        draft.samples.records().size() == restore.getEarlierSamples(),
        "The retained versions were changed during the restore. Run it again.");
    draft.head.setCountsAllLosses(draft.follows(Rules.FORMAT_3));
    long version = restore.getVersion();
    long newest = draft.head.getVersion();
    long published = newest == 0 ? version : Math.max(version, newest + 1);
    int minCopies = draft.head.getSettings().getMinCopies();
    draft
        .head
        .setSettings(restore.getSettings().toBuilder().setMinCopies(minCopies))
        .setNextSampleId(restore.getNextSampleId())
        .setRestoredBackup(restoreMark(restore.getBackup(), version, published))
        .setSkippedGenerations((int) Math.max(0, restore.getNextGeneration() - published - 1))
        .clearVersions()
        .clearPins();
    RangeChanges.create(draft, restore.getRangesList());
    Stream<SampleRecord> earlier = draft.samples.records().stream().map(r -> shifted(r, -HIDDEN));
    List<SampleRecord> shown =
        Stream.concat(earlier, restore.getSamplesList().stream())
            .filter(r -> r.getFromVersion() <= version)
            .filter(r -> r.getUntilVersion() == 0 || version < r.getUntilVersion())
            .map(r -> r.toBuilder().clearUntilVersion().build())
            .toList();
    boolean mayHoldLosses = draft.follows(Rules.FORMAT_2) && !restore.getPurged();
    boolean purged = draft.follows(Rules.FORMAT_3) && restore.getPurged();
    draft.head.setUnpurgedSamples(
        purged ? 0 : Math.max(mayHoldLosses ? 1 : 0, restore.getNextSampleId() - shown.size()));
    if (draft.follows(Rules.FORMAT_3)) {
      SampleMarks.markAll(draft);
    }
    publish(draft, published, shown, millis);
  }

  /** Stands for a backup and the version that it became, which after a recovery is not its own. */
  static long restoreMark(long backup, long backupVersion, long published) {
    return backup + published - backupVersion;
  }

  private static void finishBuild(Draft draft, long build) {
    requireBuild(draft, build);
    draft.head.clearBuild();
  }

  private static void requireBuild(Draft draft, long build) {
    require(
        draft.head.getBuild().hasBuilder() && draft.head.getBuild().getId() == build,
        "Build %d is no longer registered.",
        build);
  }

  private static List<SampleRecord> changeRecords(
      List<SampleRecord> before,
      List<Integer> ended,
      Iterable<SampleRecord> started,
      long version) {
    Set<Integer> ending = new HashSet<>(ended);
    started.forEach(record -> ending.add(record.getId()));
    List<SampleRecord> after = new ArrayList<>();
    for (SampleRecord record : before) {
      boolean ends = record.getUntilVersion() == 0 && ending.contains(record.getId());
      after.add(ends ? record.toBuilder().setUntilVersion(version).build() : record);
    }
    for (SampleRecord record : started) {
      var next = SharedRecords.toBuilder(record).setFromVersion(version).clearUntilVersion();
      if (record.getAddedVersion() == 0) {
        next.setAddedVersion(version);
      }
      after.add(next.build());
    }
    return after;
  }

  private static void publish(Draft draft, long version, List<SampleRecord> records, long millis) {
    Set<String> names = new HashSet<>();
    Set<Integer> ids = new HashSet<>();
    int nextId = draft.head.getNextSampleId();
    for (SampleRecord record : records) {
      if (record.getUntilVersion() == 0) {
        // No name: refusals are kept in the Raft snapshots, even through a purge.
        require(
            names.add(record.getName()) && ids.add(record.getId()),
            "Sample %d would be stored twice.",
            record.getId());
        nextId = Math.max(nextId, record.getId() + 1);
      }
    }
    draft
        .head
        .setVersion(version)
        .setNextSampleId(nextId)
        .addVersions(VersionRecord.newBuilder().setVersion(version).setCommittedMillis(millis));
    Retention.trim(draft, records);
  }
}
