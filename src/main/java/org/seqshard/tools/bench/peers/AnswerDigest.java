package org.seqshard.tools.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import org.seqshard.tools.synth.Cohort;

/**
 * Digests a TSV answer as it arrives, and times itself. It keeps no rows, since the collector's
 * work on them could not be told from the client's.
 */
final class AnswerDigest extends OutputStream {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int MAX_LINE_BYTES = 1024;

  private final byte[] endSample;
  private final byte[] line = new byte[MAX_LINE_BYTES];
  private int lineBytes;
  private long lines;
  private long digested;
  private long hash;
  private long cpuNanos;

  /** Rows start with their sample. Those of later samples than the first so many are counted. */
  AnswerDigest(int samples) {
    this.endSample = Cohort.name(samples).getBytes(UTF_8);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    long start = THREADS.getCurrentThreadCpuTime();
    for (int i = from; i < from + length; i++) {
      if (bytes[i] == '\n') {
        endLine();
      } else {
        line[lineBytes++] = bytes[i];
      }
    }
    cpuNanos += THREADS.getCurrentThreadCpuTime() - start;
  }

  private void endLine() {
    boolean header = lines++ == 0;
    if (!header && Arrays.compare(line, 0, lineBytes, endSample, 0, endSample.length) < 0) {
      digested++;
      hash += RowSet.hash(line, lineBytes);
    }
    lineBytes = 0;
  }

  RowSet digested() {
    return new RowSet(digested, hash);
  }

  /** Of all samples. */
  long rows() {
    return lines - 1;
  }

  double cpuSeconds() {
    return cpuNanos / 1e9;
  }
}
