package org.seqshard.cluster.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Recipe;

/**
 * Merges suffix runs that another replica has merged too. That takes less CPU than copying the
 * result, and no network. A file is named by its content, so the name shows that both made the
 * same.
 */
final class Remakes {
  /** About ten times what merging a byte takes. */
  private static final long MOST_DELAY_NANOS_A_BYTE = 100;

  private final FileStore store;
  private final Semaphore turn = new Semaphore(1, true);

  Remakes(FileStore store) {
    this.store = store;
  }

  /** A busy virtual thread would hold up every request on its carrier. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  static void startThread(Runnable work) {
    Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY).name("remake").start(work);
  }

  void make(Recipe recipe) {
    turn.acquireUninterruptibly();
    try {
      stagger(recipe.getOutput().getBytes());
      List<StoredFile> inputs = store.open(recipe.getInputsList());
      Optional<FileRef> made = SuffixRuns.merge(inputs, recipe.getLow(), recipe.getHigh(), store);
      if (!made.equals(Optional.of(recipe.getOutput()))) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE,
            "A merge did not give file " + recipe.getOutput().getName() + ".");
      }
    } finally {
      turn.release();
    }
  }

  /** All replicas are asked at the same moment, but a query should find most of them idle. */
  private static void stagger(long bytes) {
    if (Foreground.isBusy()) {
      long most = bytes * MOST_DELAY_NANOS_A_BYTE / Runtime.getRuntime().availableProcessors();
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(ThreadLocalRandom.current().nextLong(most + 1)));
    }
  }
}
