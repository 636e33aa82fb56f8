package org.seqshard.index.marks;

import static org.seqshard.index.marks.MarksWriter.COUNT_BITS;
import static org.seqshard.index.marks.MarksWriter.END_BITS;
import static org.seqshard.index.marks.MarksWriter.WIDTH_BITS;
import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.function.LongConsumer;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.index.sections.Section;
import org.seqshard.index.store.BitPacking;

/**
 * One block of a {@link MarksWriter}, for one request and one thread. Its tiles are known by their
 * index among those that it has. It stands at one run of a tile at a time.
 */
final class MarkBlock {
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  final Section section;
  final int firstSample;
  final int lastSample;
  final int tiles;
  private final MemorySegment bytes;
  private final long headAt;
  private final int rowBytes;
  private final int sampleBits;

  private int foundTile = -1;
  private int foundIndex;
  private long checkedFrom;
  private long checkedTo;

  // The run.
  private long tileEnd;
  private long runAt;
  private long runEnd;
  private long least;
  private int lastBits;
  private int bits;
  private int count;

  MarkBlock(Section section, BlockEntry entry) {
    this.section = section;
    this.firstSample = entry.firstSample();
    this.lastSample = entry.lastSample();
    this.rowBytes = (isUsual() ? 3 : 2) * Long.BYTES;
    this.tiles = (entry.headBytes() - HEADER_BYTES) / rowBytes;
    this.bytes = entry.file().unchecked();
    this.headAt = entry.headAt();
    this.sampleBits = BitPacking.bitsFor(lastSample - firstSample);
    entry.file().check(headAt, entry.headBytes());
  }

  boolean isUsual() {
    return section.number() == MarksWriter.USUAL;
  }

  int fixedEnd() {
    return (int) bytes.get(LONG, headAt + Long.BYTES);
  }

  long cells(int index) {
    return bytes.get(LONG, rowAt(index));
  }

  /** Of a block of usual marks. */
  long deepCells(int index) {
    return bytes.get(LONG, rowAt(index) + 2 * Long.BYTES);
  }

  private long rowAt(int index) {
    return headAt + HEADER_BYTES + (long) index * rowBytes;
  }

  int tile(int index) {
    return (int) (tileAndEnd(index) >>> END_BITS);
  }

  private long tileAndEnd(int index) {
    return bytes.get(LONG, rowAt(index) + Long.BYTES);
  }

  /** Negative if the block lacks the tile. */
  int indexOf(int tile) {
    if (tile != foundTile) {
      int high = Math.min(tiles, tile + 1);
      // A track that differs in every sample has every tile.
      int low = high > 0 && tile(high - 1) == tile ? high - 1 : 0;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (tile(middle) < tile) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      foundTile = tile;
      foundIndex = low < tiles && tile(low) == tile ? low : -1;
    }
    return foundIndex;
  }

  long cellsOfTile(int tile) {
    int index = indexOf(tile);
    return index < 0 ? 0 : cells(index);
  }

  /** Moves to before the first run of a tile, which has none if the block lacks it. */
  void enter(int tile) {
    int index = indexOf(tile);
    if (index < 0) {
      runEnd = tileEnd;
      return;
    }
    long bodyAt = bytes.get(LONG, headAt);
    runEnd = bodyAt + (index == 0 ? 0 : tileAndEnd(index - 1) & BitPacking.mask(END_BITS));
    tileEnd = bodyAt + (tileAndEnd(index) & BitPacking.mask(END_BITS));
  }

  boolean nextRun() {
    if (runEnd == tileEnd) {
      return false;
    }
    check(runEnd, runEnd + Long.BYTES);
    long header = bytes.get(LONG, runEnd);
    count = (int) (header & BitPacking.mask(COUNT_BITS));
    lastBits = (int) (header >>> COUNT_BITS & BitPacking.mask(WIDTH_BITS));
    int firstBits = (int) (header >>> (COUNT_BITS + WIDTH_BITS) & BitPacking.mask(WIDTH_BITS));
    least = header >>> (COUNT_BITS + 2 * WIDTH_BITS);
    bits = firstBits + lastBits + sampleBits;
    runAt = runEnd + Long.BYTES;
    long words = lastSample / Long.SIZE - firstSample / Long.SIZE + 1L;
    runEnd = runAt + (count == 0 ? words * Long.BYTES : ((long) count * bits + 7) >>> 3);
    return true;
  }

  private void check(long from, long to) {
    if (from < checkedFrom || to > checkedTo) {
      boolean goesOn = from >= checkedFrom && from <= checkedTo;
      long start = goesOn ? checkedTo : from;
      section.file().check(start, to - start);
      checkedFrom = goesOn ? checkedFrom : from & -BLOCK_BYTES;
      checkedTo = (to + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }
  }

  /** A mark of the run's form, with its least first and last place. */
  long least() {
    return least;
  }

  /** Whether some mark of a run of usual marks begins by one place and lasts to another. */
  boolean hasMark(int maxFirst, int minLast) {
    int firstLimit = maxFirst - Mark.first(least);
    int lastLimit = minLast - Mark.last(least);
    if (firstLimit < 0 || lastLimit >= 1 << lastBits) {
      return false;
    }
    check(runAt, runEnd);
    for (int i = 0; i < count; i++) {
      long value =
          BitPacking.read(bytes, runAt * Byte.SIZE + (long) i * bits, BitPacking.mask(bits));
      if (value >>> lastBits <= firstLimit && (value & BitPacking.mask(lastBits)) >= lastLimit) {
        return true;
      }
    }
    return false;
  }

  /** Sets the samples of the run whose marks begin by one place and last to another. */
  void addSamples(int maxFirst, int minLast, long[] samples) {
    int firstLimit = maxFirst - Mark.first(least);
    int lastLimit = minLast - Mark.last(least);
    if (firstLimit < 0 || lastLimit >= 1 << lastBits) {
      return;
    }
    if (count == 0) {
      check(runAt, runEnd);
      int word = firstSample / Long.SIZE;
      for (long at = runAt; at < runEnd; at += Long.BYTES, word++) {
        samples[word] |= bytes.get(LONG, at);
      }
      return;
    }
    long mask = BitPacking.mask(bits);
    long lastMask = BitPacking.mask(lastBits) << sampleBits;
    long tooShort = ((long) lastLimit << sampleBits) - 1;
    int base = firstSample;
    int sampleMask = (int) BitPacking.mask(sampleBits);
    int marks = countBelow((firstLimit + 1L) << (lastBits + sampleBits), mask);
    long bit = runAt * Byte.SIZE;
    for (int i = 0; i < marks; i++, bit += bits) {
      long value = BitPacking.read(bytes, bit, mask);
      int sample = base + ((int) value & sampleMask);
      samples[sample >>> 6] |= (tooShort - (value & lastMask)) >>> 63 << sample;
    }
  }

  /** Searches unchecked bytes, and then checks those that prove the result and all before. */
  private int countBelow(long limit, long mask) {
    int low = limit > mask ? count : 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (BitPacking.read(bytes, runAt * Byte.SIZE + (long) middle * bits, mask) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    check(runAt, Math.min(runEnd, runAt + (((low + 1L) * bits + 7) >>> 3)));
    return low;
  }

  /** Gives a tile's marks as {@link MarksWriter#entry entries}. */
  void forEach(int tile, LongConsumer sink) {
    for (enter(tile); nextRun(); ) {
      check(runAt, runEnd);
      if (count == 0) {
        forEachInBitmap(sink);
      }
      for (int i = 0; i < count; i++) {
        long value =
            BitPacking.read(bytes, runAt * Byte.SIZE + (long) i * bits, BitPacking.mask(bits));
        int first = (int) (value >>> (lastBits + sampleBits));
        int last = (int) (value >>> sampleBits & BitPacking.mask(lastBits));
        int sample = firstSample + (int) (value & BitPacking.mask(sampleBits));
        sink.accept(MarksWriter.entry(least + Mark.of(0, first, last), sample));
      }
    }
  }

  private void forEachInBitmap(LongConsumer sink) {
    int sample = firstSample & -Long.SIZE;
    for (long at = runAt; at < runEnd; at += Long.BYTES, sample += Long.SIZE) {
      for (long rest = bytes.get(LONG, at); rest != 0; rest &= rest - 1) {
        sink.accept(MarksWriter.entry(least, sample + Long.numberOfTrailingZeros(rest)));
      }
    }
  }
}
