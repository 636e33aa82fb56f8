package org.seqshard.tools.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * How a generator sends its traffic.
 *
 * @param rates censuses a second from all generators together, for one step after another
 * @param warmUp traffic at the start of each step, checked but not reported
 * @param measured the rest of each step
 * @param connections of all generators together
 * @param patience the silence after which a node's health is checked, and the time allowed for that
 * @param checkedSamples how many samples are drawn to check the counts
 * @param seed decides the motifs and the drawn samples
 */
public record Schedule(
    List<Integer> rates,
    Duration warmUp,
    Duration measured,
    int connections,
    Duration patience,
    int checkedSamples,
    long seed,
    Share share) {
  public static final int USUAL_CONNECTIONS = 260;
  public static final int USUAL_PATIENCE_MILLIS = 150;
  public static final int USUAL_CHECKED_SAMPLES = 8;

  /**
   * A generator's part in a run: of the censuses and of the connections, those whose number leaves
   * this index when divided by the number of generators.
   *
   * @param start when the first census is due, if not as soon as the connections are open
   */
  public record Share(int index, int generators, Optional<Instant> start) {
    public static final Share ALL = new Share(0, 1, Optional.empty());

    long number(long own) {
      return own * generators + index;
    }
  }

  /** The place of one census in the run. */
  record Slot(int rate, long sinceStartNanos, boolean measured) {}

  long requests() {
    return rates.stream().mapToLong(this::requestsOfStep).sum();
  }

  private long requestsOfStep(int rate) {
    return rate * warmUp.plus(measured).toSeconds();
  }

  long stepStartNanos(int step) {
    return step * warmUp.plus(measured).toNanos();
  }

  /** For a number below {@link #requests}. */
  Slot slot(long number) {
    long inStep = number;
    int step = 0;
    while (inStep >= requestsOfStep(rates.get(step))) {
      inStep -= requestsOfStep(rates.get(step++));
    }
    int rate = rates.get(step);
    return new Slot(
        rate,
        stepStartNanos(step) + (long) (inStep * 1e9 / rate),
        inStep >= rate * warmUp.toSeconds());
  }
}
