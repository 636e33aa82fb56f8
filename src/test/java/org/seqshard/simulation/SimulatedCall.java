package org.seqshard.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both ends of a gRPC call, so that the product's stubs and services run as they are. */
final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
  private final Connection connection;
  private final MethodDescriptor<Q, R> method;
  private final @Nullable Deadline deadline;
  private @Nullable Listener<R> caller;
  private ServerCall.@Nullable Listener<Q> service;
  private @Nullable Q request;

  SimulatedCall(Connection connection, MethodDescriptor<Q, R> method, @Nullable Deadline deadline) {
    this.connection = connection;
    this.method = method;
    this.deadline = deadline;
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    caller = listener;
    connection.add(this);
    if (deadline != null) {
      connection
          .client()
          .after(deadline.timeRemaining(NANOSECONDS), () -> end(Status.DEADLINE_EXCEEDED));
    }
    if (!method.getType().clientSendsOneMessage()) {
      connection.toServer(this::begin);
    }
  }

  @SuppressWarnings("unchecked")
  private void begin() {
    Machine server = connection.server();
    var served =
        server == null
            ? null
            : (ServerMethodDefinition<Q, R>) server.method(method.getFullMethodName());
    var answering = new Answering();
    if (served == null) {
      answering.close(Status.UNIMPLEMENTED, new Metadata());
    } else {
      service = served.getServerCallHandler().startCall(answering, new Metadata());
    }
  }

  @Override
  public void sendMessage(Q message) {
    if (method.getType().clientSendsOneMessage()) {
      request = message;
    } else {
      connection.toServer(() -> tellService(listener -> listener.onMessage(message)));
    }
  }

  @Override
  public void halfClose() {
    connection.toServer(
        () -> {
          if (request != null) {
            begin();
            tellService(listener -> listener.onMessage(request));
          }
          tellService(ServerCall.Listener::onHalfClose);
        });
  }

  private void tellService(Consumer<ServerCall.Listener<Q>> news) {
    if (service != null) {
      news.accept(service);
    }
  }

  private void endService(Consumer<ServerCall.Listener<Q>> news) {
    tellService(news);
    service = null;
  }

  @Override
  public void request(int messages) {}

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    connection.client().compute(0, () -> end(Status.CANCELLED));
  }

  private void end(Status status) {
    if (caller != null) {
      connection.toServer(() -> endService(ServerCall.Listener::onCancel));
      closed(status, new Metadata());
    }
  }

  void broke() {
    connection.client().compute(0, () -> closed(Status.UNAVAILABLE, new Metadata()));
    Machine server = connection.server();
    if (server != null) {
      server.compute(0, () -> endService(ServerCall.Listener::onCancel));
    }
  }

  private void closed(Status status, Metadata trailers) {
    Listener<R> listener = caller;
    caller = null;
    connection.remove(this);
    if (listener != null) {
      listener.onClose(status, trailers);
    }
  }

  private void received(@Nullable R message) {
    if (caller != null && message != null) {
      caller.onMessage(message);
    }
  }

  private final class Answering extends ServerCall<Q, R> {
    private @Nullable R reply;

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {
      if (method.getType().serverSendsOneMessage()) {
        reply = message;
      } else {
        connection.toClient(() -> received(message));
      }
    }

    @Override
    public void close(Status status, Metadata trailers) {
      connection.toClient(
          () -> {
            received(reply);
            closed(status, trailers);
          });
      Machine server = connection.server();
      if (server != null) {
        server.compute(0, () -> endService(ServerCall.Listener::onComplete));
      }
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method;
    }
  }
}
