package org.seqshard.index.sections;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.Bisect;

/** A place in a section's directory, for one request. Moving on to the next family is cheapest. */
public final class BlockCursor {
  static final int ENTRY_BYTES = 24;

  // An entry's cells, which the offset of the block's head follows.
  private static final int FAMILY = 0;
  private static final int FIRST_SAMPLE = 1;
  private static final int LAST_SAMPLE = 2;
  private static final int HEAD_BYTES = 3;

  public final Section section;
  private final MemorySegment bytes;
  private int block;

  // A stretch of the file that has been checked.
  private long checkedFrom;
  private long checkedTo;

  public BlockCursor(Section section) {
    this.section = section;
    this.bytes = section.file().unchecked();
  }

  /** The lowest family from this one on that any cursor has. Leaves each at its own lowest. */
  public static int nextFamily(List<BlockCursor> cursors, int from) {
    int next = Candidate.KEYS;
    for (BlockCursor cursor : cursors) {
      cursor.seek(from);
      next = Math.min(next, cursor.family());
    }
    return next;
  }

  /** Moves to the first block of this family or a later one. */
  public void seek(int family) {
    if (isFirstFrom(family)) {
      return;
    }
    // This reads unchecked bytes, but the entries on both sides of the result prove it.
    block =
        (int) Bisect.first(0, section.blocks(), i -> bytes.get(INT, entryAt((int) i)) >= family);
    if (!isFirstFrom(family)) {
      throw section.file().damaged("its blocks are out of order");
    }
  }

  private boolean isFirstFrom(int family) {
    return (block == 0 || cell(block - 1, FAMILY) < family) && family() >= family;
  }

  public void next() {
    block++;
  }

  /** The block's, or {@link Candidate#KEYS} past the last. */
  public int family() {
    return block == section.blocks() ? Candidate.KEYS : cell(block, FAMILY);
  }

  public BlockEntry entry() {
    return new BlockEntry(
        section.file(),
        cell(block, FIRST_SAMPLE),
        cell(block, LAST_SAMPLE),
        bytes.get(LONG, entryAt(block + 1) - Long.BYTES),
        cell(block, HEAD_BYTES));
  }

  private int cell(int ofBlock, int cell) {
    long at = entryAt(ofBlock);
    if (at < checkedFrom || at + ENTRY_BYTES > checkedTo) {
      section.file().check(at, ENTRY_BYTES);
      checkedFrom = at / BLOCK_BYTES * BLOCK_BYTES;
      checkedTo = Math.ceilDiv(at + ENTRY_BYTES, BLOCK_BYTES) * BLOCK_BYTES;
    }
    return bytes.get(INT, at + (long) cell * Integer.BYTES);
  }

  private long entryAt(int ofBlock) {
    return section.entriesAt() + (long) ofBlock * ENTRY_BYTES;
  }
}
