package org.seqshard.cluster.catalog.raft;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;

/** Reads Ratis's log segments without a server. */
final class LogSegments {
  private LogSegments() {}

  /**
   * Gives the reader the entries of those files that are segments, each up to its first damage.
   *
   * @return whether there was none. The torn end that a crash leaves looks like damage too.
   */
  static boolean read(List<Path> files, Consumer<LogEntryProto> reader) throws IOException {
    List<LogSegmentPath> segments =
        files.stream()
            // Ratis deletes an empty open segment as it matches it. A voter may have just made it.
            .filter(file -> file.toFile().length() > 0)
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    boolean whole = true;
    for (LogSegmentPath segment : segments) {
      // First, since the log may be growing.
      long written = writtenBytes(segment.getPath());
      var end = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisSettings.ENTRY_LIMIT,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          reader.andThen(entry -> end.addAndGet(storedBytes(entry))));
      whole &= end.get() >= written;
    }
    return whole;
  }

  /** Its length, itself and a checksum. */
  private static int storedBytes(LogEntryProto entry) {
    int size = entry.getSerializedSize();
    return CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
  }

  /**
   * Without the zeros at its end. Ratis alone would not tell that it stopped short of that: it
   * takes a length that points past the file for the log's end.
   */
  private static long writtenBytes(Path segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    int end = bytes.length;
    while (end > 0 && SegmentedRaftLogFormat.isTerminator(bytes[end - 1])) {
      end--;
    }
    return end;
  }
}
