package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;

/**
 * A family's dictionary in the heap while a build adds to it, with a table from windows to offsets.
 *
 * <p>The table holds only each piece's first window and the windows on word boundaries, so that
 * filling it costs little even for a load of one sample. A known piece is met at its first window,
 * and any other shared stretch within 32 starts.
 */
final class GrowingDictionary {
  private static final int MAX_LENGTH = (1 << Candidate.OFFSET_BITS) - 2 * Bases.WINDOW;

  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private final int key;
  private final int storedLength;
  private final IntArrayList newBounds = new IntArrayList();
  private long[] words;
  private int length;

  /** The offsets at which a whole window starts, less those that the current bin has taken. */
  private long[] free;

  /** Pieces that are not in the table yet, as pairs of start and end. */
  private final IntArrayList unindexed = new IntArrayList();

  /** Chains of entries with the same hash, newest first. Entries count from 1. */
  private int[] firstEntry = new int[0];

  private int[] nextEntry = new int[0];
  private int[] entryOffset = new int[0];
  private int entries;

  GrowingDictionary(int key, Dictionary stored) {
    this.key = key;
    storedLength = stored.length();
    length = storedLength;
    int pieces = stored.chunks().stream().mapToInt(chunk -> chunk.bounds().size()).sum();
    pay(Bases.words(length + length / 16), 0, 2 * pieces);
    words = new long[Bases.words(length + length / 16)];
    free = new long[words.length / 2 + 1];
    stored.copyWords(0, words);
    for (Chunk chunk : stored.chunks()) {
      int start = chunk.start();
      for (int piece = 1; piece < chunk.bounds().size(); piece++) {
        int end = chunk.bounds().getInt(piece);
        unindexed.add(start, end);
        start = end;
      }
    }
    newBounds.add(length);
  }

  /** For so many words with their free bits, entries of the table, and bounds of pieces. */
  private void pay(int wordCount, int capacity, int bounds) {
    memory.reach((long) Integer.BYTES * (3L * wordCount + 3L * capacity + bounds));
  }

  private void pay(int wordCount, int capacity) {
    pay(wordCount, capacity, newBounds.buffer.length + unindexed.buffer.length);
  }

  /** To be called once it is no longer used. */
  void release() {
    memory.release();
  }

  int length() {
    return length;
  }

  /** Whether nothing can be found yet. */
  boolean isEmpty() {
    return entries == 0;
  }

  long window(int offset) {
    return Bases.window(words, offset);
  }

  int base(int offset) {
    return Bases.get(words, offset);
  }

  boolean isFree(int offset) {
    return offset >= 0 && offset < length && Bits.get(free, offset);
  }

  int freeRun(int offset, int limit) {
    return Bits.run(free, offset, limit);
  }

  /** Takes free offsets, or gives taken ones back. */
  void toggleFree(int offset, int count) {
    Bits.flip(free, offset, offset + count);
  }

  /** The first entry that may hold this window, or 0. */
  int firstEntry(long window) {
    return firstEntry[slot(window)];
  }

  int nextEntry(int entry) {
    return nextEntry[entry];
  }

  int offset(int entry) {
    return entryOffset[entry];
  }

  private int slot(long window) {
    long hash = (window ^ window >>> 29) * 0x9E37_79B9_7F4A_7C15L;
    return (int) (hash >>> 36) & (firstEntry.length - 1);
  }

  /** Appends a piece, whose last word must be zero past its end, and returns its offset. */
  int append(long[] bases, int count) {
    if (count > MAX_LENGTH - length) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "The bins of family %d hold more than %,d bases of distinct text. Nothing was loaded."
              .formatted(key, MAX_LENGTH));
    }
    int offset = length;
    length += count;
    if (Bases.words(length) > words.length) {
      pay(Bases.words(length + length / 4), entryOffset.length);
      words = Arrays.copyOf(words, Bases.words(length + length / 4));
      free = Arrays.copyOf(free, words.length / 2 + 1);
    }
    for (int done = 0; done < count; done += Bases.WINDOW) {
      Packing.put(words, offset + done, bases[done / Bases.WINDOW]);
    }
    newBounds.add(length);
    unindexed.add(offset, length);
    return offset;
  }

  /** Makes the pieces added so far free and findable. Called between bins. */
  void index() {
    int more = 1;
    for (int i = 0; i < unindexed.size(); i += 2) {
      more += Math.max(0, unindexed.get(i + 1) / 32 - unindexed.get(i) / 32);
    }
    reserve(more);
    for (int i = 0; i < unindexed.size(); i += 2) {
      int start = unindexed.get(i);
      int startsEnd = unindexed.get(i + 1) - (Bases.WINDOW - 1);
      Bits.flip(free, start, startsEnd);
      for (int offset = start; offset < startsEnd; offset = (offset | 31) + 1) {
        entryOffset[++entries] = offset;
        link(entries);
      }
    }
    unindexed.elementsCount = 0;
  }

  private void reserve(int more) {
    if (entries + more >= entryOffset.length) {
      int capacity = Integer.highestOneBit(entries + more) * 2;
      pay(words.length, capacity);
      entryOffset = Arrays.copyOf(entryOffset, capacity);
      nextEntry = new int[capacity];
      // Most look-ups miss, and an empty slot is the cheapest miss.
      firstEntry = new int[capacity < 1 << 14 ? 4 * capacity : capacity];
      for (int entry = 1; entry <= entries; entry++) {
        link(entry);
      }
    }
  }

  private void link(int entry) {
    int slot = slot(window(entryOffset[entry]));
    nextEntry[entry] = firstEntry[slot];
    firstEntry[slot] = entry;
  }

  boolean hasGrown() {
    return length > storedLength;
  }

  /** The text added since the stored dictionary, as a {@link Chunk}. It takes the table's room. */
  PartWriter newChunk() {
    firstEntry = nextEntry = entryOffset = new int[0];
    var chunk = new Chunk.Writer();
    for (int i = 0; i < newBounds.size(); i++) {
      chunk.bounds.add(newBounds.get(i));
    }
    int endWord = Math.ceilDiv(length, Bases.WINDOW);
    if (endWord * Bases.WINDOW > length) {
      chunk.bounds.add((long) endWord * Bases.WINDOW);
    }
    int firstWord = storedLength / Bases.WINDOW;
    chunk.words.add(words, firstWord, endWord - firstWord);
    return chunk.part;
  }
}
