package org.seqshard.cluster.catalog.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.wire.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the names, tags and attributes of purged samples out of this node's Raft log. Ratis deletes
 * only segments that have ended and that a snapshot covers, so this fills the open one up and then
 * takes a snapshot. No voter gives up its seat for it.
 */
final class PurgedRecords {
  private static final Logger LOG = LoggerFactory.getLogger(PurgedRecords.class);

  private final Catalog catalog;
  private final Voter voter;
  private final NodeFolder folder;

  /** Spares reading the log again. A new seat may have been sent an old log by its leader. */
  private volatile @Nullable Look clean;

  private record Look(long purgedVersion, Optional<Seat> seat, boolean admitted) {}

  PurgedRecords(Catalog catalog, Voter voter, NodeFolder folder) {
    this.catalog = catalog;
    this.voter = voter;
    this.folder = folder;
  }

  private Look look() {
    Optional<Seat> seat = voter.seat();
    return new Look(
        catalog.current().head().getPurgedVersion(),
        seat,
        seat.filter(Seat::isAdmitted).isPresent());
  }

  /** Reads the files, and so also finds a delayed command that came after they were clean. */
  boolean remain() {
    Look look = look();
    long version = look.purgedVersion();
    boolean remain =
        version > 0 && (folder.savedVersion() < version || voter.holdsRecordsBefore(version));
    clean = remain ? null : look;
    return remain;
  }

  /** One try, which may block for as long as an election. */
  void erase() {
    try {
      Look look = look();
      if (look.equals(clean) || !remain() || folder.savedVersion() < look.purgedVersion()) {
        return;
      }
      voter.dropLogsIfRetired(catalog.current());
      if (look.admitted()) {
        // The segment ends when an entry finds it full.
        fill(Seat.SEGMENT_BYTES);
        fill(0);
        look.seat().orElseThrow().snapshot().join();
        voter.deleteOvertakenParts();
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("Purged records will be erased from the catalog log later: {}", e.toString());
    }
  }

  private void fill(int bytes) {
    var _ = catalog.submit(Command.newBuilder().setFiller(ByteString.copyFrom(new byte[bytes])));
  }
}
