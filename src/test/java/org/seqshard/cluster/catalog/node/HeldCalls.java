package org.seqshard.cluster.catalog.node;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.cluster.net.SteppedClock;
import org.seqshard.wire.PresenceGrpc;

/** Peers with no sockets, whose calls stay open until the test ends them. */
final class HeldCalls extends Peers {
  final List<String> called = new ArrayList<>();
  final List<String> reconnected = new ArrayList<>();
  final Set<String> connected = new HashSet<>();
  private final Map<String, ClientCall.Listener<?>> open = new HashMap<>();

  private final Clock clock;

  HeldCalls(LongSupplier listening) {
    super(new Security(Tokens.generate()));
    this.clock = new SteppedClock(listening);
  }

  @Override
  public Clock clock() {
    return clock;
  }

  @SuppressWarnings("unchecked")
  void answer(String node, Object reply) {
    var listener = (ClientCall.Listener<Object>) Objects.requireNonNull(open.remove(node));
    listener.onMessage(reply);
    listener.onClose(Status.OK, new Metadata());
  }

  /** Does nothing if no call to the node is open. */
  void fail(String node) {
    var listener = open.remove(node);
    if (listener != null) {
      listener.onClose(Status.UNAVAILABLE, new Metadata());
    }
  }

  @Override
  public boolean isConnected(String node) {
    return connected.contains(node);
  }

  @Override
  public void reconnect(String node) {
    reconnected.add(node);
  }

  @Override
  public Channel channel(String node) {
    return new Channel() {
      @Override
      public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new Held<>(node, method.equals(PresenceGrpc.getPingMethod()));
      }

      @Override
      public String authority() {
        return node;
      }
    };
  }

  private final class Held<Q, R> extends ClientCall<Q, R> {
    private final String node;

    private final boolean isPing;

    Held(String node, boolean isPing) {
      this.isPing = isPing;
      this.node = node;
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      if (!isPing) {
        called.add(node);
        open.put(node, listener);
      }
    }

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }
}
