package org.seqshard.cluster.catalog.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit a catalog. It syncs before it acknowledges by default. */
final class RatisSettings {
  /** Long, since no query waits for an election and a busy node should not cause one. */
  static final Duration LONGEST_ELECTION_TIMEOUT = Duration.ofSeconds(4);

  /** A command with room for its envelope. */
  static final SizeInBytes ENTRY_LIMIT = SizeInBytes.valueOf(Seat.MAX_COMMAND_BYTES + 4_096);

  private static final int ENTRIES_PER_SNAPSHOT = 512;

  private RatisSettings() {}

  static RaftProperties of(Path folder, long leastFreeBytes) {
    var properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
    RaftServerConfigKeys.setStorageFreeSpaceMin(properties, SizeInBytes.valueOf(leastFreeBytes));

    long election = LONGEST_ELECTION_TIMEOUT.toMillis();
    Rpc.setTimeoutMin(properties, millis(election / 2));
    Rpc.setTimeoutMax(properties, millis(election));
    Rpc.setFirstElectionTimeoutMin(properties, millis(50));
    Rpc.setFirstElectionTimeoutMax(properties, millis(300));
    Rpc.setSleepTime(properties, millis(100));
    // Also the time for which a leader that lost its majority may not stand again.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(election));
    // Past this pause Ratis closes the server, and the leader would have to admit a new one.
    RaftServerConfigKeys.setCloseThreshold(properties, millis(Duration.ofDays(1).toMillis()));

    Log.Appender.setBufferByteLimit(properties, ENTRY_LIMIT);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_LIMIT.getSize() + 8));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(Seat.SEGMENT_BYTES));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    // Or a segment could be made, filled and counted as written between two syncs of its folder.
    Log.setForceSyncNum(properties, 1);
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    // A snapshot leaves nothing older behind, or purged samples would stay on the disk.
    Log.setPurgeGap(properties, 1);
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_SNAPSHOT);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 1);

    // Unbounded by default: a thread for each of a thousand nodes that join at once.
    ThreadPool.setClientCached(properties, false);
    ThreadPool.setClientSize(properties, 1);
    ThreadPool.setServerCached(properties, false);
    ThreadPool.setServerSize(properties, 2);
    return properties;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, MILLISECONDS);
  }
}
