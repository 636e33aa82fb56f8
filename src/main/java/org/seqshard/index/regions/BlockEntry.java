package org.seqshard.index.regions;

import java.util.BitSet;
import org.seqshard.index.store.StoredFile;

/**
 * What a directory says of a block.
 *
 * @param headAt where the part that every reader needs begins
 */
record BlockEntry(StoredFile file, int firstSample, int lastSample, long headAt, int headBytes) {
  boolean mayHoldAny(BitSet samples) {
    int sample = samples.nextSetBit(firstSample);
    return sample >= 0 && sample <= lastSample;
  }
}
