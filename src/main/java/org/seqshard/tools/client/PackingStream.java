package org.seqshard.tools.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.PackedFasta;

/** A FASTA file, packed by another thread as it is read. A fault of the file ends the reading. */
final class PackingStream extends InputStream {
  private static final int PIECES_AHEAD = 4;

  /** An empty piece is the end. */
  private final BlockingQueue<byte[]> pieces = new ArrayBlockingQueue<>(PIECES_AHEAD);

  private final Thread packer;
  private volatile @Nullable Throwable failure;
  private ByteBuffer piece = ByteBuffer.allocate(0);
  private boolean ended;

  PackingStream(InputStream fasta, String fileName) {
    this.packer = Thread.ofPlatform().daemon().start(() -> pack(fasta, fileName));
  }

  private void pack(InputStream fasta, String fileName) {
    try {
      PackedFasta.write(fasta, fileName, this::put);
      put(new byte[0]);
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      pieces.clear();
      pieces.add(new byte[0]);
    }
  }

  private void put(byte[] bytes) {
    try {
      pieces.put(bytes);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(piece.get()) : -1;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    int done = 0;
    while (done < length && fill()) {
      int step = Math.min(length - done, piece.remaining());
      piece.get(into, from + done, step);
      done += step;
    }
    return done == 0 && length > 0 ? -1 : done;
  }

  private boolean fill() throws IOException {
    if (!ended && !piece.hasRemaining()) {
      try {
        piece = ByteBuffer.wrap(pieces.take());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      ended = !piece.hasRemaining();
    }
    Throwable thrown = failure;
    if (thrown != null) {
      Throwables.throwIfInstanceOf(thrown, SeqshardException.class);
      throw new IOException(thrown);
    }
    return !ended;
  }

  /** Returns once the file is no longer read. */
  @Override
  public void close() {
    packer.interrupt();
    Uninterruptibles.joinUninterruptibly(packer);
  }
}
