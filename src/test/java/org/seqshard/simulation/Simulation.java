package org.seqshard.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines and their network on one thread and in simulated nanoseconds. All chance comes from the
 * seed, so a run can be repeated exactly.
 */
public final class Simulation {
  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private final Map<String, Machine> machines = new HashMap<>();
  private final RandomGenerator random;
  private long now;
  private long scheduled;
  private long trace;

  public Simulation(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public long now() {
    return now;
  }

  public RandomGenerator random() {
    return random;
  }

  /** A hash of when everything has happened so far. */
  public long trace() {
    return trace;
  }

  /** A new process under this name. Any earlier one is killed. */
  public Machine start(String name) {
    var machine = new Machine(name, this);
    Machine earlier = machines.put(name, machine);
    if (earlier != null) {
      earlier.kill();
    }
    return machine;
  }

  @Nullable Machine running(String name) {
    Machine machine = machines.get(name);
    return machine == null || machine.isDead() ? null : machine;
  }

  /** Runs the action outside any machine, so that no fault touches it. */
  public void after(long nanos, Runnable action) {
    events.add(new Event(now + Math.max(0, nanos), scheduled++, action));
  }

  /** Runs the action at random moments, this far apart on average, while it returns true. */
  public void atRandom(double meanGapNanos, BooleanSupplier action) {
    after(
        (long) (meanGapNanos * random.nextExponential()),
        () -> {
          if (action.getAsBoolean()) {
            atRandom(meanGapNanos, action);
          }
        });
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Returns whether the condition came to hold within the limit. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long end = now + limitNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().at > end) {
        now = end;
        return false;
      }
      Event next = events.remove();
      now = next.at;
      trace = 31 * trace + (next.at ^ next.order);
      next.action.run();
    }
    return true;
  }
}
