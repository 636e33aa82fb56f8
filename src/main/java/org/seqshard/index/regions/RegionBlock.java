package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongHashSet;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.index.store.StoredFile;

/**
 * The columns of one block of {@link RegionWriter}, opened for one thread and one request. Each
 * part is checked when it is first needed.
 */
final class RegionBlock {
  static final int REGION_COLUMNS = 3;
  static final int NAME_NUMBER = StoredRegion.DETAILS.size();
  static final int DETAIL_COLUMNS = NAME_NUMBER + 1;

  final int lists;
  final int regions;
  final int firstSample;
  final int lastSample;
  final PackedColumn size;
  final PackedColumn startInBin;
  final PackedColumn length;
  final PackedColumn strand;
  final Pool pool;

  private final StoredFile file;
  private final long binsAt;
  private final long binsBytes;
  private final long tablesAt;
  private final long headEnd;
  private final long poolAt;
  private final long detailsAt;
  private final long beyondAt;
  private final long endAt;
  private @Nullable BinTable bins;
  private PackedColumn @Nullable [] details;
  private PackedColumn @Nullable [] beyond;
  private long @Nullable [] regionsUpTo;

  RegionBlock(BlockEntry entry) {
    file = entry.file();
    firstSample = entry.firstSample();
    lastSample = entry.lastSample();
    file.check(entry.headAt(), entry.headBytes());
    var in = new Varints(file.unchecked(), entry.headAt());
    lists = (int) in.next();
    regions = (int) in.next();
    poolAt = in.next();
    detailsAt = poolAt + in.next();
    beyondAt = detailsAt + in.next();
    endAt = beyondAt + in.next();
    binsAt = endAt - in.next();
    binsBytes = in.next();
    pool = new Pool(file, poolAt, detailsAt - poolAt);
    tablesAt = in.position();
    headEnd = entry.headAt() + entry.headBytes();
    size = PackedColumn.readTable(in, 1, lists)[0];
    PackedColumn[] table = PackedColumn.readTable(in, REGION_COLUMNS, regions);
    startInBin = table[0];
    length = table[1];
    strand = table[2];
  }

  /** The parts that say nothing of where they lie, checked now. */
  record Parts(
      MemorySegment pool,
      MemorySegment details,
      MemorySegment beyond,
      MemorySegment bins,
      MemorySegment tables) {}

  Parts parts() {
    return new Parts(
        file.read(poolAt, detailsAt - poolAt),
        file.read(detailsAt, beyondAt - detailsAt),
        file.read(beyondAt, endAt - beyondAt),
        file.read(binsAt, binsBytes),
        file.read(tablesAt, headEnd - tablesAt));
  }

  BinTable bins() {
    if (bins == null) {
      bins = new BinTable(file, binsAt, binsBytes, lists);
    }
    return bins;
  }

  /** If so, their lists of one number are of the same bin and generation. */
  boolean sharesBinsWith(RegionBlock other) {
    return binsAt == other.binsAt && file.equals(other.file);
  }

  int firstListFrom(int sample) {
    return sample <= firstSample ? 0 : sample > lastSample ? lists : bins().firstRowFrom(sample);
  }

  int firstRegion(int list) {
    if (list == 0) {
      return 0;
    }
    if (regionsUpTo == null) {
      regionsUpTo = size.unpack(0, lists, new long[lists + 3]);
      for (int i = 1; i < lists; i++) {
        regionsUpTo[i] += regionsUpTo[i - 1];
      }
    }
    return (int) regionsUpTo[list - 1];
  }

  long beyond(int number, int list) {
    if (beyond == null) {
      beyond = table(beyondAt, endAt, FarRegions.COLUMNS, lists);
    }
    return beyond[number].get(list);
  }

  /** Where in the pool a region has the field at this place of {@link StoredRegion#DETAILS}. */
  long detailAt(int detail, int region) {
    long offset = details()[detail].get(region);
    return detail == StoredRegion.NAME
        ? NumberedName.place(offset, details()[NAME_NUMBER].get(region))
        : offset;
  }

  /** Whether some region's name ends in one of these numbers, or in none for 0. */
  boolean hasNameNumber(LongHashSet numbers) {
    PackedColumn column = details()[NAME_NUMBER];
    return IntStream.range(0, regions).anyMatch(region -> numbers.contains(column.get(region)));
  }

  private PackedColumn[] details() {
    if (details == null) {
      details = table(detailsAt, beyondAt, DETAIL_COLUMNS, regions);
    }
    return details;
  }

  private PackedColumn[] table(long start, long end, int columns, int rows) {
    file.check(start, end - start);
    return PackedColumn.readTable(new Varints(file.unchecked(), start), columns, rows);
  }
}
