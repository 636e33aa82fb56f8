package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.FieldBytes;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.store.FileOutput;

/**
 * Writes a REGIONS file: lists in the order of their keys, in blocks. A block holds lists of one
 * family and track, so mostly the same stretch in many samples, whose numbers pack tightly and
 * whose names repeat.
 *
 * <pre>
 * for each block
 *   pool       a zero byte for null, then chroms, names, types, scores and attributes as blobs
 *   details    table, a row a region: pool offsets of name, type, score and attributes
 *   beyond     table, a row a list: the numbers of Beyond, and the pool offsets of its names
 * for each block, section by section (see Section): its head, all that a track test or join reads
 *   header     offsets of pool and details (8 each); sizes of details and beyond, numbers of lists
 *              and of regions (4 each)
 *   regions    table, a row a region: start less the bin's start, length, strand
 *   lists      table, a row a list: sample, generation, ordinal, regions up to its end,
 *              chrom's pool offset, bin's start, bin's length, halo
 * for each block, in the same order: its entry in the directory
 *              family, first and last sample, head's size (4 each), head's offset (8)
 * for each section
 *              track, 1 for labels or else 0, offset of its first entry, number of entries
 * trailer      offset of the sections (8)
 * </pre>
 *
 * Tables are those of {@link PackedColumn}; varints and blobs those of {@link ByteWriter}.
 */
final class RegionWriter {
  /**
   * Bounds what a look-up of one list must check, to some 6 microseconds. A list is never cut, so a
   * block may pass this by one list.
   */
  private static final int BLOCK_ROWS = 1 << 14;

  private final FileOutput out;
  private final SectionWriter heads;
  private final LongArrayList[] details = columns(StoredRegion.DETAILS.size());
  private final LongArrayList[] beyond = columns(FarRegions.COLUMNS);
  private final LongArrayList[] regions = columns(Block.REGION_COLUMNS);
  private final LongArrayList[] lists = columns(Block.LIST_COLUMNS);
  private final ByteWriter bytes = new ByteWriter();
  private @Nullable OpenBlock open;

  /** The block being written, and the key of its first list. */
  private record OpenBlock(ListHead.Key key, PoolWriter pool) {
    boolean takes(ListHead.Key other) {
      return key.family() == other.family()
          && key.labels() == other.labels()
          && key.track().equals(other.track());
    }
  }

  RegionWriter(SectionWriter heads) {
    this.out = heads.bodies();
    this.heads = heads;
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
    if (open == null || !open.takes(key) || regions[0].size() + lists[0].size() > BLOCK_ROWS) {
      endBlock();
      open = new OpenBlock(key, new PoolWriter(out));
    }
    PoolWriter pool = open.pool();
    for (int i = 0; i < head.size(); i++) {
      StoredRegion region = cursor.nextRegion();
      append(
          regions, region.start() - place.start(), region.end() - region.start(), region.strand());
      for (int field = 0; field < details.length; field++) {
        details[field].add(pool.add(region.details()[field]));
      }
    }
    append(beyond, head.beyond().numbers());
    for (int slot = 0; slot < FarRegions.NAMES; slot++) {
      beyond[FarRegions.NUMBERS + slot].add(pool.add(head.beyond().names()[slot]));
    }
    append(
        lists,
        key.sample(),
        key.generation(),
        key.ordinal(),
        regions[0].size(),
        pool.add(FieldBytes.encode(place.chrom())),
        place.start(),
        place.end() - place.start(),
        place.halo());
  }

  private static void append(LongArrayList[] table, long... row) {
    for (int i = 0; i < row.length; i++) {
      table[i].add(row[i]);
    }
  }

  private void endBlock() {
    if (open == null) {
      return;
    }
    int lastSample = (int) lists[0].get(lists[0].size() - 1);
    var header = ByteBuffer.allocate(Block.HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    header.putLong(open.pool().start()).putLong(out.position());
    for (LongArrayList[] columns : List.of(details, beyond)) {
      MemorySegment table = PackedColumn.takeTable(columns);
      header.putInt((int) table.byteSize());
      out.write(table);
    }
    header.putInt(lists[0].size()).putInt(regions[0].size());
    bytes.clear().raw(MemorySegment.ofArray(header.array()));
    bytes.raw(PackedColumn.takeTable(regions)).raw(PackedColumn.takeTable(lists));
    ListHead.Key key = open.key();
    heads.add(
        new SectionWriter.Name(key.track(), key.labels() ? 1 : 0),
        key.family(),
        key.sample(),
        lastSample,
        bytes.segment());
  }

  void finish() {
    endBlock();
  }
}
