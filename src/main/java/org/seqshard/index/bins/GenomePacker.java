package org.seqshard.index.bins;

import static org.seqshard.formats.fasta.EightLetters.CODE_BITS;
import static org.seqshard.index.bins.Spelling.LOWER_CASE;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.seqshard.formats.fasta.EightLetters;
import org.seqshard.formats.fasta.FastaReader;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.index.dna.Bases;
import org.seqshard.wire.PackedPiece;

/** Packs a FASTA file into pieces as it is read, 32 letters at a time. */
final class GenomePacker implements FastaSink {
  private static final int PIECE_BYTES = 1 << 17;

  private final Consumer<PackedPiece> pieces;
  private final long[] words = new long[PIECE_BYTES / Long.BYTES];
  private final PackedPiece.Builder piece = PackedPiece.newBuilder();

  private String header = "";
  private long listedBytes;
  private long lastChange;
  private long contigStart;
  private long length;
  private int wordCount;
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
    var _ = takeLetters(letters, from, to);
  }

  @Override
  public int takeLetters(byte[] text, int from, int limit) {
    int at = from;
    while (true) {
      at = inGap ? skipGap(text, at, limit) : packWhileStyleHolds(text, at, limit);
      if (at == limit || !FastaReader.isLetter(text[at])) {
        return at;
      }
      pack(text[at++]);
    }
  }

  private int skipGap(byte[] text, int from, int limit) {
    int at = from;
    while (at < limit && text[at] == style) {
      at++;
    }
    for (int left = at - from; left > 0; left -= Bases.WINDOW) {
      append(0, Math.min(left, Bases.WINDOW));
    }
    return at;
  }

  /** Returns where it stopped, which may be early near the limit. */
  private int packWhileStyleHolds(byte[] text, int from, int limit) {
    int at = from;
    for (; at + Bases.WINDOW <= limit; at += Bases.WINDOW) {
      long packed = 0;
      for (int i = 0; i < Bases.WINDOW; i += Long.BYTES) {
        long eight = EightLetters.at(text, at + i);
        packed |= Long.compress(EightLetters.codes(eight), CODE_BITS) << (48 - 2 * i);
        long others = EightLetters.others(eight, style);
        if (others != 0) {
          int count = i + (Long.numberOfLeadingZeros(others) >>> 3);
          append(packed & ~(-1L >>> (2 * count)), count);
          return at + count;
        }
      }
      append(packed, Bases.WINDOW);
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
    append(gap ? 0 : EightLetters.codes(letter) << (Long.SIZE - 2), 1);
  }

  /** The bases are in the top bits, and the rest are zero. */
  private void append(long bases, int count) {
    int filled = (int) (length & (Bases.WINDOW - 1));
    word |= bases >>> (2 * filled);
    if (filled + count >= Bases.WINDOW) {
      words[wordCount++] = word;
      word = bases << 1 << (Long.SIZE - 1 - 2 * filled);
      if (wordCount == words.length) {
        flush();
      }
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
    words[wordCount++] = word;
    piece.setLast(true);
    flush();
  }

  private void flush() {
    var bytes = ByteBuffer.allocate(wordCount * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().put(words, 0, wordCount);
    pieces.accept(piece.setWords(UnsafeByteOperations.unsafeWrap(bytes.array())).build());
    piece.clear();
    wordCount = 0;
    listedBytes = 0;
  }
}
