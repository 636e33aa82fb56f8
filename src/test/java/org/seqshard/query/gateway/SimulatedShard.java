package org.seqshard.query.gateway;

import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;
import org.seqshard.cluster.net.Crowding;
import org.seqshard.query.shard.Conversation;
import org.seqshard.query.shard.Replies;
import org.seqshard.query.shard.ShardService;
import org.seqshard.simulation.Machine;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardGrpc;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** Spends about the estimated CPU time on each call. What is heavy of it runs a call at a time. */
final class SimulatedShard extends ShardGrpc.ShardImplBase {
  private static final double SPREAD = 0.25;

  private record Rest(long nanos, Replies replies, Runnable end) {}

  private final Machine machine;
  private final Queue<Rest> heavy = new ArrayDeque<>();

  SimulatedShard(Machine machine) {
    this.machine = machine;
  }

  @Override
  public StreamObserver<ShardAsk> read(StreamObserver<ShardAnswer> answers) {
    return new Conversation(answers, machine.health(), this::serve);
  }

  private void serve(ShardRequest request, Replies replies) {
    double luck = Math.exp(machine.random().nextGaussian(0, SPREAD));
    long nanos = (long) (request.getRangeNanos() * request.getRangesCount() * luck);
    var reply = ShardReply.newBuilder();
    request.getRangesList().forEach(read -> reply.addRanges(read.getRange()));
    replies.worked((long) (nanos * machine.slowness()));
    Crowding crowding = machine.health().crowding();
    if (heavy.size() >= Crowding.CROWD) {
      crowding.noteWaiting(
          heavy.stream().filter(rest -> !rest.replies.cancellation().isCancelled()).count());
    }
    replies.serve(end -> run(nanos, request.getWide(), replies, end), reply::build);
  }

  private void run(long nanos, boolean wide, Replies replies, Runnable end) {
    if (nanos <= ShardService.HEAVY_NANOS && !wide) {
      machine.compute(nanos, end);
      return;
    }
    heavy.add(new Rest(nanos, replies, end));
    if (heavy.size() == 1) {
      takeTurn();
    }
  }

  private void takeTurn() {
    Rest next = heavy.peek();
    if (next != null) {
      machine.compute(
          next.replies.cancellation().isCancelled() ? 0 : next.nanos,
          () -> {
            machine.health().crowding().wideCallEnded();
            heavy.remove().end.run();
            takeTurn();
          });
    }
  }
}
