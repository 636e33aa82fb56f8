package org.seqshard.index.released;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.regions.FarRegions;
import org.seqshard.index.regions.LabelWriter;
import org.seqshard.index.regions.ListCursor;
import org.seqshard.index.regions.ListHead;
import org.seqshard.index.regions.Retained;
import org.seqshard.index.regions.StoredRegion;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.store.BitPacking;
import org.seqshard.index.store.StoredFile;

/**
 * The retained lists of one section of a REGIONS file of format 3.
 *
 * <pre>
 * pool     a zero byte for null, then blobs
 * details  table, a row a region: pool offsets of name, type, score and attributes
 * beyond   table, a row a list: the 18 numbers of FarRegions, and the pool offsets of its 6 names
 * head     offsets of pool and details (8 each); sizes of details and beyond, numbers of lists and
 *            of regions (4 each)
 *          table, a row a region: start less the bin's start, length, strand
 *          table, a row a list: sample, generation, ordinal, regions up to its end, chrom's pool
 *            offset, bin's start, bin's length, halo
 * table    a bit for each column with a value other than zero (4); for each of those, its least
 *            value times 64 plus its bits (8); for each of those, its bit-packed values
 * </pre>
 */
public final class ReleasedRegions implements ListCursor {
  private static final int FAR_NUMBERS = 18;
  private static final int FAR_NAMES = 6;

  private record Column(MemorySegment file, long least, int bits, long at) {
    long get(int row) {
      return least
          + BitPacking.read(file, at * Byte.SIZE + (long) row * bits, BitPacking.mask(bits));
    }

    long end(int rows) {
      return at + Math.ceilDiv((long) rows * bits, Byte.SIZE);
    }
  }

  private final MemorySegment bytes;
  private final BlockCursor blocks;
  private final Retained retained;
  private final LabelWriter labels;

  private int family;
  private long poolAt;
  private Column[] details = {};
  private Column[] beyond = {};
  private Column[] regions = {};
  private Column[] lists = {};
  private int listCount;
  private int nextList;
  private int nextRegion;
  private long binStart;

  private ReleasedRegions(
      MemorySegment bytes, Section section, Retained retained, LabelWriter labels) {
    this.bytes = bytes;
    this.blocks = new BlockCursor(section);
    this.retained = retained;
    this.labels = labels;
  }

  public static Stream<ListCursor> cursors(StoredFile file, Retained retained, LabelWriter labels) {
    MemorySegment bytes = file.readAll();
    Stream.Builder<ListCursor> cursors = Stream.builder();
    for (ByteReader in = Section.trailer(file); in.hasMore(); ) {
      var section =
          new Section(
              file, in.text(), in.smallNumber(), ByteString.EMPTY, in.number(), in.smallNumber());
      cursors.add(new ReleasedRegions(bytes, section, retained, labels));
    }
    return cursors.build();
  }

  @Override
  public ListHead.@Nullable Key nextList() {
    while (nextList < listCount || openBlock()) {
      int list = nextList++;
      if (retained.test(
          blocks.section.track(), (int) lists[0].get(list), (int) lists[1].get(list))) {
        var key =
            new ListHead.Key(
                family,
                blocks.section.track(),
                (int) lists[0].get(list),
                (int) lists[1].get(list),
                (int) lists[2].get(list));
        if (blocks.section.number() == 0) {
          return key;
        }
        copyLabels(head(key));
      }
    }
    return null;
  }

  /** Each entry of a list of labels is the name of an empty region. */
  private void copyLabels(ListHead list) {
    var owner = labels.owner(list.key().track(), list.key().sample(), list.key().generation());
    for (int i = 0; i < list.size(); i++) {
      labels.add(
          owner, MemorySegment.ofArray(requireNonNull(nextRegion().details()[0])).get(LONG, 0));
    }
  }

  private boolean openBlock() {
    family = blocks.family();
    if (family == Candidate.KEYS) {
      return false;
    }
    long headAt = blocks.entry().headAt();
    blocks.next();
    poolAt = bytes.get(LONG, headAt);
    long detailsAt = bytes.get(LONG, headAt + 8);
    listCount = bytes.get(INT, headAt + 24);
    int regionCount = bytes.get(INT, headAt + 28);
    details = table(detailsAt, 4, regionCount);
    beyond = table(detailsAt + bytes.get(INT, headAt + 16), FAR_NUMBERS + FAR_NAMES, listCount);
    regions = table(headAt + 32, 3, regionCount);
    lists = table(regions[2].end(regionCount), 8, listCount);
    nextList = 0;
    return true;
  }

  private Column[] table(long at, int columns, int rows) {
    int stored = bytes.get(INT, at);
    long headerAt = at + Integer.BYTES;
    long valuesAt = headerAt + (long) Integer.bitCount(stored) * Long.BYTES;
    var table = new Column[columns];
    for (int i = 0; i < columns; i++) {
      long header = 0;
      if ((stored >>> i & 1) != 0) {
        header = bytes.get(LONG, headerAt);
        headerAt += Long.BYTES;
      }
      table[i] = new Column(bytes, header >> 6, (int) header & 63, valuesAt);
      valuesAt = table[i].end(rows);
    }
    return table;
  }

  @Override
  public ListHead head(ListHead.Key key) {
    int list = nextList - 1;
    nextRegion = list == 0 ? 0 : (int) lists[3].get(list - 1);
    binStart = lists[5].get(list);
    long[] numbers = new long[FAR_NUMBERS];
    byte[] @Nullable [] names = new byte[FAR_NAMES][];
    Arrays.setAll(numbers, i -> beyond[i].get(list));
    Arrays.setAll(names, i -> blob(beyond[FAR_NUMBERS + i].get(list)));
    return new ListHead(
        key,
        new ListHead.Place(
            new String(requireNonNull(blob(lists[4].get(list))), UTF_8),
            binStart,
            binStart + lists[6].get(list),
            (int) lists[7].get(list)),
        new FarRegions(numbers, names),
        (int) lists[3].get(list) - nextRegion);
  }

  @Override
  public StoredRegion nextRegion() {
    int region = nextRegion++;
    byte[] @Nullable [] fields = new byte[details.length][];
    Arrays.setAll(fields, i -> blob(details[i].get(region)));
    long start = binStart + regions[0].get(region);
    return new StoredRegion(
        start, start + regions[1].get(region), (int) regions[2].get(region), fields);
  }

  private byte @Nullable [] blob(long offset) {
    return new ByteReader(bytes, poolAt + offset).blob();
  }
}
