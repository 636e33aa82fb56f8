package org.seqshard.index.bins;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.spill.ByteReader;

/** Reads the contigs of a {@link Directory} one at a time, so that their number costs no heap. */
public final class ContigReader {
  private final ByteReader in;
  private int contigsLeft;
  private int binsRead;

  public ContigReader(MemorySegment directory) {
    this.in = new ByteReader(directory, 0);
    this.contigsLeft = in.smallNumber();
  }

  public boolean hasNext() {
    return contigsLeft > 0;
  }

  public Directory.Contig next() {
    contigsLeft--;
    String name = in.text();
    long headerOffset = in.position();
    var _ = in.blob();
    long length = in.number();
    List<Bin> bins = new ArrayList<>();
    long start = 0;
    do {
      int family = in.smallNumber();
      long end = start + in.number();
      bins.add(new Bin(family >>> 1, binsRead++, name, length, start, end, (family & 1) == 1));
      start = end;
    } while (start < length);
    return new Directory.Contig(name, length, List.copyOf(bins), headerOffset);
  }

  /** Passes over the remaining contigs, and returns where in the directory they end. */
  long end() {
    while (hasNext()) {
      var _ = next();
    }
    return in.position();
  }
}
