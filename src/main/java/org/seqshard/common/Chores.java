package org.seqshard.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that is done again and again. No failure ends a chore or holds up another, and one that
 * lasts is reported. Each has a platform thread, since it may wait for the disk. Thread-safe.
 */
public final class Chores implements AutoCloseable {
  /** For waits: it does not follow when the date is set, and so tells no date. */
  public static final InstantSource STEADY_CLOCK = () -> Instant.EPOCH.plusNanos(System.nanoTime());

  /** Longer than an election takes. */
  static final Duration LASTING = Duration.ofSeconds(10);

  private static final Duration STOP_WITHIN = Duration.ofSeconds(2);

  private final InstantSource clock;
  private final Logger log;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final Map<String, Failure> failures = new ConcurrentSkipListMap<>();
  private volatile boolean closed;

  private record Failure(Instant since, boolean lasts, boolean logged, String message) {}

  public Chores(InstantSource clock) {
    this(clock, LoggerFactory.getLogger(Chores.class));
  }

  Chores(InstantSource clock, Logger log) {
    this.clock = clock;
    this.log = log;
  }

  /** The name says what the chore is at, as in "cleaning up". */
  public void repeat(String name, Duration pause, Runnable chore) {
    repeat(
        name,
        Thread.NORM_PRIORITY,
        pause,
        () -> {
          chore.run();
          return pause;
        });
  }

  /** Each step says how long to wait for the next. One that fails waits for the pause. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  public void repeat(String name, int priority, Duration pause, Supplier<Duration> step) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              Thread.sleep(attempt(name, step, pause));
            }
          } catch (InterruptedException _) {
            // The node is stopping.
          }
        };
    threads.add(Thread.ofPlatform().daemon().priority(priority).name(name).start(loop));
  }

  Duration attempt(String name, Supplier<Duration> step, Duration afterFailure) {
    try {
      Duration wait = step.get();
      failures.remove(name);
      return wait;
    } catch (RuntimeException | Error e) {
      if (!closed) {
        note(name, e);
      }
      return afterFailure;
    }
  }

  private void note(String name, Throwable cause) {
    Instant now = clock.instant();
    Failure before = failures.get(name);
    Instant since = before == null ? now : before.since;
    boolean lasts = !now.isBefore(since.plus(LASTING));
    boolean logged = before != null && before.logged;
    String message = cause.toString();
    if (cause instanceof SeqshardException foreseen) {
      message = String.valueOf(foreseen.getMessage());
      // The catalog itself logs what it waits for.
      if (lasts && !logged && foreseen.code() != ErrorCode.NO_QUORUM) {
        log.warn("Failed at {}, which will be tried again: {}", name, message);
        logged = true;
      }
    } else if (before == null || (lasts && !logged)) {
      log.warn("Failed at {}, which will be tried again", name, cause);
      logged = lasts;
    }
    failures.put(name, new Failure(since, lasts, logged, message));
  }

  /** The chores that have done nothing but fail for a while, in a line each. */
  public List<String> problems() {
    return failures.entrySet().stream()
        .filter(failure -> failure.getValue().lasts)
        .map(failure -> "keeps failing at " + failure.getKey() + ": " + failure.getValue().message)
        .toList();
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_WITHIN));
  }
}
