package org.seqshard.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogHeadOrBuilder;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.ChangeOutcomes;
import org.seqshard.wire.ChangeTicket;
import org.seqshard.wire.Command;
import org.seqshard.wire.VersionRecord;

/**
 * What became of the latest changes, by their ids. The entry that makes a change also stores its
 * outcome, so no other try can make it again. Commands of earlier releases carry no tickets.
 */
final class Outcomes {
  /** About 400 KB. A client has to come back for its outcome before so many others are made. */
  static final int KEPT = 16_384;

  private Outcomes() {}

  static Optional<ChangeOutcome> of(CatalogHeadOrBuilder head, ChangeTicket ticket) {
    return head.getOutcomes().getLatestList().stream()
        .filter(outcome -> outcome.getId() == ticket.getId())
        .findAny();
  }

  /** Whether the change is known to have no outcome yet. */
  static boolean isOpen(CatalogHeadOrBuilder head, ChangeTicket ticket) {
    return head.getOutcomes().getForgottenIndex() <= ticket.getOpenIndex()
        && of(head, ticket).isEmpty();
  }

  static void admit(Draft draft, Command command) {
    for (ChangeTicket ticket : command.getTicketsList()) {
      if (!isOpen(draft.head, ticket)
          || SampleMarks.isLate(draft.head, ticket)
          || SampleMarks.isOutdated(draft.head, ticket)) {
        throw LateChanges.refusal();
      }
    }
  }

  /** Voids a change that has no outcome, and leaves any other as it is. */
  static void settle(Draft draft, ChangeTicket ticket) {
    if (isOpen(draft.head, ticket)) {
      add(draft, ticket, ChangeOutcome.newBuilder().setVoided(true));
    } else if (of(draft.head, ticket).isEmpty()) {
      throw new SeqshardException(
          ErrorCode.OUTCOME_UNKNOWN, "It was first sent too long ago for the catalog to tell.");
    }
  }

  /** After the command has been applied to the draft. Each ticket of a commit has one version. */
  static void record(Draft draft, Command command, List<VersionRecord> retainedBefore) {
    long version = draft.head.getVersion() - command.getTicketsCount();
    for (ChangeTicket ticket : command.getTicketsList()) {
      var outcome = ChangeOutcome.newBuilder().setVersion(++version).setChanged(true);
      if (command.hasConfirmChange()) {
        outcome.setVersion(command.getConfirmChange().getVersion()).setChanged(false);
      } else if (command.getCommitVersion().getPurge()) {
        long oldest = draft.head.getVersions(0).getVersion();
        retainedBefore.stream()
            .map(VersionRecord::getVersion)
            .filter(ended -> ended < oldest)
            .forEach(outcome::addEndedVersions);
      }
      SampleMarks.mark(draft, ticket, outcome);
      add(draft, ticket, outcome);
    }
  }

  private static void add(Draft draft, ChangeTicket ticket, ChangeOutcome.Builder outcome) {
    List<ChangeOutcome> latest = new ArrayList<>(draft.head.getOutcomes().getLatestList());
    latest.add(outcome.setId(ticket.getId()).setIndex(draft.head.getIndex()).build());
    long forgotten =
        latest.size() > KEPT
            ? latest.removeFirst().getIndex()
            : draft.head.getOutcomes().getForgottenIndex();
    draft.head.setOutcomes(
        ChangeOutcomes.newBuilder().addAllLatest(latest).setForgottenIndex(forgotten));
  }
}
