package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.BitRot;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;

class LinesTest {
  private final int[] ints = new Random(1).ints(2 * Lines.INTS).toArray();
  private FileStore store;
  private StoredFile file;

  @BeforeEach
  void writeLines(@TempDir Path folder) {
    store = FileStore.scratch(folder);
    try (var out = store.create(FileKind.SUFFIXES)) {
      var lines = new LineWriter(out);
      for (int value : ints) {
        lines.add(value);
      }
      file = store.open(out.finish());
    }
  }

  @Test
  void everyFlippedBitFailsItsLine() throws Exception {
    Path path = store.folder().resolve(file.ref().getName());
    long firstBit = (file.unchecked().address() - file.whole().address()) * Byte.SIZE;
    for (int bit = 0; bit < Lines.BYTES * Byte.SIZE; bit++) {
      BitRot.flip(path, firstBit + bit);
      assertThrows(SeqshardException.class, () -> new Lines(file).get(0, 0), "bit " + bit);
      BitRot.flip(path, firstBit + bit);
    }
    assertEquals(ints[0], new Lines(file).get(0, 0));
  }

  @Test
  void zerosAndMisplacedLinesFail() {
    StoredFile wrong;
    try (var out = store.create(FileKind.SUFFIXES)) {
      out.write(new byte[2 * Lines.BYTES]);
      out.write(file.read(0, Lines.BYTES));
      wrong = store.open(out.finish());
    }
    for (long at : new long[] {0, Lines.BYTES, 2 * Lines.BYTES}) {
      assertThrows(SeqshardException.class, () -> new Lines(wrong).check(at));
    }
  }
}
