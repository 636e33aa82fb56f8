package org.seqshard.index.marks;

import java.util.Arrays;
import org.seqshard.index.dna.Bases;

/** The few marks of one tile or stretch, of which none covers another. Reused. */
final class MarkList {
  private long[] marks = new long[8];
  private int size;

  int size() {
    return size;
  }

  long get(int index) {
    return marks[index];
  }

  MarkList clear() {
    size = 0;
    return this;
  }

  void add(long mark) {
    if (mark == Mark.ABSENT) {
      return;
    }
    for (int i = size - 1; i >= 0; i--) {
      if (Mark.covers(marks[i], mark)) {
        return;
      }
      if (Mark.covers(mark, marks[i])) {
        marks[i] = marks[--size];
      }
    }
    if (size == marks.length) {
      marks = Arrays.copyOf(marks, 2 * size);
    }
    marks[size++] = mark;
  }

  /** Adds a mark, as one with any neighbours that are parts of the same region. */
  void join(long mark) {
    for (int i = 0; i < size; i++) {
      long both = Math.max(Mark.join(marks[i], mark), Mark.join(mark, marks[i]));
      if (both != Mark.ABSENT) {
        marks[i] = marks[--size];
        join(both);
        return;
      }
    }
    add(mark);
  }

  MarkList addClipped(MarkList other, int from, int to) {
    for (int i = 0; i < other.size; i++) {
      add(Mark.clip(other.marks[i], from, to));
    }
    return this;
  }

  /** Sorts both. */
  boolean hasSameMarksAs(MarkList other) {
    if (size > 1 && size == other.size) {
      Arrays.sort(marks, 0, size);
      Arrays.sort(other.marks, 0, size);
    }
    return Arrays.equals(marks, 0, size, other.marks, 0, other.size);
  }

  long cells() {
    long cells = 0;
    for (int i = 0; i < size; i++) {
      cells |= Mark.cells(Mark.first(marks[i]), Mark.last(marks[i]));
    }
    return cells;
  }

  /** Cells outside which two lists of the same places give every window the same answers. */
  long cellsThatMayDiffer(MarkList other, int from, int to) {
    if (size == 0 || other.size == 0) {
      return cells() | other.cells();
    }
    long cells = edgeCells(from, to) | other.edgeCells(from, to);
    for (int kind = 0; kind <= Mark.UNSURE; kind++) {
      cells |= cellsOf(kind) ^ other.cellsOf(kind);
    }
    return cells;
  }

  private long cellsOf(int kind) {
    long cells = 0;
    for (int i = 0; i < size; i++) {
      if (Mark.kind(marks[i]) == kind) {
        cells |= Mark.cells(Mark.first(marks[i]), Mark.last(marks[i]));
      }
    }
    return cells;
  }

  /** The cells in which a mark holds some of the windows whole, but not all. */
  private long edgeCells(int from, int to) {
    long cells = 0;
    for (int i = 0; i < size; i++) {
      int first = Mark.first(marks[i]);
      int last = Mark.last(marks[i]);
      if (first > from || Mark.lead(marks[i]) > 0) {
        cells |= Mark.cells(first, Math.min(last, first + Bases.WINDOW));
      }
      if (last < to || Mark.tail(marks[i]) < Bases.WINDOW) {
        cells |= Mark.cells(Math.max(first, last - Bases.WINDOW), last);
      }
    }
    return cells;
  }
}
