package org.seqshard.cluster.catalog.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.seqshard.wire.Forecast;

/**
 * When this node shows each epoch, should it be asked as a voter. It must start only once the node
 * has caught up, and it then shows nothing for one delay, which keeps the last run's promises.
 * Thread-safe.
 */
public final class Timeline {
  private final LongSupplier clock;
  private final List<Step> steps = new ArrayList<>();
  private long delayNanos;
  private long promisedNanos;

  private record Step(long epoch, long atNanos) {}

  public Timeline(LongSupplier nanoClock) {
    this.clock = nanoClock;
    this.promisedNanos = clock.getAsLong();
  }

  public synchronized void learn(long epoch, long delayNanos) {
    this.delayNanos = delayNanos;
    if (steps.isEmpty() || epoch > steps.getLast().epoch()) {
      long now = clock.getAsLong();
      steps.add(new Step(epoch, promise(now)));
      dropPast(now);
    }
  }

  public synchronized Forecast forecast() {
    long now = clock.getAsLong();
    dropPast(now);
    var forecast = Forecast.newBuilder().setHorizonNanos(promise(now) - now);
    for (Step step : steps) {
      forecast
          .addStepsBuilder()
          .setEpoch(step.epoch())
          .setInNanos(Math.max(0, step.atNanos() - now));
    }
    return forecast.build();
  }

  /** The delay shrinks with the cluster, but a promise made stands. */
  private long promise(long now) {
    promisedNanos = now + Math.max(delayNanos, promisedNanos - now);
    return promisedNanos;
  }

  private void dropPast(long now) {
    while (steps.size() > 1 && steps.get(1).atNanos() - now <= 0) {
      steps.removeFirst();
    }
  }
}
