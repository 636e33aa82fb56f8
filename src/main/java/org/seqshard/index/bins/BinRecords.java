package org.seqshard.index.bins;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.seqshard.index.store.FileFormat.INT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/**
 * Reads bins that stand one after another, each whole in itself, as they are staged and sent.
 *
 * <pre>
 * int    the length of this record
 * int    key, ordinal, 1 if flipped, the bytes of the chrom's name, the number of gap ends,
 *        the bytes of the spelling
 * long   the chrom's length, start, end
 * bytes  the chrom's name, and the spelling
 * ints   the gaps, and
 * longs  the bases, both as in {@link BinText}
 * </pre>
 */
public final class BinRecords {
  private static final int HEAD_BYTES = 7 * Integer.BYTES + 3 * Long.BYTES;

  private final MemorySegment records;
  private long at;

  public BinRecords(MemorySegment records) {
    this.records = records;
  }

  public static byte[] encode(BinText text) {
    Bin bin = text.bin();
    byte[] chrom = bin.chrom().getBytes(UTF_8);
    int[] gaps = text.gaps();
    int words = Bases.words(text.length());
    int bytes =
        HEAD_BYTES
            + chrom.length
            + text.spelling().length
            + gaps.length * Integer.BYTES
            + words * Long.BYTES;
    ByteBuffer out = ByteBuffer.allocate(bytes).order(LITTLE_ENDIAN);
    out.putInt(bytes).putInt(bin.key()).putInt(bin.ordinal()).putInt(bin.flipped() ? 1 : 0);
    out.putInt(chrom.length).putInt(gaps.length).putInt(text.spelling().length);
    out.putLong(bin.chromLength())
        .putLong(bin.start())
        .putLong(bin.end())
        .put(chrom)
        .put(text.spelling());
    for (int gapEnd : gaps) {
      out.putInt(gapEnd);
    }
    out.asLongBuffer().put(text.bases(), 0, Math.min(words, text.bases().length));
    return out.array();
  }

  public boolean hasNext() {
    return at < records.byteSize();
  }

  public int nextKey() {
    return records.get(INT, at + Integer.BYTES);
  }

  public BinText next() {
    ByteBuffer in = records.asSlice(at, records.get(INT, at)).asByteBuffer().order(LITTLE_ENDIAN);
    at += in.getInt();
    int key = in.getInt();
    int ordinal = in.getInt();
    boolean flipped = in.getInt() == 1;
    byte[] chrom = new byte[in.getInt()];
    int[] gaps = new int[in.getInt()];
    byte[] spelling = new byte[in.getInt()];
    long chromLength = in.getLong();
    long start = in.getLong();
    long end = in.getLong();
    in.get(chrom).get(spelling);
    for (int i = 0; i < gaps.length; i++) {
      gaps[i] = in.getInt();
    }
    long[] bases = new long[in.remaining() / Long.BYTES];
    in.asLongBuffer().get(bases);
    var bin = new Bin(key, ordinal, new String(chrom, UTF_8), chromLength, start, end, flipped);
    return new BinText(bin, bases, gaps, spelling);
  }
}
