package org.seqshard.query.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ShardReply;

/** The sets of files that gateways have named lately. Thread-safe. */
final class OpenRanges {
  private final FileStore store;

  /** Idle sets are let go, since the space of a deleted file is free only once it is unmapped. */
  private final Cache<Long, OpenRange> bySet =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .scheduler(Scheduler.systemScheduler())
          .executor(Runnable::run)
          .build();

  OpenRanges(FileStore store) {
    this.store = store;
    store.beforeUnmapping(() -> bySet.asMap().values().removeIf(range -> !range.intact()));
  }

  /** See {@link FileStore#beforeUnmapping}. */
  void beforeUnmapping(Runnable release) {
    store.beforeUnmapping(release);
  }

  /** The ranges that can be read here. The others are noted in the reply. */
  List<Target> open(List<RangeRead> reads, ShardReply.Builder leftOut) {
    List<Target> targets = new ArrayList<>(reads.size());
    for (RangeRead read : reads) {
      OpenRange range = bySet.getIfPresent(read.getFileSet());
      if (range == null && read.getFilesCount() == 0) {
        leftOut.addUnknown(read.getRange());
        continue;
      }
      try {
        if (range == null) {
          range = new OpenRange(read.getFilesList().stream().map(store::openScattered).toList());
          bySet.put(read.getFileSet(), range);
        }
        targets.add(new Target(read, range));
      } catch (SeqshardException missingFile) {
        leftOut.addRefused(read.getRange());
      }
    }
    return targets;
  }

  /** The uses of files since the last call. It keeps no set from going idle. */
  List<FileUse> takeUses() {
    List<FileUse> uses = new ArrayList<>();
    bySet.asMap().values().forEach(range -> range.takeUses(uses::add));
    uses.removeIf(use -> use.pages() == 0);
    return uses;
  }

  /**
   * Forgets the sets with a file that has changed or failed a check, and throws if there are any.
   */
  void requireIntact(List<Target> targets) {
    List<Long> changed = new ArrayList<>(0);
    for (Target target : targets) {
      if (!target.range().intact()) {
        changed.add(target.read().getFileSet());
      }
    }
    if (!changed.isEmpty()) {
      bySet.invalidateAll(changed);
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "A file changed while it was in use.");
    }
  }
}
