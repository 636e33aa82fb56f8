package org.seqshard.tools.bench;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.List;

/**
 * What became of one census, and a line of the log.
 *
 * @param dueMicros since 1970, so that the logs of several machines merge
 * @param rate censuses a second that all generators offered at the time
 * @param error empty for an answer
 */
public record Request(
    long dueMicros,
    int rate,
    String label,
    long latencyMicros,
    String node,
    int tries,
    long version,
    int rows,
    String error) {

  public static final String HEADER =
      "due_us\trate\tclass\tlatency_us\tnode\ttries\tversion\trows\terror";

  /** Throws IllegalArgumentException for anything that {@link #line} did not write. */
  public static Request parse(String line) {
    List<String> cells = Splitter.on('\t').splitToList(line);
    if (cells.size() != 9) {
      throw new IllegalArgumentException("a line has 9 cells");
    }
    return new Request(
        Long.parseLong(cells.get(0)),
        Integer.parseInt(cells.get(1)),
        cells.get(2),
        Long.parseLong(cells.get(3)),
        cells.get(4),
        Integer.parseInt(cells.get(5)),
        Long.parseLong(cells.get(6)),
        Integer.parseInt(cells.get(7)),
        cells.get(8));
  }

  public String line() {
    return Joiner.on('\t')
        .join(dueMicros, rate, label, latencyMicros, node, tries, version, rows, error);
  }
}
