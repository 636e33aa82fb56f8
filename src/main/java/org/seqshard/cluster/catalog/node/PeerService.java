package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.lease.Timeline;
import org.seqshard.cluster.catalog.voters.Roster;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.RawTime;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.ChangesRequest;
import org.seqshard.wire.ForwardRequest;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.JoinRequest;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.RelayReply;

/** Answers other nodes' glances and their requests for changes, and passes on their commands. */
final class PeerService extends CatalogPeerGrpc.CatalogPeerImplBase {
  /** Hundreds of new nodes may want a whole image from their one seed at once. */
  private static final long MAX_SENDING_BYTES = 32 << 20;

  private static final long SMALL_REPLY_BYTES = 64 << 10;

  private final AtomicLong sendingBytes = new AtomicLong();
  private final History history;
  private final Follower follower;
  private final Watch watch;
  private final Submitter submitter;
  private final JoinBatches joins;
  private final Voter voter;
  private final Roster roster;
  private final Executor threads;
  private final Timeline timeline = new Timeline(RawTime::nanos);
  private final Attendance attendance = new Attendance(RawTime::nanos);
  private volatile boolean caughtUp;

  PeerService(
      History history,
      Follower follower,
      Watch watch,
      Submitter submitter,
      JoinBatches joins,
      Voter voter,
      Roster roster,
      Executor threads) {
    this.history = history;
    this.follower = follower;
    this.watch = watch;
    this.submitter = submitter;
    this.joins = joins;
    this.voter = voter;
    this.roster = roster;
    this.threads = threads;
  }

  /** Call once this run's join is in the state, which then has all that an earlier run showed. */
  void startForecasts() {
    history.onChange(state -> timeline.learn(state.epoch(), Pace.of(state).leaseNanos()));
    caughtUp = true;
  }

  @Override
  public void glance(GlanceRequest request, StreamObserver<GlanceReply> reply) {
    Calls.answerNow(reply, () -> glance(request));
  }

  private GlanceReply glance(GlanceRequest request) {
    greet(request);
    var reply =
        GlanceReply.newBuilder()
            .setIndex(history.index())
            .setLeads(voter.leads())
            .setSettledIndex(roster.settledIndex());
    if (caughtUp) {
      var roll = attendance.attend(request.getSightingsList(), history.current());
      reply
          .setForecast(timeline.forecast())
          .setOldestIndexInUse(roll.oldestIndexInUse())
          .setAbsentees(roll.absentees());
    }
    return Reports.abridge(reply.build(), request.getAbsenteesDigestsList());
  }

  @Override
  public void relay(GlanceRequest request, StreamObserver<RelayReply> reply) {
    Calls.answerNow(
        reply,
        () -> {
          greet(request);
          return watch.relay(request);
        });
  }

  /**
   * A node that has no lease, being new or cut off from the voters, learns from its callers. Others
   * will soon hear the same from a node that they are already connected to.
   */
  private void greet(GlanceRequest request) {
    requireCluster(request.getCluster());
    if (request.getEpoch() > history.known().map(CatalogState::epoch).orElse(0L)) {
      if (watch.pins().isReady()) {
        watch.hurry();
      } else {
        follower.heard(request.getCaller(), request.getIndex());
      }
    }
  }

  @Override
  public void join(JoinRequest request, StreamObserver<Receipt> reply) {
    passOn(request.getCluster(), reply, () -> joins.add(request.getJoin()));
  }

  @Override
  public void forward(ForwardRequest request, StreamObserver<Receipt> reply) {
    passOn(request.getCluster(), reply, () -> submitter.forward(request.getCommand()));
  }

  private void passOn(
      long cluster, StreamObserver<Receipt> reply, Supplier<CompletableFuture<Receipt>> send) {
    var checked = completedFuture(cluster).thenAccept(this::requireCluster);
    Calls.answerWhen(reply, checked.thenCompose(_ -> send.get()));
  }

  @Override
  public void changes(ChangesRequest request, StreamObserver<ChangesReply> reply) {
    var ended = new CompletableFuture<Boolean>();
    var call = (ServerCallStreamObserver<ChangesReply>) reply;
    call.setOnCloseHandler(() -> ended.complete(true));
    call.setOnCancelHandler(() -> ended.complete(true));
    threads.execute(
        () -> {
          var reached = history.reach(request.getWanted()).completeOnTimeout(false, 1, SECONDS);
          Calls.answerWhen(reply, reached.thenApplyAsync(_ -> changes(request, ended), threads));
        });
  }

  private ChangesReply changes(ChangesRequest request, CompletableFuture<?> ended) {
    requireCluster(request.getCluster());
    ChangesReply changes = history.since(request.getAfter());
    long bytes = changes.getSerializedSize();
    if (bytes > SMALL_REPLY_BYTES && sendingBytes.get() > MAX_SENDING_BYTES) {
      List<String> nodes = List.copyOf(history.current().nodes().keySet());
      String other = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
      return ChangesReply.newBuilder().setElsewhere(other).build();
    }
    sendingBytes.addAndGet(bytes);
    var _ = ended.thenRun(() -> sendingBytes.addAndGet(-bytes));
    return changes;
  }

  private void requireCluster(long cluster) {
    if (cluster != 0 && history.cluster() != 0 && cluster != history.cluster()) {
      throw new SeqshardException(
          ErrorCode.CONFLICT, "The two nodes' folders belong to different clusters.");
    }
  }
}
