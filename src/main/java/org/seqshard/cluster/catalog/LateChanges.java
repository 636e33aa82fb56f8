package org.seqshard.cluster.catalog;

import java.util.Optional;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.Command;

/**
 * Refuses an admin's change if its subject has changed since the index that its client saw: the
 * request may have lain in a paused node's socket. A subject is a user, a node, or which versions
 * are retained.
 */
public final class LateChanges {
  public static final String REFUSAL = "Another change came first. Send this again.";
  public static final String SAMPLES_REFUSAL =
      "Another change to the same samples came first. Send this again.";

  /** Subjects share slots, so the state stays small and keeps no names. A clash costs a retry. */
  private static final int SLOTS = 256;

  private static final String VERSIONS = "versions";
  private static final String NODE = "node ";

  private LateChanges() {}

  /** Whether a pin, the rule of retention or another purge has changed since this index. */
  public static boolean isLateForPurge(CatalogState state, long sinceIndex) {
    return isLate(state.head(), VERSIONS, sinceIndex);
  }

  /** By a clash it may say so of a node that never was. */
  static boolean wasDrained(CatalogHeadOrBuilder head, String node) {
    return isLate(head, NODE + node, 0);
  }

  static SeqshardException refusal() {
    return new SeqshardException(ErrorCode.UNAVAILABLE, REFUSAL);
  }

  static void admit(Draft draft, Command command) {
    String user = command.getPutUser().getName();
    Draft.require(
        !command.getBlind() || !draft.head.getRemovedUsersList().contains(user),
        "%s was revoked, so this request must say which state you saw. Send it again with"
            + " ?since_index=%d. Nothing was changed.",
        user,
        draft.head.getIndex() - 1);
    subject(command)
        .ifPresent(
            subject -> {
              long since = command.hasSinceIndex() ? command.getSinceIndex() : Long.MAX_VALUE;
              if (isLate(draft.head, subject, since)
                  || (command.hasRetainVersions() && draft.head.getLossIndex() > since)) {
                throw refusal();
              }
              draft.head.putChangedIndexes(slot(subject), draft.head.getIndex());
            });
  }

  /** No call may end the last version that shows what was lost after its client gave up. */
  static void noteLoss(Draft draft, boolean inFiles) {
    long index = draft.head.getIndex();
    if (!draft.follows(Rules.FORMAT_3)) {
      draft.head.putChangedIndexes(slot(VERSIONS), index);
    } else if (inFiles) {
      draft.head.setLossIndex(index).setRemovalIndex(index);
    } else {
      draft.head.setLossIndex(index);
    }
  }

  private static Optional<String> subject(Command command) {
    return switch (command.getChangeCase()) {
      case PUT_USER -> Optional.of("user " + command.getPutUser().getName());
      case REMOVE_USER -> Optional.of("user " + command.getRemoveUser());
      case DRAIN_NODE -> Optional.of(NODE + command.getDrainNode().getNode());
      case PIN_VERSION, UNPIN_VERSION, KEEP_VERSIONS, RETAIN_VERSIONS -> Optional.of(VERSIONS);
      case COMMIT_VERSION ->
          command.getCommitVersion().getPurge() ? Optional.of(VERSIONS) : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static boolean isLate(CatalogHeadOrBuilder head, String subject, long sinceIndex) {
    return head.getChangedIndexesOrDefault(slot(subject), 0) > sinceIndex;
  }

  private static int slot(String subject) {
    return Math.floorMod(subject.hashCode(), SLOTS);
  }
}
