package org.seqshard.replica;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.store.FileStore;
import org.seqshard.store.StoredFile;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Recipe;

/**
 * Merges suffix runs that another replica has merged too. That takes less CPU than copying the
 * result, and no network. A file is named by its content, so the name shows that both made the
 * same.
 */
final class Remakes {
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
}
