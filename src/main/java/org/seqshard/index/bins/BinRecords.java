package org.seqshard.index.bins;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.seqshard.index.delta.DeltaReader;
import org.seqshard.index.delta.DeltaWriter;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplatePages;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/**
 * Reads bins that stand one after another, each whole in itself, as they are staged and sent. In
 * the terms of {@link ByteWriter}:
 *
 * <pre>
 * number  key, and twice the ordinal plus one if flipped
 * text    the chrom's name
 * number  the chrom's length, the bin's start and its length
 * number  the count of gap ends, and each of them, as in {@link BinText}
 * blob    its spelling
 * number  the bytes of the text's delta, flanks included; then those bytes
 * </pre>
 */
public final class BinRecords {
  private final Template template;
  private final ByteReader in;
  private int nextKey;

  private record Coded(Bin bin, int[] gaps, byte[] spelling, MemorySegment delta) {}

  /** For records that copy from no template. */
  public BinRecords(MemorySegment records) {
    this(records, Template.NONE);
  }

  public BinRecords(MemorySegment records, Template template) {
    this.template = template;
    this.in = new ByteReader(records, 0);
    readKey();
  }

  private void readKey() {
    nextKey = in.hasMore() ? in.smallNumber() : -1;
  }

  /** A record that needs no template. */
  public static byte[] encode(BinText text) {
    var delta = new ByteWriter();
    var steps = new DeltaWriter(delta);
    steps.literals(text.bases(), 0, text.length());
    steps.finish();
    return write(text.bin(), text.gaps(), text.spelling(), delta.segment(), new ByteWriter())
        .toArray();
  }

  static ByteWriter write(
      Bin bin, int[] gaps, byte[] spelling, MemorySegment delta, ByteWriter out) {
    out.number(bin.key()).number(2L * bin.ordinal() + (bin.flipped() ? 1 : 0)).text(bin.chrom());
    out.number(bin.chromLength()).number(bin.start()).number(bin.end() - bin.start());
    out.number(gaps.length);
    for (int gapEnd : gaps) {
      out.number(gapEnd);
    }
    return out.blob(spelling).number(delta.byteSize()).raw(delta);
  }

  /** Notes what of their template these records need. */
  public static void addPages(MemorySegment records, TemplatePages pages) {
    for (var reader = new BinRecords(records); reader.hasNext(); ) {
      pages.add(reader.nextCoded().delta());
    }
  }

  public boolean hasNext() {
    return nextKey >= 0;
  }

  public int nextKey() {
    return nextKey;
  }

  public BinText next() {
    Coded coded = nextCoded();
    int length = (int) (coded.bin().textEnd() - coded.bin().textStart());
    long[] bases = new long[Bases.words(length)];
    new DeltaReader(coded.delta()).read(0, length, template, bases);
    return new BinText(coded.bin(), bases, coded.gaps(), coded.spelling());
  }

  private Coded nextCoded() {
    int place = in.smallNumber();
    String chrom = in.text();
    long chromLength = in.number();
    long start = in.number();
    var bin =
        new Bin(
            nextKey, place >>> 1, chrom, chromLength, start, start + in.number(), (place & 1) == 1);
    int[] gaps = new int[in.smallNumber()];
    Arrays.setAll(gaps, _ -> in.smallNumber());
    var coded = new Coded(bin, gaps, requireNonNull(in.blob()), in.raw(in.number()));
    readKey();
    return coded;
  }
}
