package org.seqshard.index.bins;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.seqshard.index.delta.DeltaCoder;
import org.seqshard.index.delta.DeltaWriter;
import org.seqshard.index.delta.TemplateIndex;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;
import org.seqshard.wire.PackedPiece;

/** A FASTA file as a stream of {@link PackedPiece}s that hold a delta in place of their words. */
public final class DeltaFasta {
  private final ByteWriter steps = new ByteWriter();
  private final DeltaWriter writer = new DeltaWriter(steps);
  private final CRC32C checksum = new CRC32C();
  private final Consumer<MemorySegment> out;
  private long wordBytes;
  private long deltaBytes;

  /** Ends the reading of a file early. */
  private static final class Verdict extends RuntimeException {
    private static final long serialVersionUID = 1;

    final boolean related;

    Verdict(boolean related) {
      this.related = related;
    }
  }

  private DeltaFasta(Consumer<MemorySegment> out) {
    this.out = out;
  }

  /** Makes a template of the file's own text, and returns its words. */
  public static MemorySegment found(InputStream fasta, String fileName, Spill words, Spill out)
      throws IOException {
    var stream = new DeltaFasta(out::write);
    words.write(DeltaCoder.margin());
    GenomePacker.pack(
        fasta,
        fileName,
        piece -> {
          words.write(MemorySegment.ofBuffer(piece.getWords().asReadOnlyByteBuffer()));
          if (piece.getLast()) {
            words.write(DeltaCoder.margin());
            DeltaCoder.copyAll(words.size(), stream.writer);
          }
          stream.write(piece);
        });
    return words.read();
  }

  /** False, soon after that shows, if the template would not save half of the bases' bytes. */
  public static boolean code(InputStream fasta, String fileName, TemplateIndex index, Spill out)
      throws IOException {
    return code(fasta, fileName, index, out::write, Long.MAX_VALUE);
  }

  /** As {@link #code}, but true as soon as a sixteenth of the template's bytes are saved. */
  public static boolean startsAlike(InputStream fasta, String fileName, TemplateIndex index)
      throws IOException {
    return code(fasta, fileName, index, _ -> {}, index.templateBytes() / 16);
  }

  private static boolean code(
      InputStream fasta,
      String fileName,
      TemplateIndex index,
      Consumer<MemorySegment> out,
      long enoughSaved)
      throws IOException {
    var stream = new DeltaFasta(out);
    var coder = new DeltaCoder(index, stream.writer);
    // A relative may start with text of its own, for an eighth of the template's length.
    long grace = index.templateBytes() / 16;
    try {
      GenomePacker.pack(
          fasta,
          fileName,
          piece -> {
            coder.add(PackedFasta.words(piece));
            if (piece.getLast()) {
              coder.finish();
            }
            stream.write(piece);
            if (stream.deltaBytes > stream.wordBytes / 2 + (piece.getLast() ? 0 : grace)) {
              throw new Verdict(false);
            }
            if (stream.wordBytes - stream.deltaBytes > enoughSaved) {
              throw new Verdict(true);
            }
          });
      return true;
    } catch (Verdict early) {
      return early.related;
    }
  }

  private void write(PackedPiece piece) {
    checksum.update(piece.getWords().asReadOnlyByteBuffer());
    wordBytes += piece.getWords().size();
    var coded = piece.toBuilder().clearWords().setDelta(ByteString.copyFrom(steps.toArray()));
    deltaBytes += coded.getDelta().size();
    steps.clear();
    if (piece.getLast()) {
      coded.setChecksum((int) checksum.getValue());
    }
    out.accept(MemorySegment.ofArray(PackedFasta.delimited(coded.build())));
  }
}
