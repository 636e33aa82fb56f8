package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.mask;
import static org.seqshard.index.suffix.RunLayout.BLOCK_LINES;
import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;
import static org.seqshard.index.suffix.RunLayout.SIEVE_BITS;

import java.util.BitSet;
import org.seqshard.index.spill.Bisect;
import org.seqshard.wire.Bound;

/** Reads whole entries of a run, some of one line at a time. For one request, on one thread. */
final class RunRows {
  /** With this many rows for each, listing a family in vain costs less than looking for it. */
  private static final int ROWS_TO_LIST_A_FAMILY = 32;

  private final Run run;
  private final RunLayout layout;
  private final Lines lines;
  private final BitSet checkedFamilyLines = new BitSet();
  private final int restBits;
  private final int farBits;

  /** The lines of rests that were read, without their hashes, and where the first place's is. */
  private final int[] rests;

  private int firstRestBit;

  /** By an entry's place in its line: its key without the bucket's bases. */
  private final long[] keyTails = new long[LINE_ENTRIES];

  private final int[] lefts = new int[LINE_ENTRIES];
  private int wholeLine = -1;

  RunRows(Run run) {
    this.run = run;
    this.layout = run.layout();
    this.lines = run.lines();
    this.restBits = layout.restBits();
    this.farBits = layout.farBits();
    this.rests = new int[(LINE_ENTRIES * restBits / Lines.BITS + 2) * Lines.INTS + 2];
  }

  /** Reads the entries of a line whose bits are set. */
  void read(int line, int places) {
    lines.check(run.sievesAt(line, false));
    lines.check(run.sievesAt(line, true));
    readSifted(line, places);
  }

  /** The same, where both lines of sieves have just been checked. */
  void readSifted(int line, int places) {
    wholeLine = -1;
    copyRests(line, places);
    long rightAt = run.sievesAt(line, false);
    long leftAt = run.sievesAt(line, true);
    int farKeyBits = layout.farKeyBits();
    for (int unread = places; unread != 0; unread &= unread - 1) {
      int place = Integer.numberOfTrailingZeros(unread);
      long far = field(place, 0, farBits);
      keyTails[place] =
          (long) lines.charAt(rightAt, place) << farKeyBits | (far & mask(farKeyBits));
      lefts[place] = (int) (far >>> farKeyBits) << SIEVE_BITS | lines.charAt(leftAt, place);
    }
  }

  /** Reads all of a row's line, unless that was the last read, and returns the row's place. */
  int readAround(int row) {
    int line = row / LINE_ENTRIES;
    if (line != wholeLine) {
      int entries = Math.min(LINE_ENTRIES, run.entries() - line * LINE_ENTRIES);
      read(line, (1 << entries) - 1);
      wholeLine = line;
    }
    return row - line * LINE_ENTRIES;
  }

  private void copyRests(int line, int places) {
    int lineBit = line % BLOCK_LINES * LINE_ENTRIES * restBits;
    int endPlace = Integer.SIZE - Integer.numberOfLeadingZeros(places);
    int first = (lineBit + Integer.numberOfTrailingZeros(places) * restBits) / Lines.BITS;
    int last = (lineBit + endPlace * restBits - 1) / Lines.BITS;
    long restsAt = run.restsAt(line);
    for (int i = first; i <= last; i++) {
      lines.copyInts(restsAt + (long) i * Lines.BYTES, rests, (i - first) * Lines.INTS);
    }
    firstRestBit = lineBit - first * Lines.BITS;
  }

  /** Up to 32 bits of an entry's rest. */
  private long field(int place, int skipped, int bits) {
    int bit = firstRestBit + place * restBits + skipped;
    long two = Integer.toUnsignedLong(rests[bit >>> 5]) | (long) rests[(bit >>> 5) + 1] << 32;
    return two >>> (bit & 31) & mask(bits);
  }

  long key(int bucket, int place) {
    return layout.firstKey(bucket) | keyTails[place];
  }

  long keyTail(int place) {
    return keyTails[place];
  }

  long left(int place) {
    return lefts[place];
  }

  long pointer(int place) {
    int skipped = farBits + layout.offsetBits();
    return Entry.pointerTo(
        familyKey((int) field(place, skipped, restBits - skipped)),
        (int) field(place, farBits, layout.offsetBits()) * layout.stride());
  }

  private int familyKey(int number) {
    int line = number / Lines.INTS;
    long lineAt = RunLayout.HEADER_BYTES + (long) line * Lines.BYTES;
    if (!checkedFamilyLines.get(line)) {
      lines.check(lineAt);
      checkedFamilyLines.set(line);
    }
    return lines.intAt(lineAt, number - line * Lines.INTS);
  }

  /** Sets the key of every family that these rows point to, and perhaps of the run's others. */
  void addFamilies(int firstRow, int endRow, BitSet keys) {
    if (endRow - firstRow >= (long) ROWS_TO_LIST_A_FAMILY * layout.families()) {
      for (int number = 0; number < layout.families(); number++) {
        keys.set(familyKey(number));
      }
    } else {
      for (int row = firstRow; row < endRow; row++) {
        keys.set(Entry.family(pointer(readAround(row))));
      }
    }
  }

  /** The cut just before a row. */
  Bound bound(int row) {
    int place = row % LINE_ENTRIES;
    read(row / LINE_ENTRIES, 1 << place);
    long key = key(run.bucketOf(row, 0, layout.buckets()), place);
    return Bound.newBuilder().setKey(key).setTie(pointer(place)).build();
  }

  /** The number of entries below a cut. */
  int rank(Bound cut) {
    return (int)
        Bisect.first(0, run.entries(), row -> SuffixCuts.ORDER.compare(bound((int) row), cut) >= 0);
  }
}
