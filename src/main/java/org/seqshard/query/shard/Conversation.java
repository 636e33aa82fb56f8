package org.seqshard.query.shard;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardRequest;

/** The answering end of the one stream that carries all of a gateway's calls to this node. */
public final class Conversation implements StreamObserver<ShardAsk> {
  private final StreamObserver<ShardAnswer> out;
  private final BiConsumer<ShardRequest, Replies> handler;
  private final Rumours rumours;
  private final Map<Long, Replies> open = new ConcurrentHashMap<>();

  /** The handler is called on a network thread, and must not block. */
  public Conversation(
      StreamObserver<ShardAnswer> out, Rumours rumours, BiConsumer<ShardRequest, Replies> handler) {
    this.rumours = rumours;
    this.out = out;
    this.handler = handler;
  }

  @Override
  public void onNext(ShardAsk ask) {
    if (ask.getCall() == 0) {
      send(ShardAnswer.getDefaultInstance());
      return;
    }
    if (ask.hasRequest()) {
      rumours.hear(ask.getRumoursList());
      rumours.crowding().hear(ask.getCrowding());
      var replies =
          new Replies(ask.getCall(), ask.getRequest().getWindow(), this::sendWithNews, false);
      open.put(ask.getCall(), replies);
      handler.accept(ask.getRequest(), replies);
      return;
    }
    Replies replies = open.get(ask.getCall());
    if (replies != null && ask.getCancel()) {
      replies.cancel();
    } else if (replies != null) {
      replies.makeRoom();
    }
  }

  private void sendWithNews(ShardAnswer.Builder answer) {
    send(answer.addAllRumours(rumours.tell()).setCrowding(rumours.crowding().tell()).build());
  }

  private synchronized void send(ShardAnswer answer) {
    if (answer.getEnd()) {
      open.remove(answer.getCall());
    }
    try {
      out.onNext(answer);
    } catch (StatusRuntimeException gatewayGone) {
      onError(gatewayGone);
    }
  }

  @Override
  public void onError(Throwable error) {
    open.values().forEach(Replies::cancel);
  }

  /** A gateway never ends its side; the stream lasts as long as the connection. */
  @Override
  public void onCompleted() {}
}
