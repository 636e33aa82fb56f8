package org.seqshard.server.http;

import io.helidon.webserver.ServerConnectionException;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * The body of a reply. It is held back until it is whole or outgrows the buffer, so that a short
 * answer takes one write and a failure in it can still be reported with its status.
 */
final class ReplyStream extends OutputStream {
  /** A census of 9,000 samples fits. */
  private static final int HELD_BYTES = 256 << 10;

  private final ServerResponse response;
  private final Cancellation cancellation;
  private final Runnable beforeStreaming;
  private final Thread writer = Thread.currentThread();
  private byte[] held = new byte[0];
  private int heldBytes;
  private long bytes;
  private @Nullable OutputStream chunks;
  private boolean started;
  private boolean writing;
  private boolean interrupted;
  private long writingSinceNanos;

  private interface Write {
    void run() throws IOException;
  }

  ReplyStream(ServerResponse response, Cancellation cancellation, Runnable beforeStreaming) {
    this.response = response;
    this.cancellation = cancellation;
    this.beforeStreaming = beforeStreaming;
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] source, int from, int length) {
    bytes += length;
    boolean worthAChunk = started && length > HELD_BYTES / 2;
    if (heldBytes + length > HELD_BYTES || (worthAChunk && heldBytes > 0)) {
      sendChunk(held, 0, heldBytes);
      heldBytes = 0;
    }
    if (length > HELD_BYTES || worthAChunk) {
      sendChunk(source, from, length);
      return;
    }
    if (heldBytes + length > held.length) {
      held = Arrays.copyOf(held, Math.clamp(2L * held.length, heldBytes + length, HELD_BYTES));
    }
    System.arraycopy(source, from, held, heldBytes, length);
    heldBytes += length;
  }

  /** Ends the body as whole. Closing does not, since writers close their stream on failure too. */
  void finish() {
    if (started) {
      sendChunk(held, 0, heldBytes);
      toSocket(() -> chunks().close());
    } else {
      toSocket(() -> response.send(held, 0, heldBytes));
    }
  }

  private void sendChunk(byte[] source, int from, int length) {
    if (!started) {
      beforeStreaming.run();
    }
    toSocket(
        () -> {
          chunks().write(source, from, length);
          // Helidon holds the first chunk back, status and all, in case it is the only one.
          chunks().flush();
        });
  }

  private OutputStream chunks() {
    if (chunks == null) {
      chunks = response.outputStream();
    }
    return chunks;
  }

  private void toSocket(Write write) {
    cancellation.check();
    started = true;
    setWriting(true);
    try {
      write.run();
    } catch (IOException | UncheckedIOException | ServerConnectionException e) {
      cancellation.check();
      throw new SeqshardException(ErrorCode.CANCELLED, Exchange.CLIENT_LEFT, e);
    } finally {
      setWriting(false);
    }
  }

  private synchronized void setWriting(boolean now) {
    if (interrupted) {
      // The write may have ended by itself, and Helidon would fail the connection's next request.
      var _ = Thread.interrupted();
      interrupted = false;
    }
    writing = now;
    writingSinceNanos = System.nanoTime();
  }

  synchronized boolean blockedFor(Duration time) {
    return writing && System.nanoTime() - writingSinceNanos > time.toNanos();
  }

  /** An interrupt closes the socket, which is the only way out of a write that nobody reads. */
  synchronized void breakBlockedWrite() {
    if (writing) {
      interrupted = true;
      writer.interrupt();
    }
  }

  /** Whether the status may have been sent. */
  boolean started() {
    return started;
  }

  long bytes() {
    return bytes;
  }
}
