package org.seqshard.formats.output;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Gathers cells for a stream without the locks and strings of the standard writers. */
final class TextBuffer {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int FIRST_BYTES = 1 << 12;
  private static final int MOST_BYTES = 1 << 18;

  private final OutputStream out;
  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;

  TextBuffer(OutputStream out) {
    this.out = out;
  }

  void add(byte b) throws IOException {
    reserve(1);
    bytes[size++] = b;
  }

  void add(String text) throws IOException {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    reserve(utf8.length);
    System.arraycopy(utf8, 0, bytes, size, utf8.length);
    size += utf8.length;
  }

  /** Adds the first so many {@link Snippets}. */
  void addSnippets(long[] snippets, int count) throws IOException {
    reserve(count * Snippets.BYTES + 1);
    byte[] target = bytes;
    int end = size;
    for (int i = 0; i < count; i++) {
      long snippet = snippets[i];
      WORDS.set(target, end, snippet);
      end += Snippets.bytes(snippet);
    }
    size = end;
  }

  private void reserve(int wanted) throws IOException {
    if (size + wanted > bytes.length) {
      drain();
      // Most results are small, and should not pay for clearing a large buffer.
      if (bytes.length < Math.max(wanted, MOST_BYTES)) {
        bytes = new byte[Math.max(wanted, Math.min(MOST_BYTES, 4 * bytes.length))];
      }
    }
  }

  void drain() throws IOException {
    out.write(bytes, 0, size);
    size = 0;
  }
}
