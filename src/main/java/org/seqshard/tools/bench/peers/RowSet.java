package org.seqshard.tools.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** A digest of lines that does not depend on their order. */
record RowSet(long rows, long hash) {
  static final RowSet NONE = new RowSet(0, 0);

  static RowSet of(Stream<String> lines) {
    LongSummaryStatistics hashes =
        lines
            .map(line -> line.getBytes(UTF_8))
            .mapToLong(line -> hash(line, line.length))
            .summaryStatistics();
    return new RowSet(hashes.getCount(), hashes.getSum());
  }

  static long hash(byte[] line, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(line, 0, length).asLong();
  }

  void require(RowSet peers, String work) {
    if (!equals(peers)) {
      throw new IllegalStateException(
          "Wrong answer for %s: our %d rows are not the baseline's %d."
              .formatted(work, rows, peers.rows));
    }
  }
}
