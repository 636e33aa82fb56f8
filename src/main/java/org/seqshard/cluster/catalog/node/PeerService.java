package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.catalog.voters.VoterChanges;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.wire.ForwardRequest;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.JoinRequest;
import org.seqshard.wire.Receipt;

/** Besides giving news, passes on other nodes' joins and commands. */
final class PeerService extends NewsService {
  private final Submitter submitter;
  private final JoinBatches joins;
  private final Voter voter;
  private final VoterChanges voterChanges;

  PeerService(
      History history,
      Follower follower,
      Watch watch,
      Network network,
      Submitter submitter,
      JoinBatches joins,
      Voter voter,
      VoterChanges voterChanges,
      Executor threads) {
    super(history, follower, watch, network, threads);
    this.submitter = submitter;
    this.joins = joins;
    this.voter = voter;
    this.voterChanges = voterChanges;
  }

  @Override
  GlanceReply.Builder standing() {
    return GlanceReply.newBuilder()
        .setLeads(voter.leads())
        .setSettledIndex(voterChanges.settledIndex());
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
}
