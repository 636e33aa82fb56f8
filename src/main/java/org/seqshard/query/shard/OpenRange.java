package org.seqshard.query.shard;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.index.suffix.SuffixRange;

/** One set of a range's files, ready to read. Thread-safe. */
final class OpenRange {
  private final List<StoredFile> files;
  private final Supplier<BinRange> bins;
  private final Supplier<BinRange> sweptBins;
  private final Supplier<SuffixRange> suffixes;
  private final Supplier<LocalSuffixes> localSuffixes;

  OpenRange(List<StoredFile> files) {
    this.files = files;
    this.bins = Suppliers.memoize(() -> BinRange.open(files));
    this.sweptBins =
        Suppliers.memoize(
            () -> BinRange.open(files.stream().map(StoredFile::readingAhead).toList()));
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

  SuffixRange suffixes() {
    return suffixes.get();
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
