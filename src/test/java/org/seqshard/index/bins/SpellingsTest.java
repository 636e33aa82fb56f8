package org.seqshard.index.bins;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Bytes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;

class SpellingsTest {
  private static final int SAMPLES = 700;
  private static final int KEYS = 4;

  private FileStore store;

  @BeforeEach
  void openStore(@TempDir Path folder) {
    store = FileStore.scratch(folder);
  }

  private static Bin bin(int sample, int key) {
    return new Bin(key, (sample * 7 + key) % 5, "a", 1, 0, 1, sample % 3 == 0);
  }

  /** The family's spelling with some bytes changed, added and dropped, and at times cut short. */
  private static byte[] spelling(int sample, int key, int edits) {
    byte[] usual = new byte[key * 40];
    new Random(key).nextBytes(usual);
    var random = new SplittableRandom(sample * KEYS + key);
    List<Byte> bytes = new ArrayList<>(Bytes.asList(usual));
    for (int left = random.nextInt(edits + 1); left > 0; left--) {
      int at = random.nextInt(bytes.size() + 1);
      switch (at == bytes.size() ? 0 : random.nextInt(30)) {
        case 0, 1 -> bytes.add(at, (byte) random.nextInt());
        case 2 -> bytes.remove(at);
        case 3 -> bytes.subList(0, at).clear();
        case 4 -> bytes.subList(at, bytes.size()).clear();
        default -> bytes.set(at, (byte) random.nextInt());
      }
    }
    return Bytes.toArray(bytes);
  }

  private StoredFile write(int from, int to, int edits) {
    try (var out = new SpellingsWriter(store)) {
      for (int key = 0; key < KEYS; key++) {
        for (int sample = from; sample < to; sample++) {
          out.add(
              sample,
              new BinText(bin(sample, key), new long[0], new int[0], spelling(sample, key, edits)));
        }
      }
      return store.open(out.finish().orElseThrow());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void mergeKeepsExactlyTheRetainedSpellings(int edits) {
    var files = new Spellings(List.of(write(100, SAMPLES, edits), write(0, 100, edits)));

    FileRef file = files.merge(0, KEYS - 1, sample -> sample % 10 != 0, store).orElseThrow();

    var merged = new Spellings(List.of(store.open(file)));
    for (int key = 0; key < KEYS; key++) {
      for (int sample = 0; sample < SAMPLES; sample++) {
        boolean kept = key < KEYS - 1 && sample % 10 != 0;
        assertArrayEquals(
            kept ? spelling(sample, key, edits) : new byte[0], merged.of(sample, bin(sample, key)));
      }
    }
  }

  @Test
  void likeSpellingsTakeAFewBytesEach() {
    assertTrue(write(0, SAMPLES, 4).size() < 10L * SAMPLES * KEYS);
  }
}
