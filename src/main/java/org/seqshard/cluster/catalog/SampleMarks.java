package org.seqshard.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.ChangeOutcomeOrBuilder;
import org.seqshard.wire.ChangeTicket;
import org.seqshard.wire.NameMarks;
import org.seqshard.wire.SampleEffect;
import org.seqshard.wire.SampleRecord;

/**
 * When each sample's name was last changed, whether or not a retained version shows that. A name
 * that has no mark may have been changed as late as any whose mark was dropped.
 */
public final class SampleMarks {
  /** About 500 KB, and room for three of the largest changes. */
  static final int KEPT = 32_768;

  /** Added to a name's hash, for a mark that confirms only so much of the sample. */
  private static final long TAGS = 1;

  private static final long CONTENT = 2;

  /** Added to a name's hash, for an edit, which no new track or attribute can undo. */
  private static final long EDITED = 3;

  /** For an edit of the tags alone, which only other tags or a removal can undo. */
  private static final long RETAGGED = 4;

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

  /** Whether the change would undo a later one, or depends on a version and follows any. */
  static boolean isLate(CatalogHeadOrBuilder head, ChangeTicket ticket) {
    NameMarks marks = head.getNameMarks();
    return anyAbove(
        ticket.getSinceIndex(),
        keys(ticket, ticket.hasSeenVersion() ? SampleMarks::undoneOrAltered : SampleMarks::undone),
        marks,
        marks::getIndexes,
        marks.getForgottenIndex());
  }

  /**
   * Whether a sample has been altered since the change looked, so that its effect may be another
   * now. One that may undo all is late then anyway.
   */
  static boolean isOutdated(CatalogHeadOrBuilder head, ChangeTicket ticket) {
    NameMarks marks = head.getNameMarks();
    return anyAbove(
        ticket.getEffectsVersion(),
        keys(
            ticket,
            (name, effect) -> effect == SampleEffect.UNDOES_ALL ? List.of() : altered(name)),
        marks,
        marks::getVersions,
        head.getForgottenVersion());
  }

  private static boolean anyAbove(
      long most, Set<Long> keys, NameMarks marks, IntToLongFunction value, long forgotten) {
    Set<Long> unmarked = new HashSet<>(keys);
    for (int i = marks.getNamesCount() - 1; i >= 0 && !unmarked.isEmpty(); i--) {
      if (unmarked.remove(marks.getNames(i)) && value.applyAsLong(i) > most) {
        return true;
      }
    }
    return !unmarked.isEmpty() && forgotten > most;
  }

  public static boolean alters(SampleEffect effect) {
    return !undone(0, effect).isEmpty();
  }

  private static List<Long> undone(long name, SampleEffect effect) {
    return switch (effect) {
      case UNDOES_ALL, EDITS_ALL, EDITS_TAGS, UNRECOGNIZED ->
          List.of(name, name + CONTENT, name + EDITED, name + TAGS, name + RETAGGED);
      case UNDOES_CONTENT, EDITS_CONTENT -> List.of(name, name + CONTENT, name + EDITED);
      case ADDS_CONTENT, EDITS_BY_ADDING -> List.of(name);
      case CONFIRMS_TAGS, CONFIRMS_CONTENT, CONFIRMS_ALL -> List.of();
    };
  }

  private static List<Long> undoneOrAltered(long name, SampleEffect effect) {
    return alters(effect)
        ? Stream.concat(undone(name, effect).stream(), altered(name).stream()).toList()
        : List.of();
  }

  /** Every change that alters the sample leaves one of these marks. */
  private static List<Long> altered(long name) {
    return List.of(name, name + EDITED, name + RETAGGED);
  }

  private static List<Long> marked(long name, SampleEffect effect) {
    return switch (effect) {
      case CONFIRMS_TAGS -> List.of(name + TAGS);
      case CONFIRMS_CONTENT -> List.of(name + CONTENT);
      case EDITS_ALL, EDITS_CONTENT, EDITS_BY_ADDING -> List.of(name + EDITED);
      case EDITS_TAGS -> List.of(name + RETAGGED);
      default -> List.of(name);
    };
  }

  private static Set<Long> keys(
      ChangeTicket ticket, BiFunction<Long, SampleEffect, List<Long>> ofSample) {
    Set<Long> keys = new LinkedHashSet<>();
    for (int i = 0; i < ticket.getNamesCount(); i++) {
      SampleEffect effect =
          i < ticket.getEffectsCount() ? ticket.getEffects(i) : SampleEffect.UNDOES_ALL;
      keys.addAll(ofSample.apply(ticket.getNames(i), effect));
    }
    return keys;
  }

  static void mark(Draft draft, ChangeTicket ticket, ChangeOutcomeOrBuilder outcome) {
    if (ticket.getNamesCount() == 0) {
      return;
    }
    NameMarks before = draft.head.getNameMarks();
    Set<Long> names = keys(ticket, SampleMarks::marked);
    Set<Long> altered =
        keys(ticket, (name, effect) -> alters(effect) ? marked(name, effect) : List.of());
    Map<Long, Long> versions = new HashMap<>();
    var marks = NameMarks.newBuilder().setForgottenIndex(before.getForgottenIndex());
    for (int i = 0; i < before.getNamesCount(); i++) {
      if (names.contains(before.getNames(i))) {
        versions.put(before.getNames(i), before.getVersions(i));
      } else {
        copy(before, i, marks);
      }
    }
    for (long name : names) {
      long version =
          outcome.getChanged() && altered.contains(name)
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
        draft.samples.records().stream()
            .flatMap(record -> undone(hash(record.getName()), SampleEffect.UNDOES_ALL).stream())
            .collect(toSet());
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
