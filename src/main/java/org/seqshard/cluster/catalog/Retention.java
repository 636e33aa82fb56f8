package org.seqshard.cluster.catalog;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.seqshard.cluster.catalog.CatalogState.Samples;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.PinVersion;
import org.seqshard.wire.RetainVersions;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.VersionRecord;

/** Which versions can still be read. One that has ended never comes back: merges drop its data. */
final class Retention {
  static final int DEFAULT_VERSIONS = 10;
  static final int DEFAULT_DAYS = 30;
  private static final int MAX_KEEP_VERSIONS = 10_000;

  /** Every node has all records in its heap, and each retagging of a cohort ends one a sample. */
  private static final int MAX_ENDED_RECORDS = 30_000;

  private Retention() {}

  static void requireRetained(CatalogHeadOrBuilder head, long version) {
    if (head.getVersionsList().stream().noneMatch(kept -> kept.getVersion() == version)) {
      throw new SeqshardException(
          ErrorCode.UNKNOWN_NAME,
          "Version %d is not retained. The newest is %d, and the oldest retained is %d."
              .formatted(version, head.getVersion(), head.getVersions(0).getVersion()));
    }
  }

  static long pinned(CatalogHeadOrBuilder head, String name) {
    return Names.known("pin", name, head.getPinsMap());
  }

  static void pin(Draft draft, PinVersion pin) {
    Names.requireValid("pin", pin.getName());
    requireRetained(draft.head, pin.getVersion());
    long before = draft.head.getPinsOrDefault(pin.getName(), pin.getVersion());
    Draft.require(
        before == pin.getVersion(),
        "\"%s\" already names version %d. Unpin it first.",
        pin.getName(),
        before);
    if (draft.follows(Rules.FORMAT_3)) {
      Room.requireForName("pin", pin.getName(), draft.head.getPinsMap());
    }
    draft.head.putPins(pin.getName(), pin.getVersion());
    draft.startEpoch();
  }

  static void unpin(Draft draft, String name) {
    pinned(draft.head, name);
    draft.head.removePins(name);
    trim(draft, draft.samples.records());
  }

  /** In this order each step ends only versions that the whole change would. */
  static void change(Draft draft, RetainVersions change) {
    if (change.hasPin()) {
      pin(draft, change.getPin());
    }
    if (change.hasKeepVersions()) {
      keep(draft, change.getKeepVersions(), change.getKeepDays());
    }
    if (change.hasUnpin()) {
      unpin(draft, change.getUnpin());
    }
  }

  /**
   * Gives the default days to a cluster of release 0.1.0 that had the default count. Reading its
   * stored state so would replay its log to other versions than those whose data the files have.
   */
  static void adoptDefaultDays(Draft draft) {
    if (draft.head.getKeepVersions() == DEFAULT_VERSIONS && draft.head.getKeepDays() == 0) {
      draft.head.setKeepDays(DEFAULT_DAYS);
    }
  }

  static void keep(Draft draft, int versions, int days) {
    if (versions < 1 || versions > MAX_KEEP_VERSIONS) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "Keep from 1 to " + MAX_KEEP_VERSIONS + " versions.");
    }
    draft.head.setKeepVersions(versions).setKeepDays(days);
    trim(draft, draft.samples.records());
  }

  /** Ends the versions that nothing keeps, and keeps of the records those that the rest show. */
  static void trim(Draft draft, List<SampleRecord> records) {
    long firstRecent =
        Math.min(firstOfNewest(draft, draft.head.getKeepVersions()), firstByAge(draft, records));
    var pinned = new TreeSet<>(draft.head.getPinsMap().values());
    if (draft.follows(Rules.FORMAT_3)) {
      long fitting = Room.firstThatFits(records, record -> isShown(record, pinned));
      firstRecent = Math.clamp(fitting, firstRecent, draft.head.getVersion());
    }
    List<VersionRecord> kept = new ArrayList<>();
    boolean keptLast = false;
    for (VersionRecord version : draft.head.getVersionsList()) {
      boolean keep = version.getVersion() >= firstRecent || pinned.contains(version.getVersion());
      if (keep) {
        kept.add(version);
      } else if (keptLast && draft.follows(Rules.FORMAT_3)) {
        kept.add(replacedBy(kept.removeLast(), version));
      }
      keptLast = keep;
    }
    draft.head.clearVersions().addAllVersions(kept);
    var numbers = new TreeSet<>(kept.stream().map(VersionRecord::getVersion).toList());
    List<SampleRecord> shown = records.stream().filter(r -> isShown(r, numbers)).toList();
    if (draft.follows(Rules.FORMAT_2) && !draft.follows(Rules.FORMAT_3)) {
      Set<String> names = shown.stream().map(SampleRecord::getName).collect(Collectors.toSet());
      draft.head.setForgottenVersion(
          records.stream()
              .filter(record -> !names.contains(record.getName()))
              .mapToLong(SampleRecord::getUntilVersion)
              .reduce(draft.head.getForgottenVersion(), Math::max));
    }
    draft.samples = Samples.of(shown);
    draft.startEpoch();
  }

  private static VersionRecord replacedBy(VersionRecord version, VersionRecord later) {
    return later.getVersion() - later.getSkipped() == version.getVersion() + 1
        ? version.toBuilder().setReplacedMillis(later.getCommittedMillis()).build()
        : version;
  }

  /** The oldest version that was the newest within the days, as far as the catalog has room. */
  private static long firstByAge(Draft draft, List<SampleRecord> records) {
    long since = draft.earliestMillis - Duration.ofDays(draft.head.getKeepDays()).toMillis();
    long first = draft.head.getVersion();
    for (VersionRecord version : draft.head.getVersionsList().reversed()) {
      if (draft.head.getKeepDays() == 0
          || version.getVersion() != first
          || version.getCommittedMillis() <= since) {
        break;
      }
      first -= 1 + version.getSkipped();
    }
    if (draft.follows(Rules.FORMAT_3) && draft.head.getKeepDays() > 0) {
      // Beyond a gap, which an earlier, stricter rule has left.
      first =
          draft.head.getVersionsList().stream()
              .filter(v -> Math.max(v.getCommittedMillis(), v.getReplacedMillis()) > since)
              .mapToLong(VersionRecord::getVersion)
              .reduce(first, Math::min);
    }
    long[] ends = records.stream().mapToLong(SampleRecord::getUntilVersion).sorted().toArray();
    long firstWithRoom =
        ends.length > MAX_ENDED_RECORDS ? ends[ends.length - MAX_ENDED_RECORDS - 1] : 0;
    return Longs.max(first, firstWithRoom, firstOfNewest(draft, MAX_KEEP_VERSIONS));
  }

  /** The oldest of so many of the newest versions. Numbers that were left out do not count. */
  private static long firstOfNewest(Draft draft, int count) {
    long first = draft.head.getVersion() - count + 1;
    for (VersionRecord version : draft.head.getVersionsList().reversed()) {
      first -= version.getVersion() > first ? version.getSkipped() : 0;
    }
    return first;
  }

  private static boolean isShown(SampleRecord record, NavigableSet<Long> versions) {
    return record.getUntilVersion() == 0
        || !versions.subSet(record.getFromVersion(), record.getUntilVersion()).isEmpty();
  }
}
