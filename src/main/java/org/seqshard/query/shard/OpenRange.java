package org.seqshard.query.shard;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.index.suffix.SuffixRange;
import org.seqshard.query.shard.FileUse.Part;

/** One set of a range's files, ready to read. Thread-safe. */
final class OpenRange {
  // The pages that each reads of one file. Local seeks are mostly for repeats.
  private static final int SIEVE_PAGES_A_LOOKUP = 30;
  private static final int REST_PAGES_A_LOOKUP = 2;
  private static final int SIEVE_PAGES_A_LOCAL_SEEK = 200;
  private static final int REST_PAGES_A_LOCAL_SEEK = 100;
  private static final int TEXT_PAGES_A_CANDIDATE = 2;

  private final List<StoredFile> files;
  private final Supplier<BinRange> bins;
  private final Supplier<BinRange> sweptBins;
  private final Supplier<SuffixRange> suffixes;
  private final Supplier<LocalSuffixes> localSuffixes;
  private final LongAdder lookups = new LongAdder();
  private final LongAdder localSeeks = new LongAdder();
  private final LongAdder candidates = new LongAdder();

  OpenRange(List<StoredFile> files) {
    this.files = files;
    this.bins = Suppliers.memoize(() -> BinRange.open(files));
    this.sweptBins = Suppliers.memoize(() -> BinRange.open(readingAhead()));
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

  SuffixRange suffixes(int forLookups) {
    lookups.add(forLookups);
    return suffixes.get();
  }

  LocalSuffixes localSuffixes() {
    localSeeks.increment();
    return localSuffixes.get();
  }

  void noteCandidates(int count) {
    candidates.add(count);
  }

  /** Gives the files' uses since the last call. */
  void takeUses(Consumer<FileUse> sink) {
    long lookedUp = lookups.sumThenReset();
    long sought = localSeeks.sumThenReset();
    long settled = candidates.sumThenReset();
    for (StoredFile file : files) {
      switch (file.ref().getKind()) {
        case SUFFIXES -> {
          sink.accept(new FileUse(file, Part.SIEVES, SIEVE_PAGES_A_LOOKUP * lookedUp));
          sink.accept(new FileUse(file, Part.RESTS, REST_PAGES_A_LOOKUP * lookedUp));
        }
        case LOCAL_PLAIN, LOCAL_VARIANTS -> {
          sink.accept(new FileUse(file, Part.SIEVES, SIEVE_PAGES_A_LOCAL_SEEK * sought));
          sink.accept(new FileUse(file, Part.RESTS, REST_PAGES_A_LOCAL_SEEK * sought));
        }
        case TEXT, MARKS ->
            sink.accept(new FileUse(file, Part.ALL, TEXT_PAGES_A_CANDIDATE * settled));
        default -> {}
      }
    }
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
