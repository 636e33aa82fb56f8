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
    return new Request(START + n * 100_000, 10, "fresh/gene", 1000, 0, "a:1", 1, 1, 3, error);
  }

  private static Path log(Path file, int parity) throws IOException {
    var lines =
        LongStream.range(0, 300).filter(n -> n % 2 == parity).mapToObj(n -> request(n).line());
    return Files.write(file, Stream.concat(Stream.of(Request.HEADER), lines).toList());
  }

  @Test
  void generatorThatFallsBehindIsNotCreditedWithThePlannedRate() {
    var report = new Report(START);
    for (long n = 0; n <= 1000; n++) {
      long queued = n * 10_000;
      report.add(
          new Request(START + n * 10_000, 100, "fresh/gene", queued, queued, "a:1", 1, 1, 3, ""));
    }

    assertEquals(List.<Object>of(100, 50L), report.rateRow().subList(0, 2));
  }

  @Test
  void logsMergeAndFailuresCountAsInfinitelySlow(@TempDir Path folder) throws IOException {
    List<Path> logs = List.of(log(folder.resolve("odd"), 1), log(folder.resolve("even"), 0));

    Path faults =
        Files.writeString(folder.resolve("faults"), "1700000015.0 KILL db7\n\n1700000099\n");

    Report report = RequestLogs.merge(logs, RequestLogs.faults(List.of(faults)), 10).get(10);

    assertEquals("[10, 10, 1, 0, 0, 1, 1, 1, 0]", report.rateRow().toString());
    assertEquals(Map.of("OVERLOADED", 2L), report.errors());
    assertEquals(
        List.of(
            "[0-10 s, 100, 0, 0, 100, 1.00, 1.00, 1.00, 1]",
            "[10-20 s, 100, 2, 0, 100, 1.00, inf, inf, 1]",
            "[20-30 s, 100, 0, 0, 100, 1.00, 1.00, 1.00, 1]",
            "[fresh/gene, 300, 2, 0, 300, 1.00, 1.00, inf, 1]",
            "[after KILL db7 at 15 s, 100, 2, 0, 100, 1.00, inf, inf, 1]",
            "[after any fault, 100, 2, 0, 100, 1.00, inf, inf, 1]",
            "[between faults, 200, 0, 0, 200, 1.00, 1.00, 1.00, 1]",
            "[all, 300, 2, 0, 300, 1.00, 1.00, inf, 1]"),
        report.rows().stream().map(List::toString).toList());
  }
}
