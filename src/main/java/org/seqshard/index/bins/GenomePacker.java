package org.seqshard.index.bins;

import static org.seqshard.index.bins.Spelling.LOWER_CASE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.seqshard.formats.FastaReader;
import org.seqshard.formats.FastaSink;
import org.seqshard.index.dna.Bases;
import org.seqshard.wire.PackedPiece;

/** Packs a FASTA file into pieces as it is read, eight letters at a time. */
final class GenomePacker implements FastaSink {
  private static final VarHandle EIGHT_LETTERS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long CODE_BITS = 3 * EACH_BYTE;
  private static final int PIECE_BYTES = 1 << 17;

  private final Consumer<PackedPiece> pieces;
  private final ByteBuffer words = ByteBuffer.allocate(PIECE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final PackedPiece.Builder piece = PackedPiece.newBuilder();

  private String header = "";
  private long listedBytes;
  private long lastChange;
  private long contigStart;
  private long length;
  private long word;
  private int style = Spelling.FIRST_STYLE;
  private boolean inGap;

  /** T or U, whichever came last. */
  private int fourthBase = Spelling.FIRST_STYLE;

  private GenomePacker(Consumer<PackedPiece> pieces) {
    this.pieces = pieces;
  }

  /** Reads a FASTA file, plain or gzipped. A refusal can come after any piece but the last. */
  static void pack(InputStream raw, String fileName, Consumer<PackedPiece> pieces)
      throws IOException {
    var packer = new GenomePacker(pieces);
    FastaReader.read(raw, fileName, packer);
    packer.finish();
  }

  @Override
  public void contig(String name, String header, long line) {
    this.header = header;
    this.contigStart = length;
  }

  @Override
  public void letters(byte[] letters, int from, int to) {
    for (int at = from; at < to; at++) {
      at = packWhileStyleHolds(letters, at, to);
      if (at < to) {
        pack(letters[at]);
      }
    }
  }

  /** Returns where it stopped, which may be early near the end of the array. */
  private int packWhileStyleHolds(byte[] letters, int from, int to) {
    long kept = inGap ? 0 : CODE_BITS;
    long zeros = EACH_BYTE * (inGap ? style : 'A' | (style & LOWER_CASE));
    long toFourth = (long) fourthBase - 'A' - ('C' - 'A') - ('G' - 'A');
    int at = from;
    while (at < to && at + Long.BYTES <= letters.length) {
      long eight = (long) EIGHT_LETTERS.get(letters, at);
      // These two bits of ASCII are 0 to 3 for A, C, G and T or U, in either case.
      long codes = (eight >>> 1 ^ eight >>> 2) & kept;
      long low = codes & EACH_BYTE;
      long high = codes >>> 1 & EACH_BYTE;
      long wrong =
          eight ^ (zeros + low * ('C' - 'A') + high * ('G' - 'A') + (low & high) * toFourth);
      long packed = Long.compress(codes, CODE_BITS);
      if (wrong != 0 || to - at < Long.BYTES) {
        int count = Math.min(Long.numberOfLeadingZeros(wrong) / Byte.SIZE, to - at);
        append(packed >>> (2 * (Long.BYTES - count)), count);
        return at + count;
      }
      append(packed, Long.BYTES);
      at += Long.BYTES;
    }
    return at;
  }

  private void pack(int letter) {
    int upper = letter & ~LOWER_CASE;
    if (Spelling.isBases(letter)) {
      fourthBase = upper;
    }
    boolean gap = upper != 'A' && upper != 'C' && upper != 'G' && upper != fourthBase;
    int wanted = gap ? letter : fourthBase | (letter & LOWER_CASE);
    if (wanted != style) {
      style = wanted;
      piece.addChanges((length - lastChange) << Byte.SIZE | style);
      lastChange = length;
      listed(Long.BYTES);
    }
    inGap = gap;
    append(gap ? 0 : (letter >>> 1 ^ letter >>> 2) & 3, 1);
  }

  private void append(long bases, int count) {
    int free = Bases.WINDOW - (int) (length & (Bases.WINDOW - 1));
    if (count < free) {
      word = word << (2 * count) | bases;
    } else {
      if (!words.putLong(word << (2 * free) | bases >>> (2 * (count - free))).hasRemaining()) {
        flush();
      }
      // Those just written will have been shifted out by the time this word is full.
      word = bases;
    }
    length += count;
  }

  @Override
  public void endContig() {
    piece.addContigsBuilder().setHeader(header).setLength(length - contigStart);
    listed(Long.BYTES + header.length());
  }

  private void listed(int bytes) {
    listedBytes += bytes;
    if (listedBytes > PIECE_BYTES) {
      flush();
    }
  }

  private void finish() {
    int filled = (int) (length % Bases.WINDOW);
    words.putLong(filled == 0 ? 0 : word << (2 * (Bases.WINDOW - filled)));
    piece.setLast(true);
    flush();
  }

  private void flush() {
    pieces.accept(piece.setWords(ByteString.copyFrom(words.flip())).build());
    piece.clear();
    words.clear();
    listedBytes = 0;
  }
}
