package org.seqshard.index.regions;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.sections.BlockEntry;
import org.seqshard.index.store.StoredFile;

/**
 * The columns of one block of {@link RegionWriter}, opened for one thread and one request. Each
 * part is checked when it is first needed.
 */
final class Block {
  static final int HEADER_BYTES = 32;
  static final int LIST_COLUMNS = 8;
  static final int REGION_COLUMNS = 3;

  final int lists;
  final int regions;
  final int firstSample;
  final int lastSample;

  final PackedColumn sample;
  final PackedColumn generation;
  final PackedColumn ordinal;
  final PackedColumn regionsUpTo;
  final PackedColumn chrom;
  final PackedColumn binStart;
  final PackedColumn binLength;
  final PackedColumn halo;

  final PackedColumn startInBin;
  final PackedColumn length;
  final PackedColumn strand;

  final Pool pool;

  private final StoredFile file;
  private final long detailsAt;
  private final long beyondAt;
  private final long endAt;
  private PackedColumn @Nullable [] details;
  private PackedColumn @Nullable [] beyond;

  /** Where the last search ended. */
  private int hint;

  private int hintSample;

  Block(BlockEntry entry) {
    file = entry.file();
    firstSample = entry.firstSample();
    lastSample = entry.lastSample();
    hintSample = firstSample;
    long headAt = entry.headAt();
    file.check(headAt, entry.headBytes());
    MemorySegment bytes = file.unchecked();
    long poolAt = bytes.get(LONG, headAt);
    detailsAt = bytes.get(LONG, headAt + Long.BYTES);
    long countsAt = headAt + 2 * Long.BYTES;
    beyondAt = detailsAt + bytes.get(INT, countsAt);
    endAt = beyondAt + bytes.get(INT, countsAt + Integer.BYTES);
    lists = bytes.get(INT, countsAt + 2 * Integer.BYTES);
    regions = bytes.get(INT, countsAt + 3 * Integer.BYTES);
    pool = new Pool(file, poolAt, detailsAt - poolAt);
    var table = PackedColumn.readTable(bytes, headAt + HEADER_BYTES, REGION_COLUMNS, regions);
    startInBin = table[0];
    length = table[1];
    strand = table[2];
    table = PackedColumn.readTable(bytes, strand.end(regions), LIST_COLUMNS, lists);
    sample = table[0];
    generation = table[1];
    ordinal = table[2];
    regionsUpTo = table[3];
    chrom = table[4];
    binStart = table[5];
    binLength = table[6];
    halo = table[7];
  }

  /**
   * Where a sample's list probably is. Most samples have one bin in a family, so a step from the
   * last list found, by the difference in ids, mostly lands on it.
   */
  int guess(int wanted) {
    return Math.max(0, Math.min(lists - 1, hint + (wanted - hintSample)));
  }

  void remember(int list, int itsSample) {
    hint = list;
    hintSample = itsSample;
  }

  /** The first list of this sample or a later one, by galloping from a guess. */
  int firstListFrom(int wanted) {
    int guess = guess(wanted);
    int low = guess;
    int high = guess;
    for (int step = 1; low > 0 && sample.get(low - 1) >= wanted; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (int step = 1; high < lists && sample.get(high) < wanted; step *= 2) {
      low = high + 1;
      high = Math.min(lists, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sample.get(middle) < wanted) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    remember(low, wanted);
    return low;
  }

  int firstRegion(int list) {
    return list == 0 ? 0 : (int) regionsUpTo.get(list - 1);
  }

  long beyond(int number, int list) {
    if (beyond == null) {
      beyond = table(beyondAt, endAt, FarRegions.COLUMNS, lists);
    }
    return beyond[number].get(list);
  }

  /** Where in the pool a region has the field at this place of {@link StoredRegion#DETAILS}. */
  long detailAt(int detail, int region) {
    if (details == null) {
      details = table(detailsAt, beyondAt, StoredRegion.DETAILS.size(), regions);
    }
    return details[detail].get(region);
  }

  private PackedColumn[] table(long start, long end, int columns, int rows) {
    file.check(start, end - start);
    return PackedColumn.readTable(file.unchecked(), start, columns, rows);
  }

  long chromAt(int list) {
    return chrom.get(list);
  }

  String chromOf(int list) {
    return new String(requireNonNull(pool.blob(chromAt(list))), UTF_8);
  }

  boolean isOnAny(Set<String> chroms) {
    int differing = chrom.least() == chrom.ceiling() ? 1 : lists;
    for (int list = 0; list < differing; list++) {
      if ((list == 0 || chromAt(list) != chromAt(list - 1)) && chroms.contains(chromOf(list))) {
        return true;
      }
    }
    return false;
  }

  /** Whether any text of the block, such as a name, is one of these. Reads no row. */
  boolean mentions(Set<String> texts, int longestBytes) {
    return pool.anyMatch(
        blob ->
            blob.byteSize() <= longestBytes
                && texts.contains(new String(blob.toArray(JAVA_BYTE), UTF_8)));
  }
}
