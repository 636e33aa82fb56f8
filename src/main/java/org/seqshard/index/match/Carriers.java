package org.seqshard.index.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.LaneBitmap;
import org.seqshard.index.text.Positions;

/**
 * Some lanes of one block that have a hit on one strand, and where. Each lane remembers its last
 * span, so a block's hits cost least in order of offset. A scan reuses one instance.
 */
final class Carriers {
  /** How many words of a bitmap of lanes are taken at once. */
  static final int WORDS = 16;

  final int[] lanes = new int[WORDS * Long.SIZE];
  final int[] samples = new int[lanes.length];

  /** Where the motif starts, on the forward strand of the sample's contig. */
  final long[] starts = new long[lanes.length];

  int size;

  // For each lane of this block: the first offset of a span, for how many offsets no other begins,
  // and where on the contig the span would have offset 0.
  private @Nullable Block remembered;
  private int[] firstOffsets = {};
  private int[] reaches = {};
  private long[] origins = {};

  /** Takes lanes that report a hit and face the same way, from a word of their bitmap on. */
  void locate(DictionaryHit hit, Block block, LaneBitmap bitmap, int firstWord, boolean flipped) {
    remember(block);
    Pattern pattern = hit.matcher.pattern();
    int motif = hit.offset + pattern.motifOffset();
    long fromOrigin = flipped ? -motif - pattern.motifLength() : motif;
    int spanOffset = hit.spanOffset();
    int count = 0;
    for (int word = firstWord; word < Math.min(bitmap.endWord(), firstWord + WORDS); word++) {
      for (long bits = bitmap.word(word); bits != 0; bits &= bits - 1) {
        int lane = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (Integer.compareUnsigned(spanOffset - firstOffsets[lane], reaches[lane]) >= 0) {
          findSpan(block, lane, spanOffset);
        }
        lanes[count] = lane;
        samples[count] = block.sample(lane);
        starts[count++] = origins[lane] + fromOrigin;
      }
    }
    size = count;
  }

  private void remember(Block block) {
    if (block == remembered) {
      return;
    }
    remembered = block;
    if (reaches.length < block.size()) {
      int capacity = Math.min(Block.MAX_LANES, 2 * block.size());
      WorkMemory.take(2L * Long.BYTES * (capacity - reaches.length));
      firstOffsets = new int[capacity];
      reaches = new int[capacity];
      origins = new long[capacity];
    }
    Arrays.fill(reaches, 0, block.size(), 0);
  }

  private void findSpan(Block block, int lane, int offset) {
    Positions positions = block.positions();
    int span = positions.span(lane, offset);
    firstOffsets[lane] = offset;
    reaches[lane] = positions.nextOffset(lane, span) - offset;
    origins[lane] = block.lanes().chromStart(lane, positions.shift(span), 0);
  }

  /** Takes one lane that {@link Ownership#reports} a match. */
  void locate(DictionaryHit hit, Block block, int lane, int position) {
    Pattern pattern = hit.matcher.pattern();
    lanes[0] = lane;
    samples[0] = block.sample(lane);
    starts[0] =
        block.lanes().chromStart(lane, position + pattern.motifOffset(), pattern.motifLength());
    size = 1;
  }

  /** While filtering from a size of 0: keeps the carrier that was at an index. */
  void keep(int index) {
    lanes[size] = lanes[index];
    samples[size] = samples[index];
    starts[size++] = starts[index];
  }
}
