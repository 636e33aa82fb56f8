package org.seqshard.ingest.transfer;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;

/**
 * Stretches of mapped files that have just passed their checks. They may wait minutes to be used,
 * in which their pages can be read from the disk again, so they are compared once more afterwards.
 */
record SealedParts(List<MemorySegment> parts, List<Integer> checksums) {
  static SealedParts of(List<MemorySegment> parts) {
    return new SealedParts(parts, parts.stream().map(FileFormat::checksum).toList());
  }

  void requireUnchanged() {
    if (!of(parts).checksums.equals(checksums)) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "A file changed while it was in use.");
    }
  }
}
