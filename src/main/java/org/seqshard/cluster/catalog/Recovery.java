package org.seqshard.cluster.catalog;

import java.time.Duration;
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
   * The leap grows by one each second, so a later recovery, which cannot know of an earlier one,
   * passes the numbers given out since. It starts anew after this time: files have 31 bits for
   * them.
   */
  private static final Duration GROWS_FOR = Duration.ofDays(100);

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
    long length = VERSION_LEAP + Duration.ofMillis(millis % GROWS_FOR.toMillis()).toSeconds();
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
