package org.seqshard.cluster.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.SampleRecord;

/**
 * The bounds of the catalog, which every node has in a heap of 1 GiB. Only growth is refused, so a
 * catalog that an earlier release let grow past them still starts, and can shrink.
 */
final class Room {
  /** Past this, earlier versions end unless they are pinned. */
  static final long HISTORY_BYTES = 256 << 20;

  /**
   * So they do past this, and then growth is refused: a short attribute takes 150 bytes of heap for
   * its 17 stored, so these take 450 MB.
   */
  private static final long MOST_ATTRIBUTES = 3_000_000;

  /** A retag of all samples holds these twice for a while, which is 600 MB. */
  private static final long MOST_NEWEST_ATTRIBUTES = 2_000_000;

  /** 10,000 samples with the longest description, of 17 KB, and a pinned earlier state of each. */
  static final long MOST_BYTES = 384 << 20;

  /** Of pins, of users and of revoked users. Together they then take some 35 MB. */
  static final int MOST_NAMES = 100_000;

  private record Bound(ToLongFunction<CatalogState> amount, long most, String refusal) {}

  private static final List<Bound> BOUNDS =
      List.of(
          new Bound(
              state -> attributes(newest(state)),
              MOST_NEWEST_ATTRIBUTES,
              "The samples would have more than the %,d attributes of one version. Leave out some of the sheet's columns."
                  .formatted(MOST_NEWEST_ATTRIBUTES)),
          new Bound(
              state -> attributes(state.samples()),
              MOST_ATTRIBUTES,
              ("The samples, in the newest and the pinned versions, would have more than the catalog's"
                      + " %,d attributes. Unpin a version, or leave out some of the sheet's columns.")
                  .formatted(MOST_ATTRIBUTES)),
          new Bound(
              state -> bytes(state.samples()),
              MOST_BYTES,
              ("The samples' descriptions, in the newest and the pinned versions, would take more than"
                      + " the catalog's %d MiB. Unpin a version, or remove or shorten what no pin shows.")
                  .formatted(MOST_BYTES >> 20)));

  private Room() {}

  /** The oldest version that fits beside the newest and the pinned ones, with all after it. */
  static long firstThatFits(List<SampleRecord> records, Predicate<SampleRecord> isNewestOrPinned) {
    List<SampleRecord> kept = records.stream().filter(isNewestOrPinned).toList();
    long bytes = bytes(kept);
    long attributes = attributes(kept);
    List<SampleRecord> latestFirst =
        records.stream()
            .filter(isNewestOrPinned.negate())
            .sorted(Comparator.comparingLong(SampleRecord::getUntilVersion).reversed())
            .toList();
    for (SampleRecord record : latestFirst) {
      bytes += record.getSerializedSize();
      attributes += record.getAttributesCount();
      if (bytes > HISTORY_BYTES || attributes > MOST_ATTRIBUTES) {
        return record.getUntilVersion();
      }
    }
    return 0;
  }

  /** A removal starts no record, and so always passes. */
  static void requireForEdit(CatalogState before, CatalogState after) {
    if (after.samples().stream().noneMatch(r -> r.getFromVersion() > before.version())) {
      return;
    }
    for (Bound bound : BOUNDS) {
      long amount = bound.amount().applyAsLong(after);
      if (amount > bound.most() && amount > bound.amount().applyAsLong(before)) {
        throw new SeqshardException(ErrorCode.TOO_LARGE, bound.refusal());
      }
    }
  }

  static void requireForName(String kind, String name, Map<String, ?> known) {
    if (known.size() >= MOST_NAMES && !known.containsKey(name)) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "A cluster has at most %,d %ss. Remove one first.".formatted(MOST_NAMES, kind));
    }
  }

  private static List<SampleRecord> newest(CatalogState state) {
    return state.samples().stream().filter(record -> record.getUntilVersion() == 0).toList();
  }

  private static long attributes(List<SampleRecord> records) {
    return records.stream().mapToLong(SampleRecord::getAttributesCount).sum();
  }

  private static long bytes(List<SampleRecord> records) {
    return records.stream().mapToLong(SampleRecord::getSerializedSize).sum();
  }
}
