package org.seqshard.formats.output;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Passes an Arrow stream on so that, wherever it is cut between two writes, it ends inside a
 * message. Readers take a stream that stops between messages for a whole one. Messages are
 * multiples of eight bytes long, so what has been passed on is always one byte short of such.
 */
public final class UnalignedStream extends OutputStream {
  private static final int STEP = 8;

  private final OutputStream out;
  private final byte[] held = new byte[STEP];
  private int heldBytes;
  private int step = STEP - 1;

  public UnalignedStream(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int b) throws IOException {
    held[heldBytes++] = (byte) b;
    if (heldBytes == step) {
      out.write(held, 0, step);
      heldBytes = 0;
      step = STEP;
    }
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    int at = from;
    int end = from + length;
    while (at < end) {
      int whole = (end - at) / STEP * STEP;
      if (heldBytes == 0 && step == STEP && whole > 0) {
        out.write(bytes, at, whole);
        at += whole;
      } else {
        write(bytes[at++]);
      }
    }
  }

  /** Passes on the rest of a stream that is whole. */
  public void finish() throws IOException {
    out.write(held, 0, heldBytes);
    heldBytes = 0;
  }
}
