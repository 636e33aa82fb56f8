package org.seqshard.query.shard;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.index.suffix.SuffixRange;

/** One set of a range's files, ready to read. Thread-safe. */
final class OpenRange {
  /** So many look-ups' page faults cost about what reading a whole range in order does. */
  private static final int LOOKUPS_TO_READ_AHEAD = 500;

  private final List<StoredFile> files;
  private final Supplier<BinRange> bins;
  private final Supplier<BinRange> sweptBins;
  private final Supplier<SuffixRange> suffixes;
  private final Supplier<SuffixRange> residentSuffixes;
  private final Supplier<LocalSuffixes> localSuffixes;
  private final AtomicLong residentLookups = new AtomicLong();

  OpenRange(List<StoredFile> files) {
    this.files = files;
    this.bins = Suppliers.memoize(() -> BinRange.open(files));
    this.sweptBins = Suppliers.memoize(() -> BinRange.open(readingAhead()));
    this.residentSuffixes = Suppliers.memoize(() -> SuffixRange.open(readingAhead()));
    this.suffixes = Suppliers.memoize(() -> SuffixRange.open(files));
    this.localSuffixes = Suppliers.memoize(() -> new LocalSuffixes(files));
  }

  List<StoredFile> files() {
    return files;
  }

  /** A sweep reads every family in order, so the disk should read ahead for it. */
  BinRange bins(boolean sweep) {
    return (sweep ? sweptBins : bins).get();
  }

  private List<StoredFile> readingAhead() {
    return files.stream().map(StoredFile::readingAhead).toList();
  }

  /**
   * Linux evicts the pages of a mapping that does not read ahead however often they are used. So a
   * range that fits in memory, and is in steady use, is read through the other mapping. See
   * journal/page-advice.md.
   */
  SuffixRange suffixes(boolean resident, int lookups) {
    boolean steady = resident && residentLookups.addAndGet(lookups) > LOOKUPS_TO_READ_AHEAD;
    return (steady ? residentSuffixes : suffixes).get();
  }

  LocalSuffixes localSuffixes() {
    return localSuffixes.get();
  }

  /** Whether the files are still as they were opened, so that what was read from them holds. */
  boolean intact() {
    for (StoredFile file : files) {
      if (!file.untouched()) {
        return false;
      }
    }
    return true;
  }
}
