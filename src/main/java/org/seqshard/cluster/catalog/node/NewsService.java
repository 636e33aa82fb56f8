package org.seqshard.cluster.catalog.node;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.images.ImageShelf;
import org.seqshard.cluster.catalog.lease.Timeline;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.Caller;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.ChangesRequest;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;
import org.seqshard.wire.RelayReply;

/** Answers other nodes' glances, and their requests for changes. */
class NewsService extends CatalogPeerGrpc.CatalogPeerImplBase {
  /** Hundreds of new nodes may want a whole image from their one seed at once. */
  private static final long MAX_SENDING_BYTES = 32 << 20;

  private static final long SMALL_REPLY_BYTES = 64 << 10;

  private final AtomicLong sendingBytes = new AtomicLong();
  private final History history;
  private final Follower follower;
  private final Watch watch;
  private final Network network;
  private final ImageShelf shelf;
  private final Executor threads;
  private final Timeline timeline;
  private final Attendance attendance;
  private volatile boolean caughtUp;

  NewsService(
      History history,
      Follower follower,
      Watch watch,
      Network network,
      ImageShelf shelf,
      Executor threads) {
    this.history = history;
    this.follower = follower;
    this.watch = watch;
    this.network = network;
    this.shelf = shelf;
    this.threads = threads;
    this.timeline = new Timeline(network.clock()::rawNanos);
    this.attendance = new Attendance(network.clock()::rawNanos);
  }

  /** Call once this run's join is in the state, which then has all that an earlier run showed. */
  void startForecasts() {
    history.onChange(state -> timeline.learn(state.epoch(), Intervals.of(state).leaseNanos()));
    caughtUp = true;
  }

  @Override
  public void glance(GlanceRequest request, StreamObserver<GlanceReply> reply) {
    Calls.answerNow(reply, () -> glance(request));
  }

  /** The part of a reply that tells of this node's place in Raft. */
  GlanceReply.Builder standing() {
    return GlanceReply.newBuilder();
  }

  private GlanceReply glance(GlanceRequest request) {
    greet(request);
    var reply = standing().setIndex(history.index());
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

  @Override
  public void callBack(Caller caller, StreamObserver<Caller> reply) {
    watch.callBacks().calledBy(caller.getNode());
    Calls.answerNow(reply, Caller::getDefaultInstance);
  }

  /**
   * A node that has no lease, being new or cut off from the voters, learns from its callers. Others
   * will soon hear the same from a node that they are already connected to.
   */
  private void greet(GlanceRequest request) {
    watch.callBacks().calledBy(request.getCaller());
    if (request.getCallBack()) {
      watch.callBack(request.getCaller());
    }
    if (request.getEpoch() > history.known().map(CatalogState::epoch).orElse(0L)) {
      if (watch.holds().isReady()) {
        watch.hurry();
      } else {
        follower.heard(request.getCaller(), request.getIndex());
      }
    }
  }

  @Override
  public void changes(ChangesRequest request, StreamObserver<ChangesReply> reply) {
    var ended = new CompletableFuture<Boolean>();
    var call = (ServerCallStreamObserver<ChangesReply>) reply;
    call.setOnCloseHandler(() -> ended.complete(true));
    call.setOnCancelHandler(() -> ended.complete(true));
    threads.execute(
        () -> {
          var reached = history.reach(request.getWanted());
          if (!reached.isDone()) {
            network.clock().after(Timing.SECOND, () -> reached.complete(false));
          }
          Calls.answerWhen(reply, reached.thenApplyAsync(_ -> changes(request, ended), threads));
        });
  }

  private ChangesReply changes(ChangesRequest request, CompletableFuture<?> ended) {
    ChangesReply changes = history.since(request.getAfter());
    if (changes.getSerializedSize() > SMALL_REPLY_BYTES
        && sendingBytes.get() + shelf.sendingBytes() > MAX_SENDING_BYTES) {
      List<String> nodes = List.copyOf(history.current().nodes().keySet());
      String other = nodes.get(network.random().nextInt(nodes.size()));
      return ChangesReply.newBuilder().setElsewhere(other).build();
    }
    if (changes.hasImage()) {
      changes = changes.toBuilder().setImage(shelf.abridge(changes.getImage())).build();
    }
    long bytes = changes.getSerializedSize();
    sendingBytes.addAndGet(bytes);
    var _ = ended.thenRun(() -> sendingBytes.addAndGet(-bytes));
    return changes;
  }
}
