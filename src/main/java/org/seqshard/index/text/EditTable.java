package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;

/**
 * Reads what {@link EditTableWriter} wrote: a block's edits in dictionary order, each with the
 * lanes that carry it. An edit is read as an <i>entry</i>, which says all there is of a
 * substitution. Each step of a look-up has a {@code fetch} twin that asks for what it will read.
 * Not thread-safe.
 */
public final class EditTable {
  static final int COLUMNS = 3;
  static final int KIND_BITS = 3;

  /** Kinds below this are substitutions. The others reach up to 4, 8, 16 and 32 offsets. */
  static final int SUBSTITUTIONS = 4;

  /** For each kind, from the low byte on, how many offsets it reaches. */
  private static final long REACHES = 0x2010_0804_0101_0101L;

  /** The bytes that hold how many bases an edit removes and adds. */
  static final int SHAPE_BYTES = 2;

  /** A look-up seldom reads more. */
  private static final int ENTRIES_FETCHED = 16;

  private final LaneSets sets;
  private final int bucketShift;
  private final int offsetShift;
  private final int codeBytes;
  private final Packed buckets;
  private final Packed entries;

  EditTable(Part part, int firstColumn, LaneSets sets) {
    this.sets = sets;
    int coding = (int) part.constant(firstColumn);
    bucketShift = coding & 0xff;
    offsetShift = coding >>> 8 & 0xff;
    codeBytes = coding >>> 16;
    buckets = part.column(firstColumn + 1);
    entries = part.column(firstColumn + 2);
  }

  public int size() {
    return entries.size();
  }

  public void fetchFirst(int offset, Prefetch prefetch) {
    if (offset >>> bucketShift < buckets.size()) {
      buckets.fetch(offset >>> bucketShift, prefetch);
    }
  }

  /** An index before which no edit has a start at an offset, or removes it, or lies after it. */
  public int first(int offset) {
    int bucket = offset >>> bucketShift;
    return bucket < buckets.size() ? buckets.getInt(bucket) : size();
  }

  public void fetchEntries(int first, Prefetch prefetch) {
    entries.fetch(first, Math.min(size(), first + ENTRIES_FETCHED) - 1, prefetch);
  }

  public long entry(int index) {
    return entries.get(index);
  }

  public int offset(long entry) {
    return (int) (entry >>> offsetShift);
  }

  /** From this offset on, an edit has no starts and removes nothing. */
  public int reach(long entry) {
    int kind = kind(entry);
    return offset(entry) + (int) (REACHES >>> (Byte.SIZE * kind) & 0xff);
  }

  private static int kind(long entry) {
    return (int) entry & (1 << KIND_BITS) - 1;
  }

  public static boolean isSubstitution(long entry) {
    return kind(entry) < SUBSTITUTIONS;
  }

  /** The window at one of a substitution's starts, where the dictionary has the plain one. */
  public long substitute(long entry, int start, long plain) {
    return Edit.substitute(plain, offset(entry) - start, entry & 3);
  }

  private int code(long entry) {
    return (int) ((entry & ~(-1L << offsetShift)) >>> KIND_BITS);
  }

  /** Appends the entries from an index on that lie before an offset. */
  public void copyBefore(int first, int offset, LongArrayList target) {
    entries.copyBelow(first, (long) offset << offsetShift, target);
  }

  /** Asks for what {@link #edit} and {@link #carriers} will read, of any but a substitution. */
  public void fetchLetters(long entry, Prefetch prefetch) {
    sets.fetch(code(entry), prefetch);
  }

  public Edit edit(long entry) {
    if (isSubstitution(entry)) {
      return new Edit(offset(entry), 1, 1, entry << (Long.SIZE - 2));
    }
    int shape = (int) sets.bytes(code(entry), SHAPE_BYTES);
    int added = shape >>> 8 & 0xff;
    int bytes = letterBytes(added);
    long letters =
        bytes == 0 ? 0 : sets.bytes(code(entry) + SHAPE_BYTES + codeBytes, bytes) << (-8 * bytes);
    return new Edit(offset(entry), shape & 0xff, added, letters);
  }

  static int letterBytes(int letters) {
    return (letters + 3) / 4;
  }

  /** The code of the set of lanes that carry an edit. */
  public int carriers(long entry) {
    if (isSubstitution(entry)) {
      return code(entry);
    }
    long code = sets.bytes(code(entry) + SHAPE_BYTES, codeBytes);
    return (int) (code & ~(-1L << (Byte.SIZE * codeBytes)));
  }

  boolean contains(Edit edit) {
    for (int i = first(edit.offset()); i < size() && offset(entry(i)) <= edit.offset(); i++) {
      if (offset(entry(i)) == edit.offset() && edit(entry(i)).equals(edit)) {
        return true;
      }
    }
    return false;
  }
}
