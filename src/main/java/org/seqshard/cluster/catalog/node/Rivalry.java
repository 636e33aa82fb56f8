package org.seqshard.cluster.catalog.node;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.net.Calls;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Introduction;
import org.seqshard.wire.VersionRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the catalog of a node that believed itself alone, for that of its {@link Gate rival}.
 * Its folder was rolled back or emptied, and however long its own log has grown since, it must not
 * win. Runs on the thread of the voter's duties, so no group is formed meanwhile.
 */
final class Rivalry {
  private static final Logger LOG = LoggerFactory.getLogger(Rivalry.class);

  private final String name;
  private final Gate gate;
  private final History history;
  private final Follower follower;
  private final Voter voter;
  private final NodeFolder folder;
  private final CompletableFuture<Void> restartNeeded = new CompletableFuture<>();
  private boolean isOver;
  private String asked = "";

  Rivalry(
      String name, Gate gate, History history, Follower follower, Voter voter, NodeFolder folder) {
    this.name = name;
    this.gate = gate;
    this.history = history;
    this.follower = follower;
    this.voter = voter;
    this.folder = folder;
  }

  CompletableFuture<Void> restartNeeded() {
    return restartNeeded;
  }

  /** Whether the node has no rival, or none any more. */
  boolean settle() {
    gate.rival().filter(_ -> !isOver).ifPresent(this::settle);
    return gate.rival().isEmpty();
  }

  private void settle(Introduction rival) {
    CatalogState saved = history.current();
    CatalogState own = voter.logged().filter(log -> log.index() > saved.index()).orElse(saved);
    if (!gate.isRival(rival, own)) {
      gate.noteOutgrown(saved);
      gate.dropRival();
      return;
    }
    if (!rival.getNode().equals(asked)) {
      asked = rival.getNode();
      LOG.warn(
          "{} may know a later catalog. This node answers nothing until it, or another node of its cluster, has sent that.",
          asked);
    }
    Optional<CatalogState> fetched = Calls.await(follower.stateOf(rival.getNode()));
    if (fetched.isEmpty()) {
      return;
    }
    CatalogState theirs = fetched.get();
    if (rival.getCluster() != own.head().getCluster() && !theirs.nodes().containsKey(name)) {
      gate.noteUnrelated(rival.getCluster());
      gate.dropRival();
    } else if (isUnknownTo(theirs.head(), own.head().getVersionsList().getLast())) {
      isOver = true;
      LOG.error(
          "This node's folder is a copy from before {} joined, and has made versions of its own"
              + " since, so it answers no more. Empty the folder to join again. To save its samples"
              + " first, start it on another --peer-port with --recover and no --join, and back it up.",
          rival.getNode());
    } else {
      adopt(theirs, rival.getNode());
    }
  }

  /** An earlier release did not note the last version alone, so the nearest retained stands in. */
  static boolean isUnknownTo(CatalogHead theirs, VersionRecord newest) {
    VersionRecord shared =
        theirs.hasLastAlone()
            ? theirs.getLastAlone()
            : theirs.getVersionsList().stream()
                .filter(version -> version.getVersion() >= newest.getVersion())
                .findFirst()
                .orElse(VersionRecord.getDefaultInstance());
    return newest.getVersion() > shared.getVersion()
        || (newest.getVersion() > 0 && newest.getCommittedMillis() > shared.getCommittedMillis());
  }

  private void adopt(CatalogState theirs, String rival) {
    LOG.warn("This node's folder was rolled back or emptied. It takes the catalog of {}.", rival);
    voter.dropLogs();
    if (voter.hasBeenSeated()) {
      // Leases and listeners may have seen the other history, and none of them can go back.
      folder.keepForNextRun(theirs);
      isOver = true;
      restartNeeded.complete(null);
    } else {
      history.replace(theirs);
      gate.dropRival();
    }
  }
}
