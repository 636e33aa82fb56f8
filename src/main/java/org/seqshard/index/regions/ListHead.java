package org.seqshard.index.regions;

import java.util.Comparator;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/** All of a list but its regions, on its way into a file. */
public record ListHead(Key key, Place place, FarRegions beyond, int size) {

  /** Names a list, and orders the lists of a file. */
  public record Key(int family, String track, int sample, int generation, int ordinal) {
    static final Comparator<Key> WITHIN_SAMPLE =
        Comparator.comparingInt(Key::generation).thenComparingInt(Key::ordinal);
  }

  /**
   * The list's bin, which owns the regions that start from start to end - 1. For a contig's last
   * bin, end is one more than the contig's length, since an empty region may start there.
   */
  public record Place(String chrom, long start, long end, int halo) {
    ByteWriter writeTo(ByteWriter out) {
      return out.text(chrom).number(start).number(end - start).number(halo);
    }

    static Place read(ByteReader in) {
      String chrom = in.text();
      long start = in.number();
      return new Place(chrom, start, start + in.number(), in.smallNumber());
    }
  }
}
