package org.seqshard.server;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;

/** Keeps other processes out of a folder until it is closed or this process dies. */
public final class FolderLock implements Closeable {
  private final FileChannel file;

  /**
   * Makes the folder if it is missing. Waits a while, as a killed holder takes time to go. One that
   * waits for a disk can take any time, so the failure is one that may pass.
   */
  public FolderLock(Path folder, Duration patience) throws IOException {
    file = OwnerOnly.open(OwnerOnly.ownFolder(folder).resolve("lock"));
    if (!Patience.await(patience, () -> file.tryLock() != null)) {
      file.close();
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "Another seqshard process is using " + folder + ".");
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
