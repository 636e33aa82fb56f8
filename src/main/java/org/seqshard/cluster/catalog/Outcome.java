package org.seqshard.cluster.catalog;

import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** What became of a command. */
public sealed interface Outcome {
  /** With the catalog's index and version just after the command. */
  record Done(long index, long version) implements Outcome {}

  /** The command changed nothing and never will. */
  record Refused(ErrorCode code, String reason) implements Outcome {}

  /** The command may have taken effect, or may yet. Delete nothing that it names. */
  record Unknown(String reason) implements Outcome {}

  default Done orThrow() {
    return switch (this) {
      case Done done -> done;
      case Refused(var code, var reason) -> throw new SeqshardException(code, reason);
      case Unknown(var reason) -> throw new SeqshardException(ErrorCode.OUTCOME_UNKNOWN, reason);
    };
  }
}
