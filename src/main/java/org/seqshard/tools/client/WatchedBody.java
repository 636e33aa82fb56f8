package org.seqshard.tools.client;

import com.google.common.math.LongMath;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow.Subscriber;
import java.util.concurrent.Flow.Subscription;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A request's body that tells whether its connection still takes bytes. */
final class WatchedBody implements BodyPublisher {
  private final BodyPublisher body;
  private final AtomicLong wanted = new AtomicLong();
  private final AtomicBoolean moved = new AtomicBoolean();
  private volatile boolean ended;

  WatchedBody(BodyPublisher body) {
    this.body = body;
  }

  /** Whether the connection has taken bytes since the last look, or waits for their source. */
  boolean isMoving() {
    return moved.getAndSet(false) || (!ended && wanted.get() > 0);
  }

  @Override
  public long contentLength() {
    return body.contentLength();
  }

  @Override
  public void subscribe(Subscriber<? super ByteBuffer> connection) {
    body.subscribe(
        new Subscriber<>() {
          @Override
          public void onSubscribe(Subscription source) {
            connection.onSubscribe(counting(source));
          }

          @Override
          public void onNext(ByteBuffer bytes) {
            wanted.decrementAndGet();
            moved.set(true);
            connection.onNext(bytes);
          }

          @Override
          public void onError(Throwable failure) {
            ended = true;
            connection.onError(failure);
          }

          @Override
          public void onComplete() {
            ended = true;
            connection.onComplete();
          }
        });
  }

  private Subscription counting(Subscription source) {
    return new Subscription() {
      @Override
      public void request(long buffers) {
        wanted.accumulateAndGet(buffers, LongMath::saturatedAdd);
        source.request(buffers);
      }

      @Override
      public void cancel() {
        ended = true;
        source.cancel();
      }
    };
  }
}
