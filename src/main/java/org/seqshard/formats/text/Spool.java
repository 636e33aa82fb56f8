package org.seqshard.formats.text;

import com.carrotsearch.hppc.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.IOUtils;

/**
 * Sorts the bytes of one file into parts in a single pass. They rest in a temporary file that only
 * its owner can read and that goes when the last part is dropped, or with the process.
 */
public final class Spool {
  private final RandomAccessFile file;
  private final OutputStream out;
  private final Map<String, LongArrayList> boundsByPart = new LinkedHashMap<>();
  private long size;

  public Spool() throws IOException {
    Path path = Files.createTempFile("seqshard-split", null);
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.delete(path);
    out = new BufferedOutputStream(Channels.newOutputStream(file.getChannel()), 1 << 16);
  }

  public void append(String part, byte[] bytes, int from, int to) throws IOException {
    LongArrayList bounds = boundsByPart.computeIfAbsent(part, _ -> new LongArrayList());
    if (bounds.isEmpty() || bounds.get(bounds.size() - 1) != size) {
      bounds.add(size, size);
    }
    out.write(bytes, from, to - from);
    size += to - from;
    bounds.set(bounds.size() - 1, size);
  }

  /** In order of first appearance. */
  public Set<String> parts() {
    return boundsByPart.keySet();
  }

  /** A part as it stands; empty if nothing was appended to it. */
  public InputFile part(String part, String fileName) throws IOException {
    out.flush();
    long[] bounds = boundsByPart.getOrDefault(part, new LongArrayList()).toArray();
    long bytes = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      bytes += bounds[i + 1] - bounds[i];
    }
    return new InputFile(fileName, bytes, () -> new PartStream(bounds.clone()));
  }

  /** Avoids the channel, which one reader's interruption would close for all. */
  private final class PartStream extends InputStream {
    private final long[] unread;
    private int piece;

    PartStream(long[] bounds) {
      this.unread = bounds;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return IOUtils.read(this, one) == 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      while (piece < unread.length && unread[piece] == unread[piece + 1]) {
        piece += 2;
      }
      if (piece == unread.length) {
        return -1;
      }
      int wanted = (int) Math.min(length, unread[piece + 1] - unread[piece]);
      synchronized (file) {
        file.seek(unread[piece]);
        file.readFully(into, offset, wanted);
      }
      unread[piece] += wanted;
      return wanted;
    }
  }
}
