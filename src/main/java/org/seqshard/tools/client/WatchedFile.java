package org.seqshard.tools.client;

import java.io.IOException;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.ProxyInputStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.text.InputFile;

/** Reports progress as a file is read, and tells a fault of the file from one of the network. */
final class WatchedFile extends ProxyInputStream {
  private final InputFile file;
  private final Progress progress;
  private long bytes;

  private WatchedFile(InputFile file, Progress progress) throws IOException {
    super(file.open());
    this.file = file;
    this.progress = progress;
  }

  /** If the reader fails, what it has read no longer counts. */
  static <T> T read(InputFile file, Progress progress, IOFunction<WatchedFile, T> reader) {
    try (var in = new WatchedFile(file, progress)) {
      try {
        return reader.apply(in);
      } catch (SeqshardException e) {
        in.takeBack();
        throw e;
      }
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  void takeBack() {
    progress.sent(-bytes);
    bytes = 0;
  }

  static SeqshardException unreadable(InputFile file, IOException cause) {
    return new SeqshardException(
        ErrorCode.BAD_INPUT, file.name() + ": cannot be read: " + cause + ".", cause);
  }

  @Override
  protected void afterRead(int length) {
    if (Thread.currentThread().isInterrupted()) {
      throw Client.interrupted(null);
    }
    if (length > 0) {
      bytes += length;
      progress.sent(length);
    }
  }

  @Override
  protected void handleIOException(IOException e) {
    throw unreadable(file, e);
  }
}
