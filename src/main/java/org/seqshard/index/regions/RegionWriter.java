package org.seqshard.index.regions;

import static org.seqshard.index.store.FileFormat.BYTE;

import com.carrotsearch.hppc.LongArrayList;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.store.FileOutput;

/**
 * Writes the lists of a REGIONS file, in the order of their keys and in the frame of {@link
 * SectionWriter}. A block holds lists of one family and track, so mostly the same stretch in many
 * samples, whose numbers pack tightly and whose names repeat.
 *
 * <pre>
 * body
 *   pool     a zero byte for null, then stems of names, types, scores and attributes as blobs
 *   details  table, a row a region: pool offsets of name, type, score and attributes; then
 *            the number of its {@link NumberedName}
 *   beyond   table, a row a list: the numbers of FarRegions, its names' offsets, their numbers
 *   bins     table, a row a list: sample less the row, generation, bin's length, ordinal, chrom,
 *            bin's start, halo; then a pool of chroms. Left out if the family has written the same.
 * head, which with the bins is all that a track test or join reads
 *   numbers  lists, regions; offset of the pool; bytes of pool, details and beyond; how far before
 *            the end of those the bins are, and their bytes
 *   lists    table, a row a list: its regions
 *   regions  table, a row a region: start less the bin's start, length, strand
 * </pre>
 *
 * Tables are those of {@link ColumnWriter}; numbers and blobs those of {@link ByteWriter}.
 */
public final class RegionWriter {
  static final int SECTION = 0;

  /**
   * Bounds what a look-up of one list must check, to some 6 microseconds. A list is never cut, so a
   * block may pass this by one list.
   */
  private static final int BLOCK_REGIONS = 1 << 14;

  /** Sparse tracks reach this first, so their blocks end at the same bins and can share them. */
  private static final int BLOCK_LISTS = 1 << 10;

  /** Bounds the heap in a family of very many bins. */
  private static final int MOST_SHARED_BYTES = 8 << 20;

  /** A table of few bins counts as this much. */
  private static final int LEAST_TABLE_BYTES = 32 << 10;

  /** Its columns, and what packs them. */
  private static final int REGION_BYTES = 112;

  private final WorkMemory.Peak memory = new WorkMemory.Peak();

  private final FileOutput out;
  private final SectionWriter sections;
  private final LongArrayList[] details = columns(RegionBlock.DETAIL_COLUMNS);
  private final LongArrayList[] beyond = columns(FarRegions.COLUMNS);
  private final LongArrayList[] regions = columns(RegionBlock.REGION_COLUMNS);
  private final LongArrayList[] bins = columns(BinTable.COLUMNS);
  private final LongArrayList sizes = new LongArrayList();
  private final ByteWriter chroms = new ByteWriter();
  private final Map<String, Integer> chromOffsets = new HashMap<>();
  private final Map<Table, Long> binTables = new HashMap<>();
  private final ByteWriter bytes = new ByteWriter();
  private final ColumnWriter tables = new ColumnWriter(bytes);
  private @Nullable OpenBlock open;
  private int lastSample;
  private int family;
  private long sharedBytes;

  /** Constant columns read the same for any number of rows. */
  private record Table(int rows, ByteString bytes) {}

  /** The block being written, and the key of its first list. */
  private record OpenBlock(ListHead.Key key, PoolWriter pool) {}

  RegionWriter(SectionWriter sections) {
    this.out = sections.bodies();
    this.sections = sections;
  }

  private static LongArrayList[] columns(int count) {
    var columns = new LongArrayList[count];
    Arrays.setAll(columns, _ -> new LongArrayList());
    return columns;
  }

  /** Adds the list, reading its regions from the cursor. */
  void add(ListHead head, ListCursor cursor) {
    ListHead.Key key = head.key();
    ListHead.Place place = head.place();
    PoolWriter pool = blockFor(key).pool();
    memory.reach(
        (long) REGION_BYTES * (regions[0].size() + head.size()) + 4L * chroms.size() + sharedBytes);
    for (int i = 0; i < head.size(); i++) {
      StoredRegion region = cursor.nextRegion();
      append(
          regions, region.start() - place.start(), region.end() - region.start(), region.strand());
      pool.addName(region.name(), details[StoredRegion.NAME], details[RegionBlock.NAME_NUMBER]);
      for (int field = StoredRegion.NAME + 1; field < RegionBlock.NAME_NUMBER; field++) {
        details[field].add(pool.add(region.details()[field]));
      }
    }
    append(beyond, head.beyond().numbers());
    for (int slot = 0; slot < FarRegions.NAMES; slot++) {
      int column = FarRegions.NUMBERS + slot;
      pool.addName(head.beyond().names()[slot], beyond[column], beyond[column + FarRegions.NAMES]);
    }
    append(
        bins,
        key.sample() - sizes.size(),
        key.generation(),
        place.end() - place.start(),
        key.ordinal(),
        chromOffsets.computeIfAbsent(place.chrom(), this::addChrom),
        place.start(),
        place.halo());
    sizes.add(head.size());
    lastSample = key.sample();
  }

  /** A block's samples ascend. A section's need not, once a block was copied among others. */
  private OpenBlock blockFor(ListHead.Key key) {
    if (open == null
        || open.key().family() != key.family()
        || !open.key().track().equals(key.track())
        || key.sample() < lastSample
        || sizes.size() == BLOCK_LISTS
        || regions[0].size() > BLOCK_REGIONS) {
      endBlock();
      chroms.clear().blob(null);
      chromOffsets.clear();
      open = new OpenBlock(key, new PoolWriter(out));
    }
    return open;
  }

  /** Whether a block would gain too little from more lists to be worth writing anew. */
  static boolean isFull(RegionBlock block) {
    return block.lists >= BLOCK_LISTS / 2 || block.regions >= BLOCK_REGIONS / 2;
  }

  /** Adds a block as it is. The key is that of its first list. */
  void copy(ListHead.Key key, RegionBlock block) {
    endBlock();
    RegionBlock.Parts parts = block.parts();
    long poolAt = out.position();
    out.write(parts.pool());
    finishBlock(key, block.lastSample, block.lists, block.regions, poolAt, parts);
  }

  private int addChrom(String chrom) {
    int offset = chroms.size();
    chroms.text(chrom);
    return offset;
  }

  private static void append(LongArrayList[] table, long... row) {
    for (int i = 0; i < row.length; i++) {
      table[i].add(row[i]);
    }
  }

  /** Call it after the last list. */
  void endBlock() {
    if (open == null) {
      return;
    }
    int listCount = sizes.size();
    int regionCount = regions[0].size();
    var parts =
        new RegionBlock.Parts(
            MemorySegment.NULL,
            take(MemorySegment.NULL, details),
            take(MemorySegment.NULL, beyond),
            take(chroms.segment(), bins),
            take(take(MemorySegment.NULL, regions), sizes));
    finishBlock(open.key(), lastSample, listCount, regionCount, open.pool().start(), parts);
    open = null;
  }

  /** A table of the columns, and then some more bytes. */
  private MemorySegment take(MemorySegment after, LongArrayList... columns) {
    bytes.clear();
    tables.takeTable(columns);
    return MemorySegment.ofArray(bytes.raw(after).toArray());
  }

  /** Writes all that follows a block's pool. */
  private void finishBlock(
      ListHead.Key key,
      int last,
      int listCount,
      int regionCount,
      long poolAt,
      RegionBlock.Parts parts) {
    bytes
        .clear()
        .number(listCount)
        .number(regionCount)
        .number(poolAt)
        .number(out.position() - poolAt);
    bytes.number(parts.details().byteSize()).number(parts.beyond().byteSize());
    out.write(parts.details());
    out.write(parts.beyond());
    long endAt = out.position();
    long binsAt = writeUnlessWritten(key.family(), listCount, parts.bins());
    bytes.number(endAt - binsAt).number(parts.bins().byteSize()).raw(parts.tables());
    sections.add(
        new SectionWriter.Name(key.track(), SECTION),
        key.family(),
        key.sample(),
        last,
        bytes.segment());
  }

  private long writeUnlessWritten(int itsFamily, int rows, MemorySegment binTable) {
    if (itsFamily != family) {
      family = itsFamily;
      binTables.clear();
      sharedBytes = 0;
    }
    var content = new Table(rows, ByteString.copyFrom(binTable.toArray(BYTE)));
    Long written = binTables.get(content);
    if (written != null) {
      return written;
    }
    long at = out.position();
    out.write(binTable);
    if (sharedBytes < MOST_SHARED_BYTES) {
      sharedBytes += Math.max(LEAST_TABLE_BYTES, binTable.byteSize());
      binTables.put(content, at);
    }
    return at;
  }
}
