package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.BitMixer;
import com.google.common.hash.Hashing;
import java.util.stream.LongStream;
import org.seqshard.index.dna.Candidate;

/**
 * The index that says which families hold the regions of a name, or of a stretch of a chrom. A
 * label is a hash of either, and an entry pairs a label with a family.
 *
 * <p>Entries are stored beside their track's lists, under a key that comes from the label. So they
 * are loaded, split, merged, replaced and purged along with the regions, and one range has all of a
 * label's.
 */
public final class Labels {
  /** A chrom has a label for each tile of this length: about four bins. */
  public static final int TILE_BASES = 1 << 17;

  private static final int LABEL_BITS = Long.SIZE - 1 - Candidate.KEY_BITS;

  /** More keys would make blocks shorter, and so more of them to store. */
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
}
