package org.seqshard.index.delta;

import static org.seqshard.index.dna.Bases.WINDOW;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.store.StoredFile;

/**
 * The text from which deltas copy, packed as in {@link Bases}, with {@link #MARGIN} unused bases at
 * both ends. Positions from its length to twice that are its reverse complement. Thread-safe.
 */
public final class Template {
  /** Lets a copy read whole words past both of its ends. */
  static final int MARGIN = 2 * WINDOW;

  public static final Template NONE = of(MemorySegment.NULL);

  private final long length;
  private final long[] firstWords;
  private final List<MemorySegment> stretches;
  private final @Nullable StoredFile file;

  /** Only a guess at the next copy's stretch, so threads may race on it. */
  private int lastStretch;

  public static Template of(MemorySegment words) {
    return new Template(lengthOf(words.byteSize()), new long[1], List.of(words));
  }

  /** Has only some stretches, which start at these words, in ascending order. */
  Template(long length, long[] firstWords, List<MemorySegment> stretches) {
    this(length, firstWords, stretches, null);
  }

  /**
   * For decoding only. Each copy checks what it reads, since checking all beforehand would be a
   * second pass over a file that may not stay in the cache.
   */
  public static Template in(StoredFile file) {
    return new Template(lengthOf(file.size()), new long[0], List.of(), file);
  }

  private Template(
      long length, long[] firstWords, List<MemorySegment> stretches, @Nullable StoredFile file) {
    this.file = file;
    this.length = length;
    this.firstWords = firstWords;
    this.stretches = stretches;
  }

  static long lengthOf(long bytes) {
    return bytes / Long.BYTES * WINDOW;
  }

  long length() {
    return length;
  }

  /** How many bases may be copied from a position on; none if it is out of bounds. */
  long room(long position) {
    long onStrand = position < length ? position : position - length;
    return onStrand < MARGIN ? 0 : Math.max(0, length - MARGIN - onStrand);
  }

  /** Where the 32 bases at a position start on the other strand. */
  long mirror(long position) {
    return 2 * length - WINDOW - position;
  }

  /** The 32 bases from a position on. The template must be whole. */
  long window(long position) {
    return position < length
        ? forward(position)
        : Bases.reverseComplement(forward(mirror(position)));
  }

  private long forward(long position) {
    return Bases.join(word(position >>> 5), word((position >>> 5) + 1), (int) position & 31);
  }

  long word(long index) {
    return stretches.getFirst().getAtIndex(LONG, index);
  }

  /** Keeps the bases before {@code at}, and spoils the rest of the last word that it writes. */
  void copy(long from, int count, long[] into, int at) {
    int first = at >>> 5;
    int last = (at + count - 1) >>> 5;
    long before = into[first];
    long start = from < length ? from - (at & 31) : mirror(from - (at & 31));
    MemorySegment words;
    long word;
    if (file == null) {
      int stretch = stretchOf(start >>> 5);
      words = stretches.get(stretch);
      word = (start >>> 5) - firstWords[stretch];
    } else {
      word = from < length ? 0 : last - first;
      words = file.read(((start >>> 5) - word) * Long.BYTES, (last - first + 2L) * Long.BYTES);
    }
    int skipped = (int) start & 31;
    if (from < length) {
      long left = words.getAtIndex(LONG, word);
      for (int i = first; i <= last; i++) {
        long right = words.getAtIndex(LONG, ++word);
        into[i] = Bases.join(left, right, skipped);
        left = right;
      }
    } else {
      long right = words.getAtIndex(LONG, word + 1);
      for (int i = first; i <= last; i++) {
        long left = words.getAtIndex(LONG, word--);
        into[i] = Bases.reverseComplement(Bases.join(left, right, skipped));
        right = left;
      }
    }
    into[first] = splice(before, into[first], at & 31);
  }

  /** So many bases of the first word, and the rest of the second. */
  static long splice(long first, long second, int bases) {
    long rest = -1L >>> (2 * bases);
    return (first & ~rest) | (second & rest);
  }

  private int stretchOf(long word) {
    int guess = lastStretch;
    if (word >= firstWords[guess]
        && (guess + 1 == firstWords.length || word < firstWords[guess + 1])) {
      return guess;
    }
    int found = Arrays.binarySearch(firstWords, word);
    int stretch = found < 0 ? -found - 2 : found;
    lastStretch = stretch;
    return stretch;
  }
}
