package org.seqshard.query.shard;

import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SuffixRuns;

/** About how many scattered pages queries have read of some part of a file. */
record FileUse(StoredFile file, Part part, double pages) {
  enum Part {
    ALL,
    /** Of a run of suffixes: the two fifths that take nearly all its reads. */
    SIEVES,
    RESTS
  }

  String name() {
    return file.ref().getName() + part;
  }

  FileUse plus(double morePages) {
    return new FileUse(file, part, pages + morePages);
  }

  FileUse times(double factor) {
    return new FileUse(file, part, pages * factor);
  }

  /** Linux counts a page as used only through the mapping that reads ahead. */
  FileUse counting() {
    return new FileUse(file.readingAhead(), part, pages);
  }

  long bytes() {
    return switch (part) {
      case ALL -> file.size();
      case SIEVES -> file.size() - SuffixRuns.restBytes(file);
      case RESTS -> SuffixRuns.restBytes(file);
    };
  }

  /** Returns about how many bytes had to be read. */
  long load() {
    return switch (part) {
      case ALL -> file.loadAll();
      case SIEVES -> SuffixRuns.loadSieves(file);
      case RESTS -> SuffixRuns.loadRests(file);
    };
  }
}
