package org.seqshard.cluster.catalog.voters;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.Command;
import org.seqshard.wire.GroupRequest;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.RaftCall;
import org.seqshard.wire.RaftReply;
import org.seqshard.wire.Receipt;
import org.seqshard.wire.Remains;
import org.seqshard.wire.SeatRecord;
import org.seqshard.wire.Standing;

/** A {@link Voter} as other nodes call it. */
public final class VoterService extends CatalogVoterGrpc.CatalogVoterImplBase {
  private final Voter voter;
  private final Executor threads;

  /**
   * Ratis's asynchronous submit blocks until it has the server's lock and room in the log's queue.
   * In a leader that closes as it leaves the group that can be for ever, so each seat has its own.
   */
  private final LoadingCache<Seat, Executor> submissions;

  /** Only voters make the calls that hold one of the threads, so few are ever needed. */
  public VoterService(Voter voter, Executor threads) {
    this.voter = voter;
    this.threads = threads;
    this.submissions =
        Caffeine.newBuilder().weakKeys().build(_ -> MoreExecutors.newSequentialExecutor(threads));
  }

  @Override
  public void submit(Command command, StreamObserver<Receipt> reply) {
    voter
        .seat()
        .filter(seat -> seat.leads() && seat.members().contains(seat.self()))
        .ifPresentOrElse(
            seat ->
                Calls.answerWhen(
                    reply,
                    completedFuture(command).thenComposeAsync(seat::submit, submissions.get(seat))),
            () -> reply.onError(RpcErrors.toStatus(voter.refusal("does not lead the catalog"))));
  }

  @Override
  public void raft(RaftCall call, StreamObserver<RaftReply> reply) {
    answer(reply, () -> voter.seat().orElseThrow(() -> voter.refusal("has no seat")).deliver(call));
  }

  @Override
  public void invite(GroupRequest group, StreamObserver<SeatRecord> reply) {
    answer(reply, () -> voter.invite(group));
  }

  @Override
  public void survey(GroupRequest request, StreamObserver<Standing> reply) {
    answer(reply, () -> voter.survey(request));
  }

  @Override
  public void freeze(GroupRequest group, StreamObserver<Remains> reply) {
    answer(reply, () -> voter.freeze(group));
  }

  @Override
  public void regroup(NewGroup group, StreamObserver<SeatRecord> reply) {
    answer(reply, () -> voter.regroup(group));
  }

  private <T> void answer(StreamObserver<T> reply, Callable<T> work) {
    threads.execute(() -> Calls.answerNow(reply, work));
  }
}
