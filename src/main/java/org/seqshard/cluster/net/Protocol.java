package org.seqshard.cluster.net;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertificateException;

/** Keeps builds apart whose calls mean different things, and says why a node cannot be called. */
final class Protocol implements ClientInterceptor, ServerInterceptor {
  /** Raised with each change to the calls that an older build could misread. 0.1.0 names none. */
  private static final String NUMBER = "3";

  static final Metadata.Key<String> KEY =
      Metadata.Key.of("seqshard-protocol", Metadata.ASCII_STRING_MARSHALLER);

  private static final String UPGRADE =
      "Different releases cannot share a cluster: stop all nodes, then start them with the newer.";

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (NUMBER.equals(headers.get(KEY))) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.FAILED_PRECONDITION.withDescription(
            "it runs another release of seqshard. " + UPGRADE),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        headers.put(KEY, NUMBER);
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                super.onClose(explained(status), trailers);
              }
            },
            headers);
      }
    };
  }

  private static Status explained(Status status) {
    // 0.1.0 says so of any call that lacks its own header, even after the certificates agreed.
    if (status.getCode() == Status.Code.UNAUTHENTICATED) {
      return Status.FAILED_PRECONDITION.withDescription("it runs seqshard 0.1.0. " + UPGRADE);
    }
    if (status.getCause() != null) {
      for (Throwable cause : Throwables.getCausalChain(status.getCause())) {
        if (cause instanceof NotSslRecordException) {
          return status.withDescription(
              "it is no node's peer port, or runs seqshard 0.1.0 without TLS. " + UPGRADE);
        }
        if (cause instanceof CertificateException) {
          return status.withDescription("it has another cluster secret.");
        }
      }
    }
    return status;
  }
}
