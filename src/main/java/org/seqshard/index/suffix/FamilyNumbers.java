package org.seqshard.index.suffix;

import java.util.BitSet;
import java.util.stream.IntStream;

/** Numbers the families of a run in key order. A number takes about half the bits of a key. */
final class FamilyNumbers {
  private final BitSet keys;
  private final long[] words;
  private final int[] numberAtWord;

  FamilyNumbers(BitSet keys) {
    this.keys = keys;
    this.words = keys.toLongArray();
    this.numberAtWord = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      numberAtWord[word + 1] = numberAtWord[word] + Long.bitCount(words[word]);
    }
  }

  int count() {
    return numberAtWord[words.length];
  }

  int numberOf(int key) {
    return numberAtWord[key >>> 6] + Long.bitCount(words[key >>> 6] & Entry.mask(key & 63));
  }

  IntStream keys() {
    return keys.stream();
  }
}
