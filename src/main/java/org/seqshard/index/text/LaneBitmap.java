package org.seqshard.index.text;

import java.util.Arrays;

/**
 * Some lanes of a block. It knows between which words they lie, so text that one sample in
 * thousands has costs one word. Not thread-safe.
 */
public final class LaneBitmap {
  /** Zero but from one word up to the other. */
  long[] words = {};

  int from;
  int to;

  /** Empties it, for lanes that fit in so many words. */
  public void clear(int capacity) {
    if (words.length < capacity) {
      words = new long[capacity];
    } else {
      Arrays.fill(words, from, to, 0);
    }
    from = 0;
    to = 0;
  }

  /** Like {@link #clear}, but leaves some words for the caller to overwrite. */
  void cover(int capacity, int firstWord, int endWord) {
    if (words.length < capacity || from < firstWord || to > endWord) {
      clear(capacity);
    }
    from = firstWord;
    to = endWord;
  }

  /** Makes it all of so many lanes, at least one. */
  public void fill(int lanes) {
    cover(Bits.words(lanes), 0, Bits.words(lanes));
    Arrays.fill(words, 0, to, -1);
    words[to - 1] >>>= -lanes;
  }

  /** No lane lies before this word. */
  public int firstWord() {
    return from;
  }

  /** No lane lies in this word, or after it. */
  public int endWord() {
    return to;
  }

  public long word(int index) {
    return words[index];
  }

  public boolean has(int lane) {
    return Bits.get(words, lane);
  }

  /** The least lane from one on, or -1. */
  public int next(int lane) {
    long mask = lane >>> 6 < from ? -1 : -1L << lane;
    for (int word = Math.max(from, lane >>> 6); word < to; word++, mask = -1) {
      if ((words[word] & mask) != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(words[word] & mask);
      }
    }
    return -1;
  }

  public boolean isEmpty() {
    while (from < to && words[from] == 0) {
      from++;
    }
    while (from < to && words[to - 1] == 0) {
      to--;
    }
    return from == to;
  }

  public void flip(int lane) {
    widen(lane >>> 6, (lane >>> 6) + 1);
    Bits.flip(words, lane);
  }

  void widen(int firstWord, int endWord) {
    if (from == to) {
      from = firstWord;
      to = endWord;
    } else if (firstWord < endWord) {
      from = Math.min(from, firstWord);
      to = Math.max(to, endWord);
    }
  }

  /** Becomes a copy of another. */
  public void set(LaneBitmap other) {
    cover(other.words.length, other.from, other.to);
    System.arraycopy(other.words, from, words, from, to - from);
  }

  public void and(LaneBitmap other) {
    for (int word = from; word < to; word++) {
      words[word] &= other.words[word];
    }
  }

  public void andNot(LaneBitmap other) {
    for (int word = Math.max(from, other.from); word < Math.min(to, other.to); word++) {
      words[word] &= ~other.words[word];
    }
  }

  public void xor(LaneBitmap other) {
    widen(other.from, other.to);
    for (int word = other.from; word < other.to; word++) {
      words[word] ^= other.words[word];
    }
  }
}
