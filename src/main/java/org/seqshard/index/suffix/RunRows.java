package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.mask;
import static org.seqshard.index.suffix.RunLayout.BLOCK_ENTRIES;
import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;
import static org.seqshard.index.suffix.RunLayout.SIEVE_BITS;

import java.util.BitSet;
import org.seqshard.spill.Bisect;
import org.seqshard.wire.Bound;

/** Reads whole entries of a run, fastest when they are near one another. For one thread. */
final class RunRows {
  /** With this many rows for each, listing a family in vain costs less than looking for it. */
  private static final int ROWS_TO_LIST_A_FAMILY = 32;

  private final Run run;
  private final RunLayout layout;
  private final Lines sieves;
  private final Lines rests;
  private final Lines families;
  private final int farBits;
  private final int pointerBits;

  private int lineRow = -LINE_ENTRIES;
  private long rightAt;
  private long leftAt;
  private long restsAt;
  private int lineRestBit;

  private int place;
  private int restBit;
  private long farBases;

  RunRows(Run run) {
    this.run = run;
    this.layout = run.layout();
    this.sieves = run.lines();
    this.rests = run.lines();
    this.families = run.lines();
    this.farBits = layout.farBits();
    this.pointerBits = layout.pointerBits();
  }

  /** Makes a row the one whose key, left bases and pointer are read. */
  void moveTo(int row) {
    if (row < lineRow || row >= lineRow + LINE_ENTRIES) {
      enter(row / LINE_ENTRIES);
    }
    place = row - lineRow;
    restBit = lineRestBit + place * (farBits + pointerBits);
    farBases = rests.bits(restsAt, restBit, farBits);
  }

  private void enter(int line) {
    rightAt = run.sievesAt(line, false);
    leftAt = run.sievesAt(line, true);
    sieves.check(rightAt);
    sieves.check(leftAt);
    restsAt = run.restsAt(line);
    lineRow = line * LINE_ENTRIES;
    lineRestBit = lineRow % BLOCK_ENTRIES * (farBits + pointerBits);
  }

  long key(int bucket) {
    return layout.key(bucket, sieve(rightAt), farBases);
  }

  long left() {
    return layout.left(sieve(leftAt), farBases);
  }

  private int sieve(long lineAt) {
    return (char) (sieves.word(lineAt, place >>> 2) >>> ((place & 3) * SIEVE_BITS));
  }

  long pointer() {
    long stored = rests.bits(restsAt, restBit + farBits, pointerBits);
    return Entry.pointerTo(
        familyKey((int) (stored >>> layout.offsetBits())),
        (int) (stored & mask(layout.offsetBits())) * layout.stride());
  }

  private int familyKey(int number) {
    return families.get(RunLayout.HEADER_BYTES, number);
  }

  /** Sets the key of every family that these rows point to, and perhaps of the run's others. */
  void addFamilies(int firstRow, int endRow, BitSet keys) {
    if (endRow - firstRow >= (long) ROWS_TO_LIST_A_FAMILY * layout.families()) {
      for (int number = 0; number < layout.families(); number++) {
        keys.set(familyKey(number));
      }
    } else {
      for (int row = firstRow; row < endRow; row++) {
        moveTo(row);
        keys.set(Entry.family(pointer()));
      }
    }
  }

  /** The cut just before a row. */
  Bound bound(int row) {
    moveTo(row);
    long key = key(run.bucketOf(row, 0, layout.buckets()));
    return Bound.newBuilder().setKey(key).setTie(pointer()).build();
  }

  /** The number of entries below a cut. */
  int rank(Bound cut) {
    return (int)
        Bisect.first(0, run.entries(), row -> SuffixCuts.ORDER.compare(bound((int) row), cut) >= 0);
  }
}
