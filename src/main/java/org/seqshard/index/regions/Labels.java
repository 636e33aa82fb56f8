package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.wire.Scan;

/**
 * The index that says which families hold the regions of a name, or of a stretch of a chrom. A
 * label is a hash of either, and an entry pairs a label with a family.
 *
 * <p>Entries are stored as lists of their track, under a key that comes from the label. So they are
 * loaded, split, merged, replaced and purged along with the regions, and one range has all of a
 * label's. Each is the name of an empty region, which a block's pool holds once for all samples.
 */
public final class Labels {
  /**
   * A sample's track has no labels for names if it has more regions. Its lists would each fill a
   * block and share nothing, which triples the bytes of a track of variants.
   */
  public static final int MAX_NAMED_REGIONS = 1 << 17;

  /** A chrom has a label for each tile of this length: about four bins. */
  public static final int TILE_BASES = 1 << 17;

  private static final int LABEL_BITS = Long.SIZE - 1 - Candidate.KEY_BITS;

  /** More keys would make lists shorter, and so more of them to store. */
  private static final int KEY_BITS = 8;

  private Labels() {}

  public static long ofName(String name) {
    return Hashing.farmHashFingerprint64().hashBytes(name.getBytes(UTF_8)).asLong() >>> -LABEL_BITS;
  }

  /** Of the tiles that hold the positions from first to last. */
  public static LongStream ofTiles(String chrom, long first, long last) {
    long contig = ofName(chrom);
    return LongStream.rangeClosed(first / TILE_BASES, last / TILE_BASES)
        .map(tile -> BitMixer.mix64(contig + tile + 1) >>> -LABEL_BITS);
  }

  /** Where a label's entries are stored. Entries in order have their keys in order. */
  public static int key(long label) {
    return (int) (label >>> (LABEL_BITS - KEY_BITS)) << (Candidate.KEY_BITS - KEY_BITS);
  }

  static long entry(long label, int family) {
    return label << Candidate.KEY_BITS | family;
  }

  static long label(long entry) {
    return entry >>> Candidate.KEY_BITS;
  }

  /** Reads only pools, so the other samples and generations of a block add their families too. */
  static void find(Scan scan, RegionIndex range, RowCollector rows) {
    var labels = new LongHashSet();
    scan.getLabelsList().forEach(labels::add);
    List<String> tracks = scan.getLeft().getRegions().getTracksList();
    BitSet samples = Dataset.toIds(scan.getSamples());
    var row = new Row();
    Consumer<MemorySegment> addIfSought =
        blob -> {
          if (blob.byteSize() == Long.BYTES && labels.contains(label(blob.get(LONG, 0)))) {
            row.family = (int) (blob.get(LONG, 0) % Candidate.KEYS);
            rows.add(row);
          }
        };
    for (BlockCursor cursor : range.cursors(s -> s.number() == 1 && tracks.contains(s.track()))) {
      for (int key : scan.getFamilies().getKeysList()) {
        for (cursor.seek(key); cursor.family() == key; cursor.next()) {
          if (cursor.entry().mayHoldAny(samples)) {
            new Block(cursor.entry()).pool.forEach(addIfSought);
          }
        }
      }
    }
  }
}
