package org.seqshard.index.bins;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.util.function.Consumer;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.fasta.ContigNames;
import org.seqshard.wire.PackedPiece;

/** A FASTA file as a stream of {@link PackedPiece}s: a quarter of the bytes, and nothing lost. */
public final class PackedFasta {
  /** Room for the longest header line. */
  private static final int LARGEST_PIECE_BYTES = 17 << 20;

  // Both are a few times what GenomePacker puts in a piece.
  private static final int MOST_FIELDS = 1 << 16;
  private static final int MOST_CHANGE_BYTES = 1 << 19;

  private PackedFasta() {}

  /** Takes plain or gzipped text, and gives the stream's bytes a piece at a time. */
  public static void write(InputStream fasta, String fileName, Consumer<byte[]> out)
      throws IOException {
    GenomePacker.pack(fasta, fileName, piece -> out.accept(delimited(piece)));
  }

  static LongBuffer words(PackedPiece piece) {
    return piece.getWords().asReadOnlyByteBuffer().order(LITTLE_ENDIAN).asLongBuffer();
  }

  static byte[] delimited(PackedPiece piece) {
    byte[] bytes = new byte[CodedOutputStream.computeMessageSizeNoTag(piece)];
    try {
      CodedOutputStream.newInstance(bytes).writeMessageNoTag(piece);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static void read(InputStream in, String fileName, Consumer<PackedPiece> pieces)
      throws IOException {
    var names = new ContigNames();
    PackedPiece piece;
    do {
      piece = next(in, fileName);
      piece.getContigsList().forEach(contig -> names.require(contig.getHeader(), fileName));
      pieces.accept(piece);
    } while (!piece.getLast());
    if (in.read() >= 0) {
      throw malformed(fileName);
    }
  }

  private static PackedPiece next(InputStream in, String fileName) throws IOException {
    try {
      int first = in.read();
      int size = first < 0 ? -1 : CodedInputStream.readRawVarint32(first, in);
      if (size < 0 || size > LARGEST_PIECE_BYTES) {
        throw malformed(fileName);
      }
      byte[] bytes = new byte[size];
      if (in.readNBytes(bytes, 0, size) < size) {
        throw malformed(fileName);
      }
      if (!hasShortLists(bytes)) {
        throw malformed(fileName);
      }
      return PackedPiece.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      throw malformed(fileName);
    }
  }

  /** Parsed, an entry of one or two bytes takes up to twenty times as much of the heap. */
  private static boolean hasShortLists(byte[] piece) throws IOException {
    var in = CodedInputStream.newInstance(piece);
    int fields = 0;
    int changeBytes = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int start = in.getTotalBytesRead();
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag)) {
        return false;
      }
      if (WireFormat.getTagFieldNumber(tag) == PackedPiece.CHANGES_FIELD_NUMBER) {
        changeBytes += in.getTotalBytesRead() - start;
      }
      fields++;
    }
    return fields <= MOST_FIELDS && changeBytes <= MOST_CHANGE_BYTES;
  }

  static SeqshardException malformed(String fileName) {
    return new SeqshardException(
        ErrorCode.BAD_INPUT,
        fileName + ": this is not a whole packed genome. Send FASTA text to /v1/uploads/genome.");
  }
}
