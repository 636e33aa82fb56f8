package org.seqshard.index.marks;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.store.BitPacking;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.TrackChoice;

/**
 * Writes a MARKS file, in the frame of {@link SectionWriter}. A track's section 0 has usual marks.
 * Each other section has exceptions, and its notes are a {@link TrackChoice} that says of which
 * generation each sample's are.
 *
 * <pre>
 * body  for each tile, runs of marks of one form:
 *         header (8), from the high bits: the least mark's form, the least first and last place,
 *           the bits for a first and for a last place (4 each), the number of marks (20)
 *         for each mark, bit-packed from the high bits: first place, last place and sample, each
 *           less the least; or, if the number is 0, the words of a bitmap of samples
 * head  the body's offset (8); of usual marks, the offset up to which they are fixed (8)
 *       for each tile: cells (8); its number times 2^47, plus where in the body it ends (8);
 *         of usual marks, the cells whose windows all lie inside one (8)
 * </pre>
 *
 * The cells of usual marks are those that they touch. Those of exceptions are where one of them may
 * differ from the usual.
 */
final class MarksWriter implements AutoCloseable {
  static final int USUAL = 0;
  static final int SAMPLE_BITS = Long.SIZE - 1 - Mark.BITS;
  static final int COUNT_BITS = 20;
  static final int WIDTH_BITS = 4;
  static final int END_BITS = 47;

  private final SectionWriter sections;
  private final FileOutput out;
  private final LongArrayList head = new LongArrayList();
  private final LongArrayList run = new LongArrayList();
  private final LongArrayList values = new LongArrayList();
  private int firstSample;
  private int lastSample;
  private long bodyAt;
  private int section;

  MarksWriter(FileStore store) {
    this.sections = new SectionWriter(store, FileKind.MARKS);
    this.out = sections.bodies();
  }

  /** A mark with its sample. Usual marks have sample 0. */
  static long entry(long mark, int sample) {
    return mark << SAMPLE_BITS | sample;
  }

  static long mark(long entry) {
    return entry >>> SAMPLE_BITS;
  }

  static int sample(long entry) {
    return (int) (entry & BitPacking.mask(SAMPLE_BITS));
  }

  void setHolders(String track, int section, TrackChoice holders) {
    sections.setNotes(new SectionWriter.Name(track, section), holders.toByteArray());
  }

  void startBlock(int section, int first, int last) {
    this.section = section;
    firstSample = first;
    lastSample = last;
    bodyAt = out.position();
    head.elementsCount = 0;
    head.add(bodyAt, 0);
  }

  /** Tiles come in order. Empties the entries. */
  void addTile(int tile, long cells, LongArrayList entries) {
    if (cells == 0 && entries.isEmpty()) {
      return;
    }
    long[] sorted = entries.buffer;
    Arrays.sort(sorted, 0, entries.size());
    int words = lastSample / Long.SIZE - firstSample / Long.SIZE + 1;
    int fewestInBitmap =
        (words + 2) * Long.SIZE / (BitPacking.bitsFor(lastSample - firstSample) + Byte.SIZE);
    for (int from = 0, to = 0; from < entries.size(); from = to) {
      while (to < entries.size() && mark(sorted[to]) == mark(sorted[from])) {
        to++;
      }
      if (to - from >= fewestInBitmap) {
        writeBitmap(sorted, from, to, words);
      } else {
        addToRun(sorted, from, to);
      }
    }
    endRun();
    head.add(cells, (long) tile << END_BITS | (out.position() - bodyAt));
    if (section == USUAL) {
      head.add(deepCells(entries));
    }
    entries.elementsCount = 0;
  }

  private static long deepCells(LongArrayList entries) {
    long deep = 0;
    long unsure = 0;
    for (var entry : entries) {
      long mark = mark(entry.value);
      deep |= Mark.deepCells(mark);
      unsure |= Mark.kind(mark) == Mark.UNSURE ? Mark.cells(Mark.first(mark), Mark.last(mark)) : 0;
    }
    return deep & ~unsure;
  }

  private void writeBitmap(long[] entries, int from, int to, int words) {
    writeHeader(mark(entries[from]), 0, 0, 0);
    for (int word = firstSample / Long.SIZE, i = from;
        word < firstSample / Long.SIZE + words;
        word++) {
      long samples = 0;
      for (; i < to && sample(entries[i]) / Long.SIZE == word; i++) {
        samples |= 1L << sample(entries[i]);
      }
      out.writeLong(samples);
    }
  }

  private void addToRun(long[] entries, int from, int to) {
    if (!run.isEmpty() && Mark.form(mark(run.get(0))) != Mark.form(mark(entries[from]))) {
      endRun();
    }
    for (int i = from; i < to; i++) {
      if (i == from || entries[i] != entries[i - 1]) {
        run.add(entries[i]);
      }
      if (run.size() == BitPacking.mask(COUNT_BITS)) {
        endRun();
      }
    }
  }

  private void endRun() {
    if (run.isEmpty()) {
      return;
    }
    int leastFirst = Mark.first(mark(run.get(0)));
    int leastLast = Mark.LAST_PLACE;
    int mostLast = 0;
    for (int i = 0; i < run.size(); i++) {
      leastLast = Math.min(leastLast, Mark.last(mark(run.buffer[i])));
      mostLast = Math.max(mostLast, Mark.last(mark(run.buffer[i])));
    }
    int firstBits = BitPacking.bitsFor(Mark.first(mark(run.get(run.size() - 1))) - leastFirst);
    int lastBits = BitPacking.bitsFor(mostLast - leastLast);
    int sampleBits = BitPacking.bitsFor(lastSample - firstSample);
    writeHeader(
        Mark.of(Mark.form(mark(run.get(0))), leastFirst, leastLast),
        firstBits,
        lastBits,
        run.size());
    values.elementsCount = 0;
    for (int i = 0; i < run.size(); i++) {
      long mark = mark(run.buffer[i]);
      long places =
          (long) (Mark.first(mark) - leastFirst) << lastBits | (Mark.last(mark) - leastLast);
      values.add(places << sampleBits | (sample(run.buffer[i]) - firstSample));
    }
    new BitPacking(0, firstBits + lastBits + sampleBits).write(values, out);
    run.elementsCount = 0;
  }

  private void writeHeader(long least, int firstBits, int lastBits, int count) {
    out.writeLong(
        ((least << WIDTH_BITS | firstBits) << WIDTH_BITS | lastBits) << COUNT_BITS | count);
  }

  /** A block that says nothing is left out. */
  void endBlock(String track, int family, int fixedEnd) {
    head.set(1, fixedEnd);
    if (head.size() > 2 || fixedEnd > 0) {
      var bytes = ByteBuffer.allocate(head.size() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      bytes.asLongBuffer().put(head.buffer, 0, head.size());
      sections.add(
          new SectionWriter.Name(track, section),
          family,
          firstSample,
          lastSample,
          MemorySegment.ofBuffer(bytes));
    }
  }

  Optional<FileRef> finish() {
    return sections.finish();
  }

  @Override
  public void close() {
    sections.close();
  }
}
