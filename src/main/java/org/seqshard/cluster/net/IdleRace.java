package org.seqshard.cluster.net;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors.CheckedForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A call that is made just as its channel is sent idle can go wrong in two ways. gRPC may throw
 * from its start: this ends such a call as if the connection had broken, which every caller is
 * ready for. Or gRPC queues it and stays idle: this tells {@link Peers} whether a call may be
 * waiting so.
 */
final class IdleRace implements ClientInterceptor {
  private final AtomicInteger unanswered = new AtomicInteger();

  boolean isAnyUnanswered() {
    return unanswered.get() > 0;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new CheckedForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      protected void checkedStart(Listener<R> listener, Metadata headers) throws StatusException {
        var counted = new Counted<>(listener);
        try {
          delegate().start(counted, headers);
        } catch (IllegalStateException e) {
          counted.answered();
          throw Status.UNAVAILABLE.withDescription("Reconnecting").withCause(e).asException();
        }
      }
    };
  }

  private final class Counted<R> extends SimpleForwardingClientCallListener<R> {
    private final AtomicBoolean counts = new AtomicBoolean(true);

    Counted(ClientCall.Listener<R> listener) {
      super(listener);
      unanswered.incrementAndGet();
    }

    void answered() {
      if (counts.getAndSet(false)) {
        unanswered.decrementAndGet();
      }
    }

    @Override
    public void onHeaders(Metadata headers) {
      answered();
      super.onHeaders(headers);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      answered();
      super.onClose(status, trailers);
    }
  }
}
