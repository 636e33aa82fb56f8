package org.seqshard.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final long START = 1_700_000_000_000_000L;

  /** Ten a second for 30 s. Two fail just after second 15, and the others take 1 ms. */
  private static Request request(long n) {
    String error = n == 151 || n == 152 ? "OVERLOADED" : "";
    return new Request(START + n * 100_000, 10, "fresh/gene", 1000, "a:1", 1, 1, 3, error);
  }

  private static Path log(Path file, int parity) throws IOException {
    var lines =
        LongStream.range(0, 300).filter(n -> n % 2 == parity).mapToObj(n -> request(n).line());
    return Files.write(file, Stream.concat(Stream.of(Request.HEADER), lines).toList());
  }

  @Test
  void logsMergeAndFailuresCountAsInfinitelySlow(@TempDir Path folder) throws IOException {
    List<Path> logs = List.of(log(folder.resolve("odd"), 1), log(folder.resolve("even"), 0));

    Report report = RequestLogs.merge(logs, List.of(START + 15_000_000)).get(10);

    assertEquals(Map.of("OVERLOADED", 2L), report.errors());
    assertEquals(
        List.of(
            "[0-10 s, 100, 0, 0, 100, 1.00, 1.00, 1.00]",
            "[10-20 s, 100, 2, 0, 100, 1.00, inf, inf]",
            "[20-30 s, 100, 0, 0, 100, 1.00, 1.00, 1.00]",
            "[fresh/gene, 300, 2, 0, 300, 1.00, 1.00, inf]",
            "[after fault at 15 s, 100, 2, 0, 100, 1.00, inf, inf]",
            "[between faults, 200, 0, 0, 200, 1.00, 1.00, 1.00]",
            "[all, 300, 2, 0, 300, 1.00, 1.00, inf]"),
        report.rows().stream().map(List::toString).toList());
  }
}
