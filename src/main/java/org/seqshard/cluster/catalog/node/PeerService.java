package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.stub.StreamObserver;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import org.seqshard.cluster.catalog.images.ImageShelf;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.catalog.voters.VoterChanges;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.wire.ForwardRequest;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.Introduction;
import org.seqshard.wire.JoinRequest;
import org.seqshard.wire.Receipt;

/** Besides giving news, passes on other nodes' joins and commands. */
final class PeerService extends NewsService {
  private final Follower follower;
  private final Watch watch;
  private final Gate gate;
  private final Submitter submitter;
  private final JoinBatches joins;
  private final InstantSource date;
  private final Voter voter;
  private final VoterChanges voterChanges;

  PeerService(
      History history,
      Follower follower,
      Watch watch,
      Network network,
      ImageShelf shelf,
      Gate gate,
      Submitter submitter,
      JoinBatches joins,
      Voter voter,
      VoterChanges voterChanges,
      InstantSource date,
      Executor threads) {
    super(history, follower, watch, network, shelf, threads);
    this.follower = follower;
    this.watch = watch;
    this.gate = gate;
    this.submitter = submitter;
    this.joins = joins;
    this.date = date;
    this.voter = voter;
    this.voterChanges = voterChanges;
  }

  @Override
  GlanceReply.Builder standing() {
    return GlanceReply.newBuilder()
        .setLeads(voter.leads())
        .setSettledIndex(voterChanges.settledIndex())
        .setDateMillis(date.millis());
  }

  @Override
  public void meet(Introduction caller, StreamObserver<Introduction> reply) {
    Introduction self = gate.self();
    if (caller.getCluster() == self.getCluster() && !watch.holds().isReady()) {
      follower.heard(caller.getNode(), caller.getIndex());
    }
    Calls.answerNow(reply, () -> self);
  }

  @Override
  public void join(JoinRequest request, StreamObserver<Receipt> reply) {
    Calls.answerWhen(reply, completedFuture(request.getJoin()).thenCompose(joins::add));
  }

  @Override
  public void forward(ForwardRequest request, StreamObserver<Receipt> reply) {
    Calls.answerWhen(reply, completedFuture(request.getCommand()).thenCompose(submitter::forward));
  }
}
