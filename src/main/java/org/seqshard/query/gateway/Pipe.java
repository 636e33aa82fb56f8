package org.seqshard.query.gateway;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardRequest;

/**
 * The asking end of the one stream that carries all of this gateway's calls to a node. A gRPC call
 * for each would cost several times a seek. Once broken it stays so. Thread-safe.
 */
final class Pipe {
  /** Starts a stream: takes the sink for answers, and returns the sink for asks. */
  interface Opener extends Function<StreamObserver<ShardAnswer>, StreamObserver<ShardAsk>> {
    /** A short call's answers, worked out on this thread. None if it must go by the stream. */
    default List<ShardAnswer> readAtOnce(ShardRequest request) {
      return List.of();
    }
  }

  private final NodeLink node;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final StreamObserver<ShardAsk> out;
  private volatile boolean broken;
  private volatile boolean heard;
  private long lastCall;

  Pipe(NodeLink node, Opener opener) {
    this.node = node;
    this.out = opener.apply(new Answers());
  }

  boolean broken() {
    return broken;
  }

  /** Whether any answer has come. */
  boolean heard() {
    return heard;
  }

  int openCalls() {
    return calls.size();
  }

  /** Returns the call's number. The call is always ended, if only because the pipe broke. */
  synchronized long start(Call call, ShardRequest request) {
    calls.put(++lastCall, call);
    send(
        ShardAsk.newBuilder()
            .setCall(lastCall)
            .setRequest(request)
            .setCrowding(node.network().health().crowding().tell())
            .addAllRumours(node.network().health().tell()));
    if (broken) {
      endAll();
    }
    return lastCall;
  }

  void ping() {
    send(ShardAsk.newBuilder());
  }

  void makeRoom(long call) {
    if (calls.containsKey(call)) {
      send(ShardAsk.newBuilder().setCall(call));
    }
  }

  void cancel(long call) {
    if (calls.remove(call) != null) {
      send(ShardAsk.newBuilder().setCall(call).setCancel(true));
    }
  }

  /** Fails the open calls. A stream can sit out TCP's back-off long after its node is back. */
  synchronized void abandon() {
    if (!broken) {
      broken = true;
      out.onError(Status.CANCELLED.asRuntimeException());
      endAll();
    }
  }

  private synchronized void send(ShardAsk.Builder ask) {
    if (!broken) {
      out.onNext(ask.build());
    }
  }

  private void endAll() {
    for (long number : List.copyOf(calls.keySet())) {
      Call call = calls.remove(number);
      if (call != null) {
        call.failed(
            new SeqshardException(ErrorCode.UNAVAILABLE, "The connection to a node broke."));
      }
    }
  }

  private final class Answers implements StreamObserver<ShardAnswer> {
    @Override
    public void onNext(ShardAnswer answer) {
      boolean first = !heard;
      heard = true;
      node.heard(first);
      node.network().health().hear(answer.getRumoursList());
      node.network().health().crowding().hear(answer.getCrowding());
      Call call = answer.getEnd() ? calls.remove(answer.getCall()) : calls.get(answer.getCall());
      if (call != null) {
        call.answered(answer);
      }
    }

    @Override
    public void onError(Throwable error) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      // The end of an abandoned stream says nothing of the one that has replaced it.
      if (!broken) {
        broken = true;
        node.failed();
      }
      endAll();
    }
  }
}
