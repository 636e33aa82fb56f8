package org.seqshard.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.ChangeOutcomeOrBuilder;
import org.seqshard.wire.ChangeTicket;
import org.seqshard.wire.NameMarks;
import org.seqshard.wire.SampleRecord;

/**
 * When each sample's name was last changed, whether or not a retained version shows that. A name
 * that has no mark may have been changed as late as any whose mark was dropped.
 */
public final class SampleMarks {
  /** About 500 KB, and room for three of the largest changes. */
  static final int KEPT = 32_768;

  private SampleMarks() {}

  static long hash(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }

  /** No version after this one has changed a sample of any of these names. */
  public static long lastVersion(CatalogState state, Set<String> names) {
    Set<Long> absent = names.stream().map(SampleMarks::hash).collect(toSet());
    long last = 0;
    for (SampleRecord record : state.samples()) {
      if (names.contains(record.getName())) {
        last = Math.max(last, Math.max(record.getFromVersion(), record.getUntilVersion()));
        if (record.getUntilVersion() == 0) {
          absent.remove(hash(record.getName()));
        }
      }
    }
    NameMarks marks = state.head().getNameMarks();
    for (int i = 0; i < marks.getNamesCount(); i++) {
      if (absent.remove(marks.getNames(i))) {
        last = Math.max(last, marks.getVersions(i));
      }
    }
    return absent.isEmpty() ? last : Math.max(last, state.head().getForgottenVersion());
  }

  static boolean isLate(CatalogHeadOrBuilder head, ChangeTicket ticket) {
    NameMarks marks = head.getNameMarks();
    Set<Long> unmarked = new HashSet<>(ticket.getNamesList());
    for (int i = marks.getNamesCount() - 1; i >= 0 && !unmarked.isEmpty(); i--) {
      if (unmarked.remove(marks.getNames(i)) && marks.getIndexes(i) > ticket.getSinceIndex()) {
        return true;
      }
    }
    return !unmarked.isEmpty() && marks.getForgottenIndex() > ticket.getSinceIndex();
  }

  static void mark(Draft draft, ChangeTicket ticket, ChangeOutcomeOrBuilder outcome) {
    if (ticket.getNamesCount() == 0) {
      return;
    }
    NameMarks before = draft.head.getNameMarks();
    Set<Long> names = Set.copyOf(ticket.getNamesList());
    Map<Long, Long> versions = new HashMap<>();
    var marks = NameMarks.newBuilder().setForgottenIndex(before.getForgottenIndex());
    for (int i = 0; i < before.getNamesCount(); i++) {
      if (names.contains(before.getNames(i))) {
        versions.put(before.getNames(i), before.getVersions(i));
      } else {
        copy(before, i, marks);
      }
    }
    for (long name : ticket.getNamesList()) {
      long version =
          outcome.getChanged()
              ? outcome.getVersion()
              : versions.getOrDefault(name, draft.head.getForgottenVersion());
      marks.addNames(name).addIndexes(draft.head.getIndex()).addVersions(version);
    }
    draft.head.setNameMarks(marks);
    int surplus = marks.getNamesCount() - KEPT;
    if (surplus > 0) {
      forget(draft, place -> place < surplus);
    }
  }

  /** For a restore, which brings any names. */
  static void markAll(Draft draft) {
    draft.head.setNameMarks(NameMarks.newBuilder().setForgottenIndex(draft.head.getIndex()));
  }

  /** A hash would confirm a guess at a purged name. */
  static void forgetPurged(Draft draft) {
    NameMarks marks = draft.head.getNameMarks();
    Set<Long> shown =
        draft.samples.records().stream().map(record -> hash(record.getName())).collect(toSet());
    if (marks.getNamesCount() > 0) {
      forget(draft, place -> !shown.contains(marks.getNames(place)));
    }
  }

  private static void forget(Draft draft, IntPredicate dropped) {
    NameMarks before = draft.head.getNameMarks();
    var marks = NameMarks.newBuilder().setForgottenIndex(before.getForgottenIndex());
    for (int i = 0; i < before.getNamesCount(); i++) {
      if (dropped.test(i)) {
        marks.setForgottenIndex(Math.max(marks.getForgottenIndex(), before.getIndexes(i)));
        draft.head.setForgottenVersion(
            Math.max(draft.head.getForgottenVersion(), before.getVersions(i)));
      } else {
        copy(before, i, marks);
      }
    }
    draft.head.setNameMarks(marks);
  }

  private static void copy(NameMarks from, int place, NameMarks.Builder to) {
    to.addNames(from.getNames(place))
        .addIndexes(from.getIndexes(place))
        .addVersions(from.getVersions(place));
  }
}
