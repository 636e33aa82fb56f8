package org.seqshard.index.bins;

import com.google.common.collect.Lists;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/**
 * Where one sample's text is, and all that export needs besides its bases. In the terms of {@link
 * ByteWriter}:
 *
 * <pre>
 * number    the contigs; then for each of them
 *   text    its name
 *   text    its header line without the ">", or null if that is just the name
 *   number  its length
 *   number  twice a bin's key, plus one if it is flipped, and
 *   number  the bin's length; this pair at least once, and until the lengths add up
 * spelling  of the whole genome, if format 3 stored it; else each bin has its own {@link Spelling}
 * </pre>
 */
public final class Directory {
  private static final int CONTIG_BYTES = 64;
  static final int BIN_BYTES = 96;

  private final List<Contig> contigs = new ArrayList<>();
  private final List<Bin> bins = new ArrayList<>();
  private final MemorySegment bytes;
  private final long spellingOffset;

  /** The bins are in order of position. Headers can be long, and so stay outside the heap. */
  public record Contig(String name, long length, List<Bin> bins, long headerOffset) {
    /** The bins that hold any position from start to end - 1. */
    public List<Bin> binsWith(long start, long end) {
      return start < Math.min(end, length)
          ? bins.subList(binAt(start), binAt(end - 1) + 1)
          : List.of();
    }

    private int binAt(long position) {
      int found = Collections.binarySearch(Lists.transform(bins, Bin::start), position);
      return found < 0 ? -found - 2 : found;
    }
  }

  /** The bytes must stay readable for as long as the directory is used to export. */
  public static Directory read(MemorySegment bytes) {
    return new Directory(bytes);
  }

  private Directory(MemorySegment bytes) {
    var reader = new ContigReader(bytes);
    while (reader.hasNext()) {
      Contig contig = reader.next();
      WorkMemory.take(
          CONTIG_BYTES + WorkMemory.bytesOf(contig.name) + (long) BIN_BYTES * contig.bins.size());
      contigs.add(contig);
      bins.addAll(contig.bins);
    }
    this.bytes = bytes;
    this.spellingOffset = reader.end();
  }

  static void writeContig(ByteWriter out, String name, String header, long length) {
    out.text(name).text(header.equals(name) ? null : header).number(length);
  }

  static void writeBin(ByteWriter out, int key, boolean flipped, long length) {
    out.number(2L * key + (flipped ? 1 : 0)).number(length);
  }

  /** In file order. */
  public List<Contig> contigs() {
    return Collections.unmodifiableList(contigs);
  }

  /** In order of ordinal. */
  public List<Bin> bins() {
    return Collections.unmodifiableList(bins);
  }

  public Map<String, Long> lengths() {
    Map<String, Long> lengths = new LinkedHashMap<>();
    contigs.forEach(contig -> lengths.put(contig.name(), contig.length()));
    return lengths;
  }

  String header(Contig contig) {
    String header = new ByteReader(bytes, contig.headerOffset()).nullableText();
    return header == null ? contig.name() : header;
  }

  MemorySegment spelling() {
    return bytes.asSlice(spellingOffset);
  }
}
