package org.seqshard.cluster.catalog.voters;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.images.ImageShelf;
import org.seqshard.cluster.catalog.images.Images;
import org.seqshard.cluster.catalog.raft.Committed;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.catalog.raft.SeatFolders;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.GroupRequest;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.Remains;
import org.seqshard.wire.SeatRecord;
import org.seqshard.wire.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's seat in the Raft group, if it has one. A node starts without, and moves only so:
 *
 * <pre>
 * any      invite   to seated   keeps its seat in that group, or takes an empty one
 * not led  freeze   to frozen   its seat ends for good, and it hands over its log
 * frozen   regroup  to seated   in the group that froze it last, with that group's ledger
 * seated   tend     to none     if the seat has failed, or the node is no longer a voter
 * </pre>
 */
public final class Voter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  /** A leaving voter's vote is needed to commit its own removal. */
  private static final Duration LINGER = Duration.ofSeconds(10);

  private static final Duration RETRY_DISK_AFTER = Duration.ofSeconds(3);

  /** Longer than a leader that needs this node leaves between invitations. */
  private static final Duration FAILURE_LASTS = Duration.ofSeconds(15);

  private final String name;
  private final SeatFolders folders;
  private final Peers peers;
  private final ImageShelf shelf;
  private final Committed committed;
  private volatile @Nullable Seat seat;
  private @Nullable SeatRecord promisedSeat;
  private long promisedGeneration;
  private long neededNanos = System.nanoTime();
  private long retryNanos = System.nanoTime();
  private volatile long failedNanos = System.nanoTime() - FAILURE_LASTS.toNanos();
  private volatile boolean hasBeenSeated;
  private boolean closed;

  public Voter(String name, Path folder, Peers peers, ImageShelf shelf, Committed committed) {
    this.name = name;
    this.folders = new SeatFolders(folder);
    this.peers = peers;
    this.shelf = shelf;
    this.committed = committed;
  }

  public Optional<Seat> seat() {
    return Optional.ofNullable(seat).filter(Seat::isAlive);
  }

  public boolean leads() {
    return seat().filter(Seat::leads).isPresent();
  }

  boolean isLed() {
    return seat().filter(Seat::isLed).isPresent();
  }

  /** Whether it has been asked to vote lately, and could not write its log. */
  public boolean isFailing() {
    return seat().filter(Seat::isAdmitted).isEmpty()
        && System.nanoTime() - failedNanos < FAILURE_LASTS.toNanos();
  }

  /** Whether this run has ever had a seat. */
  public boolean hasBeenSeated() {
    return hasBeenSeated;
  }

  /** The state at the end of this node's log, whose last entries may not be committed. */
  public synchronized Optional<CatalogState> logged() {
    Seat held = seat;
    if (held != null) {
      return held.state();
    }
    return Optional.of(folders.best())
        .filter(Remains::hasLedger)
        .map(found -> CatalogState.of(found.getLedger().getCatalog()));
  }

  /** Whether it has a log of some cluster, if only one that cannot be read just now. */
  public synchronized boolean hasLog() {
    Remains best = folders.best();
    return best.hasLedger() || best.getUnreadable();
  }

  synchronized SeatRecord invite(GroupRequest group) {
    requireCluster(group);
    neededNanos = System.nanoTime();
    Optional<Seat> held = seat().filter(s -> s.generation() >= group.getGeneration());
    if (held.isEmpty()) {
      return open(
          Seat.draw(name), NewGroup.newBuilder().setGeneration(group.getGeneration()).build());
    }
    require(held.get().generation() == group.getGeneration(), "is in a newer group");
    return held.get().self();
  }

  synchronized Standing survey(GroupRequest request) {
    requireCluster(request);
    return Standing.newBuilder()
        .setGeneration(highestGeneration())
        .setSeated(seat().filter(s -> s.members().contains(s.self())).isPresent())
        .setLed(isLed())
        .build();
  }

  synchronized Remains freeze(GroupRequest group) {
    requireCluster(group);
    require(!isLed(), "has a leader");
    require(group.getGeneration() > highestGeneration(), "knows a newer group");
    vacate();
    neededNanos = System.nanoTime();
    promisedGeneration = group.getGeneration();
    promisedSeat = Seat.draw(name);
    var remains = folders.best().toBuilder().setSeat(promisedSeat);
    if (remains.hasLedger()) {
      remains.getLedgerBuilder().setCatalog(shelf.abridge(remains.getLedger().getCatalog()));
    }
    committed.known().ifPresent(known -> remains.setKnown(shelf.abridge(known.toImage())));
    return remains.build();
  }

  SeatRecord regroup(NewGroup abridged) {
    var group = abridged.toBuilder();
    var image = Calls.await(Images.whole(abridged.getLedger().getCatalog(), peers));
    group.getLedgerBuilder().setCatalog(image);
    return takePromisedSeat(group.build());
  }

  private synchronized SeatRecord takePromisedSeat(NewGroup group) {
    if (promisedSeat == null || !group.getSeatsList().contains(promisedSeat)) {
      throw refusal("has moved on since it was frozen");
    }
    return open(promisedSeat, group);
  }

  /** Drops a seat that has failed or is not needed, and logs that a newer seat makes needless. */
  public synchronized void tend(CatalogState state) {
    if (state.voters().contains(name)) {
      neededNanos = System.nanoTime();
    }
    if (System.nanoTime() - neededNanos > LINGER.toNanos() && seat != null) {
      vacate();
      folders.deleteAll();
    } else if (seat().isEmpty()) {
      vacate();
    } else if (seat().filter(Seat::isAdmitted).isPresent()) {
      folders.deleteEarlier();
    }
  }

  /** For logs that are not of the cluster's history. */
  public synchronized void dropLogs() {
    vacate();
    promisedSeat = null;
    folders.deleteAll();
  }

  public boolean holdsRecordsBefore(long version) {
    return folders.holdRecordsBefore(version);
  }

  public void deleteOvertakenParts() throws IOException {
    folders.deleteOvertakenParts();
  }

  /** Deletes the logs that a node kept from its time as a voter. The state must be on its disk. */
  public synchronized void dropLogsIfRetired(CatalogState state) {
    if (seat == null
        && promisedSeat == null
        && !state.voters().contains(name)
        && logged().stream().allMatch(log -> log.index() <= state.index())) {
      folders.deleteAll();
    }
  }

  private SeatRecord open(SeatRecord self, NewGroup group) {
    require(!closed, "is stopping");
    vacate();
    require(System.nanoTime() - retryNanos >= 0, "cannot write its catalog log");
    promisedSeat = null;
    hasBeenSeated = true;
    try {
      seat = new Seat(self, group, folders, peers, committed);
    } catch (IOException e) {
      diskFailed(e);
      throw refusal("cannot write its catalog log");
    }
    return self;
  }

  private void vacate() {
    Seat held = seat;
    seat = null;
    if (held != null) {
      held.logFailure().ifPresent(this::diskFailed);
      held.close();
    }
  }

  private void diskFailed(Throwable cause) {
    failedNanos = System.nanoTime();
    retryNanos = failedNanos + RETRY_DISK_AFTER.toNanos();
    LOG.warn("{} cannot vote. Has its disk 16 MB free? {}", name, cause.toString());
  }

  private long highestGeneration() {
    return Math.max(promisedGeneration, folders.generation());
  }

  private void requireCluster(GroupRequest request) {
    require(
        committed.known().stream().allMatch(s -> s.head().getCluster() == request.getCluster()),
        "belongs to another cluster");
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw refusal(otherwise);
    }
  }

  SeqshardException refusal(String reason) {
    return new SeqshardException(ErrorCode.UNAVAILABLE, name + " " + reason + ".");
  }

  @Override
  public synchronized void close() {
    closed = true;
    vacate();
  }
}
