package org.seqshard.tools.client;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.ProxyInputStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.text.InputFile;

/** Reports progress as a file is read, and tells a fault of the file from one of the network. */
final class WatchedFile extends ProxyInputStream {
  private final InputFile file;
  private final BytesRead count;

  private WatchedFile(InputFile file, BytesRead count) throws IOException {
    super(file.open());
    this.file = file;
    this.count = count;
  }

  static <T> T read(InputFile file, BytesRead count, IOFunction<InputStream, T> reader) {
    try (var in = new WatchedFile(file, count)) {
      return reader.apply(in);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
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
      count.accept(length);
    }
  }

  @Override
  protected void handleIOException(IOException e) {
    throw unreadable(file, e);
  }
}
