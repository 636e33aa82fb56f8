package org.seqshard.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.PackedFasta;

/** A FASTA file, packed by another thread as it is read. A fault of the file ends the reading. */
final class PackingStream extends ProxyInputStream {
  private final Thread packer;
  private volatile @Nullable Throwable failure;

  PackingStream(InputStream fasta, String fileName) throws IOException {
    this(fasta, fileName, Pipe.open());
  }

  private PackingStream(InputStream fasta, String fileName, Pipe pipe) {
    super(Channels.newInputStream(pipe.source()));
    OutputStream out = Channels.newOutputStream(pipe.sink());
    this.packer = Thread.ofPlatform().daemon().start(() -> pack(fasta, fileName, out));
  }

  private void pack(InputStream fasta, String fileName, OutputStream out) {
    try (out) {
      // The failure must be there to see before the reader sees the end.
      try {
        PackedFasta.write(fasta, fileName, out);
      } catch (IOException | RuntimeException | Error e) {
        failure = e;
      }
    } catch (IOException e) {
      failure = e;
    }
  }

  @Override
  protected void afterRead(int bytes) throws IOException {
    Throwable thrown = failure;
    if (thrown instanceof SeqshardException ofFile) {
      throw ofFile;
    } else if (thrown != null) {
      throw new IOException(thrown);
    }
  }

  /** Returns once the file is no longer read. */
  @Override
  public void close() throws IOException {
    super.close();
    Uninterruptibles.joinUninterruptibly(packer);
  }
}
