package org.seqshard.index.suffix;

import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.suffix.Entry.KEY_BITS;
import static org.seqshard.index.suffix.Entry.LEFT_BITS;
import static org.seqshard.index.suffix.Entry.mask;

import java.lang.foreign.MemorySegment;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.BitPacking;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.StoredFile;

/**
 * How the entries of one run are packed. A bucket is the entries whose keys share their first
 * {@code depth} bases, which the bucket table implies. An entry's sieves are the 8 bases on either
 * side of those. A seek reads the sieves of one side alone until one passes.
 *
 * <pre>
 * header    64 bytes: the seven fields of this record as ints, then zeros
 * families  {@link Lines} of their keys, ascending
 * blocks    of 15,360 entries, the last one shorter:
 *             Lines of their right sieves, two in an int, the earlier in the low half
 *             Lines of their left sieves
 *             Lines of their rests, packed without gaps from the low bit up
 * table     Lines of buckets + 1 ints: the row of each bucket's first entry, then the entry count
 * </pre>
 *
 * A rest is the key's bases after its sieve, the left bases before theirs, and then the pointer:
 * offset / stride in {@code offsetBits}, and the family's place in the list.
 */
record RunLayout(
    int stride,
    int families,
    int offsetBits,
    int depth,
    int firstBucket,
    int buckets,
    int entries) {
  static final int HEADER_BYTES = 64;
  static final int LINE_ENTRIES = 2 * Lines.INTS;
  static final int BLOCK_LINES = 512;
  static final int BLOCK_ENTRIES = BLOCK_LINES * LINE_ENTRIES;

  static final int SIEVE_BASES = 8;
  static final int SIEVE_BITS = 2 * SIEVE_BASES;

  private static final int MIN_DEPTH = 4;
  private static final int MAX_DEPTH = 15;

  /** The table then takes at most a byte for an entry, and most buckets lie in one line. */
  private static final int MAX_MEAN_BUCKET_ENTRIES = 16;

  /** The writer keeps the table in the heap. */
  private static final int MAX_BUCKETS = 1 << 22;

  private static final int MAX_ENTRIES = Integer.MAX_VALUE - BLOCK_ENTRIES;

  /** The layout for this many entries, with keys from first to last. */
  static RunLayout choose(
      int stride, int families, int maxOffset, long entries, long firstKey, long lastKey) {
    if (entries > MAX_ENTRIES) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "One node got over 2 billion new suffixes at once. Load fewer samples in a batch.");
    }
    int depth = MIN_DEPTH;
    while (depth < MAX_DEPTH
        && entries > MAX_MEAN_BUCKET_ENTRIES * bucketsAt(depth, firstKey, lastKey)
        && bucketsAt(depth + 1, firstKey, lastKey) <= MAX_BUCKETS) {
      depth++;
    }
    return new RunLayout(
        stride,
        families,
        BitPacking.bitsFor(maxOffset / stride),
        depth,
        (int) (firstKey >>> (KEY_BITS - 2 * depth)),
        (int) bucketsAt(depth, firstKey, lastKey),
        (int) entries);
  }

  /** The depth of the runs of an array of this many entries, were each range one run. */
  static int depthOfArray(long entries) {
    int depth = MIN_DEPTH;
    while (depth < MAX_DEPTH && entries > (long) MAX_MEAN_BUCKET_ENTRIES << (2 * depth)) {
      depth++;
    }
    return depth;
  }

  private static long bucketsAt(int depth, long firstKey, long lastKey) {
    int shift = KEY_BITS - 2 * depth;
    return (lastKey >>> shift) - (firstKey >>> shift) + 1;
  }

  static RunLayout read(StoredFile file) {
    MemorySegment header = file.read(0, HEADER_BYTES);
    return new RunLayout(
        header.getAtIndex(INT, 0),
        header.getAtIndex(INT, 1),
        header.getAtIndex(INT, 2),
        header.getAtIndex(INT, 3),
        header.getAtIndex(INT, 4),
        header.getAtIndex(INT, 5),
        header.getAtIndex(INT, 6));
  }

  void write(FileOutput out) {
    for (int field :
        new int[] {stride, families, offsetBits, depth, firstBucket, buckets, entries}) {
      out.writeInt(field);
    }
    out.align(HEADER_BYTES);
  }

  /** The largest offset that a pointer has room for. */
  int maxOffset() {
    return (int) Math.min(mask(offsetBits) * stride + stride - 1, mask(Candidate.OFFSET_BITS));
  }

  /** The key's place in the table; outside it if the run has no such keys. */
  int bucket(long key) {
    return (int) (key >>> (KEY_BITS - 2 * depth)) - firstBucket;
  }

  /** The nearest place in the table to a prefix of the run's depth, the table's end included. */
  int clip(int prefix) {
    return Math.min(Math.max(prefix - firstBucket, 0), buckets);
  }

  int rightSieve(long key) {
    return (int) (key >>> farKeyBits() & mask(SIEVE_BITS));
  }

  static int leftSieve(long left) {
    return (int) (left & mask(SIEVE_BITS));
  }

  /** The bases that neither the bucket nor a sieve holds. */
  long farBases(long key, long left) {
    return left >>> SIEVE_BITS << farKeyBits() | (key & mask(farKeyBits()));
  }

  /** The least key of a bucket. */
  long firstKey(int bucket) {
    return (long) (firstBucket + bucket) << (KEY_BITS - 2 * depth);
  }

  int farKeyBits() {
    return KEY_BITS - 2 * depth - SIEVE_BITS;
  }

  int farBits() {
    return LEFT_BITS - SIEVE_BITS + farKeyBits();
  }

  int pointerBits() {
    return BitPacking.bitsFor(families - 1) + offsetBits;
  }

  int restBits() {
    return farBits() + pointerBits();
  }
}
