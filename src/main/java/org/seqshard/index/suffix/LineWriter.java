package org.seqshard.index.suffix;

import org.seqshard.index.store.FileOutput;

/** Writes ints as {@link Lines}. A line must start at a multiple of its size. */
final class LineWriter {
  private final FileOutput out;
  private final int[] line = new int[Lines.INTS];
  private int filled;

  LineWriter(FileOutput out) {
    this.out = out;
  }

  void add(int value) {
    line[filled++] = value;
    if (filled == Lines.INTS) {
      write();
    }
  }

  /** Fills up a line that has been begun. */
  void pad() {
    while (filled > 0) {
      add(0);
    }
  }

  private void write() {
    long hash = Lines.seed(out.position());
    for (int i = 0; i < Lines.INTS - 1; i += 2) {
      long word = Integer.toUnsignedLong(line[i]) | (long) line[i + 1] << Integer.SIZE;
      hash = Lines.mix(hash, word);
      out.writeLong(word);
    }
    out.writeInt(line[Lines.INTS - 1]);
    out.writeInt(Lines.checksum(hash, line[Lines.INTS - 1]));
    filled = 0;
  }
}
