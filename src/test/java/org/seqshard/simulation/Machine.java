package org.seqshard.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Health;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Pings;

/**
 * One process on one core, which does its tasks in turn. Its clocks drift and differ from others'.
 */
public final class Machine implements Network, Clock {
  /** Longer work gives way after this much. */
  private static final long SLICE = 2 * MILLI;

  private static final long UNNOTICED_STALL = 100 * MILLI;

  private record Task(long cpuNanos, Runnable then) {}

  private final String name;
  private final Simulation world;
  private final long offset;
  private final double rawRate;
  private final Health health = new Health(this);
  private final Queue<Task> tasks = new ArrayDeque<>();
  private final Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
  private final Map<String, Connection> outgoing = new HashMap<>();
  private final List<Connection> connections = new ArrayList<>();
  private final Deadline.Ticker ticker =
      new Deadline.Ticker() {
        @Override
        public long nanoTime() {
          return nanos();
        }
      };
  private boolean working;
  private boolean dead;
  private long pausedUntil;
  private long cutOffSince;
  private long cutOffUntil;
  private long stalledNanos;
  private double slowness = 1;
  private long cpuNanos;

  Machine(String name, Simulation world) {
    this.name = name;
    this.world = world;
    this.offset = world.random().nextLong(-1_000 * SECOND, 1_000 * SECOND);
    this.rawRate = world.random().nextDouble(0.996, 1.004);
    serve(new Pings());
  }

  public String name() {
    return name;
  }

  public void serve(BindableService service) {
    for (var method : service.bindService().getMethods()) {
      methods.put(method.getMethodDescriptor().getFullMethodName(), method);
    }
  }

  @Nullable ServerMethodDefinition<?, ?> method(String fullName) {
    return methods.get(fullName);
  }

  /** Spends the CPU time, sharing the core with other tasks, and then runs the action. */
  public void compute(long nanos, Runnable then) {
    if (!dead) {
      tasks.add(
          nanos > SLICE
              ? new Task(SLICE, () -> compute(nanos - SLICE, then))
              : new Task(nanos, then));
      workOn();
    }
  }

  private void workOn() {
    if (!working && !tasks.isEmpty()) {
      working = true;
      long nanos = (long) (tasks.element().cpuNanos * slowness);
      cpuNanos += nanos;
      world.after(nanos, this::finish);
    }
  }

  private void finish() {
    if (world.now() < pausedUntil) {
      world.after(pausedUntil - world.now(), this::finish);
    } else if (!dead) {
      tasks.remove().then.run();
      working = false;
      workOn();
    }
  }

  public long cpuNanos() {
    return cpuNanos;
  }

  /** All work takes this many times as long from now on. */
  public void slowDown(double factor) {
    slowness = factor;
  }

  public double slowness() {
    return slowness;
  }

  /** As by a signal or a collection. Its kernel still takes messages. */
  public void pause(long nanos) {
    long from = Math.max(pausedUntil, world.now());
    pausedUntil = Math.max(from, world.now() + nanos);
    stalledNanos += Math.max(0, pausedUntil - from - UNNOTICED_STALL);
  }

  /** Nothing reaches it or leaves it for this long, and nobody is told. */
  public void cutOff(long nanos) {
    cutOffSince = world.now();
    cutOffUntil = world.now() + nanos;
  }

  /** For a message that is sent now. TCP backs off for up to as long as it has tried. */
  long holdUpNanos() {
    long left = cutOffUntil - world.now();
    return left <= 0 ? 0 : left + world.random().nextLong(cutOffUntil - cutOffSince);
  }

  /** Its connections are reset, and later ones refused. */
  public void kill() {
    dead = true;
    tasks.clear();
    List.copyOf(connections).forEach(Connection::reset);
  }

  public boolean isDead() {
    return dead;
  }

  /** Whether a client would get an answer from it now. */
  public boolean isServing() {
    return !dead && world.now() >= cutOffUntil && world.now() + UNNOTICED_STALL >= pausedUntil;
  }

  void adopt(Connection connection) {
    connections.add(connection);
  }

  @Override
  public long nanos() {
    return offset + world.now();
  }

  @Override
  public long rawNanos() {
    return (long) (rawRate * world.now()) - offset;
  }

  @Override
  public long listened(long now) {
    return now - stalledNanos;
  }

  @Override
  public void after(long nanos, Runnable task) {
    world.after(nanos, () -> compute(0, task));
  }

  @Override
  public Clock clock() {
    return this;
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public Health health() {
    return health;
  }

  @Override
  public Deadline deadline(long nanos) {
    return Deadline.after(nanos, NANOSECONDS, ticker);
  }

  @Override
  public boolean isConnected(String node) {
    Connection connection = outgoing.get(node);
    return connection != null && connection.isOpen();
  }

  @Override
  public void reconnect(String node) {
    if (isConnected(node)) {
      outgoing.remove(node);
    }
  }

  @Override
  public Channel channel(String node) {
    return new Channel() {
      @Override
      public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        Connection connection =
            outgoing.compute(
                node,
                (_, known) ->
                    known == null || known.isBroken()
                        ? new Connection(world, Machine.this, world.running(node))
                        : known);
        return new SimulatedCall<>(connection, method, options.getDeadline());
      }

      @Override
      public String authority() {
        return node;
      }
    };
  }
}
