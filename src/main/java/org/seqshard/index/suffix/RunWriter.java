package org.seqshard.index.suffix;

import static com.google.common.base.Preconditions.checkState;
import static org.seqshard.index.suffix.RunLayout.BLOCK_ENTRIES;

import org.seqshard.common.WorkMemory;
import org.seqshard.index.store.FileOutput;
import org.seqshard.wire.FileRef;

/** Writes ascending entries as a run, laid out as {@link RunLayout} says. */
final class RunWriter {
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private final RunLayout layout;
  private final FamilyNumbers families;
  private final FileOutput out;
  private final LineWriter lines;
  private final int[] bucketSizes;
  private final char[] rightSieves;
  private final char[] leftSieves;
  private final long[] rests;
  private int restBits;
  private int entries;

  RunWriter(RunLayout layout, FamilyNumbers families, FileOutput out) {
    this.families = families;
    this.layout = layout;
    this.out = out;
    this.lines = new LineWriter(out);
    memory.reach((long) Integer.BYTES * layout.buckets());
    this.bucketSizes = new int[layout.buckets()];
    int blockEntries = Math.min(BLOCK_ENTRIES, layout.entries());
    this.rightSieves = new char[blockEntries];
    this.leftSieves = new char[blockEntries];
    this.rests = new long[blockEntries * layout.restBits() / Long.SIZE + 2];
    layout.write(out);
    families.keys().forEach(lines::add);
    lines.pad();
  }

  void add(long high, long low) {
    long key = Entry.key(high);
    long left = Entry.left(low);
    long pointer = Entry.pointer(high, low);
    rightSieves[entries % BLOCK_ENTRIES] = (char) layout.rightSieve(key);
    leftSieves[entries % BLOCK_ENTRIES] = (char) RunLayout.leftSieve(left);
    put(layout.farBases(key, left), layout.farBits());
    put(
        (long) families.numberOf(Entry.family(pointer)) << layout.offsetBits()
            | Entry.offset(pointer) / layout.stride(),
        layout.pointerBits());
    bucketSizes[layout.bucket(key)]++;
    if (++entries % BLOCK_ENTRIES == 0) {
      endBlock(BLOCK_ENTRIES);
    }
  }

  FileRef finish() {
    checkState(entries == layout.entries(), "%s entries for %s", entries, layout);
    endBlock(entries % BLOCK_ENTRIES);
    int row = 0;
    for (int size : bucketSizes) {
      lines.add(row);
      row += size;
    }
    lines.add(row);
    lines.pad();
    memory.release();
    return out.finish();
  }

  private void put(long value, int bits) {
    int word = restBits / Long.SIZE;
    int shift = restBits % Long.SIZE;
    rests[word] |= value << shift;
    rests[word + 1] = value >>> 1 >>> (Long.SIZE - 1 - shift);
    restBits += bits;
  }

  private void write(char[] sieves, int count) {
    for (int i = 0; i < count; i += 2) {
      lines.add(sieves[i] | (i + 1 < count ? sieves[i + 1] : 0) << Character.SIZE);
    }
    lines.pad();
  }

  private void endBlock(int count) {
    write(rightSieves, count);
    write(leftSieves, count);
    for (int bit = 0; bit < restBits; bit += Integer.SIZE) {
      lines.add((int) (rests[bit / Long.SIZE] >>> bit));
    }
    lines.pad();
    rests[0] = 0;
    restBits = 0;
  }
}
