package org.seqshard.cluster.catalog;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.VersionRecord;

/** How a state goes on without voters that the operator has given up. */
public final class Recovery {
  private static final long INDEX_LEAP = 1L << 32;

  /** A century of hourly loads. */
  private static final long VERSION_LEAP = 1_000_000;

  /**
   * A leap grows by one for each second since the last that is known, or else since this date. So a
   * later recovery, which cannot know of an earlier one, passes the numbers given out since.
   */
  private static final Instant GROWS_FROM = Instant.parse("2026-01-01T00:00:00Z");

  private Recovery() {}

  /**
   * The index leaps, so that it is above that of any later change which only the lost voters had,
   * and every node takes the new state whole.
   */
  public static CatalogHead withVoters(CatalogHead head, Collection<String> voters) {
    long index = head.getIndex() + INDEX_LEAP;
    return head.toBuilder()
        .setIndex(index)
        .setEpoch(index)
        .setAloneSinceIndex(head.getAloneSinceIndex() == 0 ? 0 : index)
        .clearBuild()
        .clearVoters()
        .addAllVoters(voters)
        .build();
  }

  /** Notes seeds that are silent and not listed, so that no later start waits for them. */
  public static CatalogHead withoutSeeds(CatalogHead head, Collection<String> seeds) {
    var unnoted = seeds.stream().filter(seed -> !head.getFormerNodesList().contains(seed));
    return head.toBuilder().addAllFormerNodes(unnoted.toList()).build();
  }

  /** Whether the node has not joined since a recovery, by this release or an earlier one. */
  static boolean predatesOne(NodeRecord node, CatalogHead head) {
    return node.getJoinedIndex() / INDEX_LEAP < head.getIndex() / INDEX_LEAP;
  }

  /**
   * The same samples as a new version, whose number is beyond those that the lost voters may have
   * given out.
   */
  public static CatalogHead pastLostVersions(CatalogHead head, long millis) {
    long since =
        head.getLeapsList().stream()
            .mapToLong(VersionRecord::getCommittedMillis)
            .reduce(GROWS_FROM.toEpochMilli(), Math::max);
    // Files have 31 bits for a version, and the date may be wrong.
    long room = Math.max(0, Integer.MAX_VALUE - head.getVersion()) / 2;
    long length = VERSION_LEAP + Math.clamp(Duration.ofMillis(millis - since).toSeconds(), 0, room);
    var leap =
        VersionRecord.newBuilder()
            .setVersion(head.getVersion() + length)
            .setSkipped(length - 1)
            .setCommittedMillis(millis);
    return head.toBuilder().setVersion(leap.getVersion()).addVersions(leap).addLeaps(leap).build();
  }

  /** All that {@link #hasLost} can go by. */
  public static List<VersionRecord> history(CatalogHead head) {
    return Stream.concat(head.getLeapsList().stream(), head.getVersionsList().stream()).toList();
  }

  /**
   * Whether the history has leapt over the version, or has its number with another date, if any.
   */
  public static boolean hasLost(List<VersionRecord> history, long version, @Nullable Long millis) {
    return version > 0
        && history.stream()
            .anyMatch(
                other ->
                    other.getVersion() == version
                        ? millis != null && other.getCommittedMillis() != millis
                        : version < other.getVersion()
                            && version >= other.getVersion() - other.getSkipped());
  }
}
