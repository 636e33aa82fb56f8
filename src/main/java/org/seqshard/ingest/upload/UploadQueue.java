package org.seqshard.ingest.upload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.Workers;
import org.seqshard.ingest.transfer.Workspace;

/** Lets a node read a few uploads at a time, and refuses those that would wait long. */
public final class UploadQueue implements AutoCloseable {
  /** Two on one core, so that a slow sender leaves it busy; at most as many as the heap holds. */
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private static final int MOST_WAITING = 32;

  private final Workers workers = new Workers("upload", AT_ONCE);
  private final Semaphore places = new Semaphore(AT_ONCE + MOST_WAITING);
  private final LongSupplier keptFree;

  /** Uploads may stay for hours, so like stored files they leave so many bytes of the disk free. */
  public UploadQueue(LongSupplier keptFree) {
    this.keptFree = keptFree;
  }

  Workspace workspaceIn(Path folder) {
    var workspace = Workspace.within(folder);
    workspace.store().keepFree(keptFree);
    return workspace;
  }

  interface Work<T> {
    T run(Workspace workspace) throws IOException;
  }

  /** Gives the work a new workspace in a folder, which is deleted if it fails. */
  <T> T admit(Path folder, Work<T> work) {
    if (!places.tryAcquire()) {
      throw new SeqshardException(
          ErrorCode.OVERLOADED, "This node is busy with other uploads. Try again, or try another.");
    }
    try {
      return workers.run(() -> inWorkspace(folder, work));
    } finally {
      places.release();
    }
  }

  private <T> T inWorkspace(Path folder, Work<T> work) throws IOException {
    var workspace = workspaceIn(folder);
    try {
      return BulkMemory.OF_HEAP.once(() -> work.run(workspace));
    } catch (IOException | RuntimeException | Error e) {
      workspace.close();
      throw e;
    }
  }

  @Override
  public void close() {
    workers.close();
  }
}
