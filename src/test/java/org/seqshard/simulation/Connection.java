package org.seqshard.simulation;

import static org.seqshard.cluster.net.Timing.HANDSHAKE;
import static org.seqshard.cluster.net.Timing.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * TCP with TLS between two processes: messages come in order, and cost both ends CPU time. The
 * costs are those measured on one-core virtual machines.
 */
final class Connection {
  private static final long MESSAGE_CPU = 100_000;
  private static final long HANDSHAKE_CPU = 6 * MILLI;
  private static final long LATENCY = 300_000;

  private final Simulation world;
  private final Machine client;
  private final @Nullable Machine server;
  private final List<SimulatedCall<?, ?>> calls = new ArrayList<>(2);
  private final long[] lastArrival = new long[2];
  private @Nullable List<Runnable> untilOpen = new ArrayList<>();
  private boolean broken;

  /** The server is null if nothing listens. */
  Connection(Simulation world, Machine client, @Nullable Machine server) {
    this.world = world;
    this.client = client;
    this.server = server;
    if (server == null) {
      reset();
      return;
    }
    client.adopt(this);
    server.adopt(this);
    carry(
        true,
        () ->
            server.compute(
                HANDSHAKE_CPU, () -> toClient(() -> client.compute(HANDSHAKE_CPU, this::open))));
    client.after(
        HANDSHAKE,
        () -> {
          if (untilOpen != null) {
            reset();
          }
        });
  }

  private void open() {
    List<Runnable> waiting = untilOpen;
    untilOpen = null;
    if (waiting != null) {
      waiting.forEach(this::toServer);
    }
  }

  boolean isOpen() {
    return untilOpen == null && !broken;
  }

  boolean isBroken() {
    return broken;
  }

  Machine client() {
    return client;
  }

  @Nullable Machine server() {
    return server;
  }

  void add(SimulatedCall<?, ?> call) {
    calls.add(call);
  }

  void remove(SimulatedCall<?, ?> call) {
    calls.remove(call);
  }

  void toServer(Runnable arrival) {
    if (untilOpen != null) {
      untilOpen.add(arrival);
    } else {
      carry(true, arrival);
    }
  }

  void toClient(Runnable arrival) {
    carry(false, arrival);
  }

  private void carry(boolean outward, Runnable arrival) {
    if (server == null) {
      return;
    }
    Machine receiver = outward ? server : client;
    int way = outward ? 0 : 1;
    (outward ? client : server)
        .compute(
            MESSAGE_CPU,
            () -> {
              lastArrival[way] = Math.max(lastArrival[way], world.now() + travelNanos());
              world.after(
                  lastArrival[way] - world.now(), () -> receiver.compute(MESSAGE_CPU, arrival));
            });
  }

  private long travelNanos() {
    long heldUp = Math.max(client.holdUpNanos(), server == null ? 0 : server.holdUpNanos());
    return heldUp + LATENCY + (long) (LATENCY * world.random().nextExponential());
  }

  void reset() {
    world.after(
        travelNanos(),
        () -> {
          broken = true;
          List.copyOf(calls).forEach(SimulatedCall::broke);
        });
  }
}
