package org.seqshard.index.sections;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.seqshard.index.store.StoredFile;

/**
 * What a directory says of a block.
 *
 * @param headAt where the part that every reader needs begins
 */
public record BlockEntry(
    StoredFile file, int firstSample, int lastSample, long headAt, int headBytes) {
  public boolean mayHoldAny(BitSet samples) {
    int sample = samples.nextSetBit(firstSample);
    return sample >= 0 && sample <= lastSample;
  }

  /** Checked now. */
  public MemorySegment head() {
    return file.read(headAt, headBytes);
  }
}
