package org.seqshard.tools.bench;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * What became of one census, and a line of the log.
 *
 * @param dueMicros since 1970, so that the logs of several machines merge
 * @param rate censuses a second that all generators offered at the time
 * @param queuedMicros the part of the latency before it had a connection
 * @param error empty for an answer
 */
public record Request(
    long dueMicros,
    int rate,
    String label,
    long latencyMicros,
    long queuedMicros,
    String node,
    int tries,
    long version,
    int rows,
    String error) {

  public static final String HEADER =
      "due_us\trate\tclass\tlatency_us\tqueued_us\tnode\ttries\tversion\trows\terror";

  static final String NEVER_SENT = "NEVER_SENT";

  /** Throws IllegalArgumentException for anything that {@link #line} did not write. */
  public static Request parse(String line) {
    List<String> cells = Splitter.on('\t').splitToList(line);
    if (cells.size() != 10) {
      throw new IllegalArgumentException("a line has 10 cells");
    }
    return new Request(
        Long.parseLong(cells.get(0)),
        Integer.parseInt(cells.get(1)),
        cells.get(2),
        Long.parseLong(cells.get(3)),
        Long.parseLong(cells.get(4)),
        cells.get(5),
        Integer.parseInt(cells.get(6)),
        Long.parseLong(cells.get(7)),
        Integer.parseInt(cells.get(8)),
        cells.get(9));
  }

  public String line() {
    return Joiner.on('\t')
        .join(
            dueMicros, rate, label, latencyMicros, queuedMicros, node, tries, version, rows, error);
  }
}
