package org.seqshard.cluster.net;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors.CheckedForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;

/**
 * gRPC throws from the start of a call that was made just as its channel was sent idle. This ends
 * such a call as if the connection had broken, which every caller is ready for.
 */
final class IdleRace implements ClientInterceptor {
  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new CheckedForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      protected void checkedStart(Listener<R> listener, Metadata headers) throws StatusException {
        try {
          delegate().start(listener, headers);
        } catch (IllegalStateException e) {
          throw Status.UNAVAILABLE.withDescription("Reconnecting").withCause(e).asException();
        }
      }
    };
  }
}
