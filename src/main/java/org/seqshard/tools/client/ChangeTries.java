package org.seqshard.tools.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.Versions;

/**
 * The tries at one change, of whatever kind, on one node after another. They share an id and the
 * index that was seen before the first, so the change is made once and undoes nothing newer. Only
 * when a node says that the id is void does the next try get new ones.
 */
final class ChangeTries {
  /** Each is sent the whole change, which may be a backup. */
  private static final int MOST_FULL_NODES = 4;

  /** So many are asked, since one may be down. */
  private static final int OTHERS_ASKED = 2;

  private final Transport transport;
  private final List<URI> nodes;
  private final Retries retries;
  private final Call change;
  private @Nullable Call named;

  /** Whether a try with the present id may have been made, or may yet be. */
  private boolean inDoubt;

  ChangeTries(Transport transport, List<URI> nodes, Retries retries, Call change) {
    this.transport = transport;
    this.nodes = nodes;
    this.retries = retries;
    this.change = change;
  }

  /** After any failure but OUTCOME_UNKNOWN, nothing was changed and nothing will be. */
  <T> T run(int firstNode, Class<T> reply) {
    int unreached = 0;
    int full = 0;
    SeqshardException noRoom = null;
    // Those that have had no room, or could not be reached since one had none.
    Set<URI> passed = new HashSet<>();
    for (int tried = 0; ; tried++) {
      if (noRoom != null && (passed.containsAll(nodes) || full == MOST_FULL_NODES)) {
        throw ending(noRoom);
      }
      URI node = nodes.get(Math.floorMod(firstNode + tried, nodes.size()));
      if (passed.contains(node)) {
        continue;
      }
      try {
        return tryAt(node, tried, reply);
      } catch (Transport.NotSent e) {
        if (noRoom != null) {
          passed.add(node);
          continue;
        }
        if (++unreached == tried + 1 && unreached == nodes.size() && !change.isPartOfLoad()) {
          throw e;
        }
        if (unreached % nodes.size() == 0) {
          pauseOrThrow(e);
        }
      } catch (SeqshardException e) {
        if (FullDisk.isOwnRefusal(e)) {
          noRoom = e;
          full++;
          passed.add(node);
        } else {
          pauseOrThrow(e);
        }
      }
    }
  }

  private <T> T tryAt(URI node, int tried, Class<T> reply) {
    Duration patience = nodes.size() == 1 ? SilenceWatch.LONGEST : SilenceWatch.LONG;
    if (named == null) {
      Duration look = tried == 0 && nodes.size() > 1 ? SilenceWatch.SHORT : patience;
      Versions seen = transport.send(node, Call.get("/v1/versions"), look).json(Versions.class);
      if (seen.fromEarlierRelease()) {
        // It would ignore what it does not know, such as a token's hash, and report success.
        throw new SeqshardException(
            ErrorCode.CONFLICT,
            node
                + " runs an earlier release. Upgrade the nodes, or use that release's command line.");
      }
      named = change.with("change_id", UUID.randomUUID()).with("since_index", seen.newestIndex());
    }
    try {
      return transport.send(node, named, patience, () -> isCutOff(node)).json(reply);
    } catch (Transport.NotSent e) {
      throw e;
    } catch (Transport.Refusal e) {
      inDoubt |= e.code() == ErrorCode.OUTCOME_UNKNOWN;
      if (e.details().containsKey(Outcome.VOID)) {
        named = null;
        inDoubt = false;
      }
      throw e;
    } catch (SeqshardException e) {
      // Any other failure is that of a body which could not be read, and so did not arrive.
      inDoubt |= e.code().httpStatus() >= 500;
      throw e;
    }
  }

  /** Such a node goes on trying for 40 s, which is right only if no other can do better. */
  private boolean isCutOff(URI node) {
    return nodes.size() > 1
        && whyUnready(node).equals(Optional.of(ErrorCode.NO_QUORUM))
        && nodes.stream()
            .filter(other -> !other.equals(node))
            .limit(OTHERS_ASKED)
            .anyMatch(other -> whyUnready(other).isEmpty());
  }

  private Optional<ErrorCode> whyUnready(URI node) {
    try {
      var _ = transport.send(node, Call.get("/ready"), SilenceWatch.SHORT).bytes();
      return Optional.empty();
    } catch (SeqshardException e) {
      return Optional.of(e.code());
    }
  }

  private void pauseOrThrow(SeqshardException failure) {
    try {
      retries.pauseOrThrow(failure);
    } catch (SeqshardException last) {
      throw ending(last);
    }
  }

  private SeqshardException ending(SeqshardException last) {
    return !inDoubt
        ? last
        : new SeqshardException(
            ErrorCode.OUTCOME_UNKNOWN,
            "The outcome is unknown: the change was made whole or not at all. Running the same"
                + " command again settles it. The last failure was: "
                + last.getMessage(),
            last);
  }
}
