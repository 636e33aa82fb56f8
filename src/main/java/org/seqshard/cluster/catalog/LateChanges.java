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

  /** Subjects share slots, so the state stays small and keeps no names. A clash costs a retry. */
  private static final int SLOTS = 256;

  private static final String VERSIONS = "versions";

  private LateChanges() {}

  /** Whether a purge whose client saw this index would be refused. */
  public static boolean isLateForPurge(CatalogState state, long sinceIndex) {
    return isLate(state.head(), VERSIONS, sinceIndex);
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
              if (command.hasSinceIndex() && isLate(draft.head, subject, command.getSinceIndex())) {
                throw new SeqshardException(ErrorCode.UNAVAILABLE, REFUSAL);
              }
              draft.head.putChangedIndexes(slot(subject), draft.head.getIndex());
            });
  }

  /** A purge must not erase what was removed or replaced after its client gave up. */
  static void outdatePurges(Draft draft) {
    draft.head.putChangedIndexes(slot(VERSIONS), draft.head.getIndex());
  }

  private static Optional<String> subject(Command command) {
    return switch (command.getChangeCase()) {
      case PUT_USER -> Optional.of("user " + command.getPutUser().getName());
      case REMOVE_USER -> Optional.of("user " + command.getRemoveUser());
      case DRAIN_NODE -> Optional.of("node " + command.getDrainNode().getNode());
      case PIN_VERSION, UNPIN_VERSION, KEEP_VERSIONS -> Optional.of(VERSIONS);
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
