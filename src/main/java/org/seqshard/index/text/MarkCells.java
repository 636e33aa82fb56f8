package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.BitSet;

/**
 * The {@link Marks} of one family and track while a build adds to them. A MARKS file is a {@link
 * PartFileWriter file of parts}, each labelled with its track. A part has all the bits of the
 * earlier editions, so only the latest is ever read.
 *
 * <pre>
 * touched   a bit for each cell, up to the last word that has one set
 * shallow   the same
 * outliers  ascending sample ids
 * </pre>
 */
final class MarkCells {
  private final PartWriter part = new PartWriter();
  private final LongArrayList touched = part.words();
  private final LongArrayList shallow = part.words();
  private final BitSet outliers;
  private final int edition;

  MarkCells(Marks stored) {
    for (int offset = 0; offset < stored.touchedEnd(); offset += Marks.WORD_BASES) {
      touched.add(stored.touchedCells(offset));
    }
    for (int offset = 0; offset < stored.shallowEnd(); offset += Marks.WORD_BASES) {
      shallow.add(stored.shallowCells(offset));
    }
    outliers = BitSet.valueOf(stored.outliers());
    edition = stored.edition + 1;
  }

  int outliers() {
    return outliers.cardinality();
  }

  void addOutlier(int sample) {
    outliers.set(sample);
  }

  /** Like the next two, takes cells as pairs of first and last. */
  void touch(IntArrayList cells) {
    set(cells, touched);
  }

  void makeShallow(IntArrayList cells) {
    set(cells, shallow);
  }

  /** How many of the cells are so far touched and not shallow. */
  int deepAmong(IntArrayList cells) {
    int deep = 0;
    for (int i = 0; i < cells.size(); i += 2) {
      int end = Math.min(cells.get(i + 1) / Long.SIZE + 1, touched.size());
      for (int word = cells.get(i) / Long.SIZE; word < end; word++) {
        long bits = touched.get(word) & ~(word < shallow.size() ? shallow.get(word) : 0);
        deep += Long.bitCount(bits & mask(word, cells.get(i), cells.get(i + 1)));
      }
    }
    return deep;
  }

  private static void set(IntArrayList cells, LongArrayList words) {
    for (int i = 0; i < cells.size(); i += 2) {
      int end = cells.get(i + 1) / Long.SIZE + 1;
      if (words.size() < end) {
        words.resize(end);
      }
      for (int word = cells.get(i) / Long.SIZE; word < end; word++) {
        words.buffer[word] |= mask(word, cells.get(i), cells.get(i + 1));
      }
    }
  }

  private static long mask(int word, int first, int last) {
    return (word == first / Long.SIZE ? -1L << first : -1L)
        & (word == last / Long.SIZE ? -1L >>> ~last : -1L);
  }

  void write(int key, String track, PartFileWriter out) {
    LongArrayList ids = part.numbers();
    outliers.stream().forEach(ids::add);
    out.write(key, track, edition, part);
  }
}
