package org.seqshard.index.bins;

import static org.seqshard.index.dna.Bases.WINDOW;

import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.formats.fasta.ContigNames;
import org.seqshard.index.bins.PackedGenome.Contig;
import org.seqshard.index.delta.Delta;
import org.seqshard.index.delta.DeltaWriter;
import org.seqshard.index.delta.Template;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;
import org.seqshard.wire.PackedPiece;

/** Puts a genome together in scratch space, and refuses pieces that no FASTA file would give. */
final class GenomePieces implements AutoCloseable {
  private static final String STYLES = "TURYSWKMBDHVNXturyswkmbdhvnx";

  private static final int CONTIG_BYTES = 48;

  /** An entry of the reader's {@link ContigNames}, which goes once all pieces have come. */
  private static final int KNOWN_NAME_BYTES = 64;

  private final String fileName;
  private final long maxBases;
  private final Template template;
  private final Spill delta;
  private final ByteWriter steps = new ByteWriter();
  private final DeltaWriter literals = new DeltaWriter(steps);
  private final LongSpill gaps;
  private final Spill changes;
  private final Spelling.Writer spelling;

  private final List<Contig> contigs = new ArrayList<>();

  private OptionalInt checksum = OptionalInt.empty();
  private long literalBases;
  private long headerChars;
  private long knownNamesBytes;
  private long length;
  private long lastChange;
  private int style = Spelling.FIRST_STYLE;

  GenomePieces(String fileName, long maxBases, Template template, Path scratch) {
    this.fileName = fileName;
    this.maxBases = maxBases;
    this.template = template;
    this.delta = new Spill(scratch);
    this.gaps = new LongSpill(scratch);
    this.changes = new Spill(scratch);
    this.spelling = new Spelling.Writer(changes);
  }

  void add(PackedPiece piece) {
    if (template.equals(Template.NONE)) {
      require(piece.getDelta().isEmpty() && piece.getWords().size() % Long.BYTES == 0);
      addWords(PackedFasta.words(piece), piece.getLast());
    } else {
      require(piece.getWords().isEmpty());
      delta.write(MemorySegment.ofBuffer(piece.getDelta().asReadOnlyByteBuffer()));
      checksum = OptionalInt.of(piece.getChecksum());
    }
    for (int i = 0; i < piece.getChangesCount(); i++) {
      change(piece.getChanges(i) >>> Byte.SIZE, (int) piece.getChanges(i) & 0xff);
    }
    piece.getContigsList().forEach(this::addContig);
  }

  private void addWords(LongBuffer words, boolean last) {
    literalBases += (long) words.remaining() * WINDOW;
    requireAtMostMaxBases(literalBases - WINDOW);
    while (words.hasRemaining()) {
      literals.literals(words.get(), WINDOW);
    }
    if (last) {
      literals.finish();
    }
    delta.write(steps.segment());
    steps.clear();
  }

  private void change(long distance, int next) {
    require(STYLES.indexOf(next) >= 0 && next != style && (distance > 0 || changes.size() == 0));
    lastChange += distance;
    requireAtMostMaxBases(lastChange);
    spelling.change(lastChange, next);
    if (Spelling.isBases(next) != Spelling.isBases(style)) {
      gaps.add(lastChange);
    }
    style = next;
  }

  private void addContig(PackedPiece.Contig contig) {
    String header = contig.getHeader();
    headerChars += header.length();
    ContigRoom.await(contigs.size(), headerChars);
    String name = ContigNames.of(header);
    long nameBytes = name.equals(header) ? 0 : WorkMemory.bytesOf(name);
    WorkMemory.take(CONTIG_BYTES + WorkMemory.bytesOf(header) + 2 * nameBytes + KNOWN_NAME_BYTES);
    knownNamesBytes += nameBytes + KNOWN_NAME_BYTES;
    require(contig.getLength() >= 0 && length + contig.getLength() >= 0);
    contigs.add(new Contig(name, header, length, length + contig.getLength()));
    length += contig.getLength();
    requireAtMostMaxBases(length);
  }

  /** The genome is readable until this is closed, and has yet to be {@link #check}ed. */
  PackedGenome finish() {
    WorkMemory.take(-knownNamesBytes);
    require(lastChange < length);
    if (!Spelling.isBases(style)) {
      gaps.add(length);
    }
    Delta bases =
        Delta.of(delta.read(), template, PackedGenome.padded(length))
            .orElseThrow(() -> PackedFasta.malformed(fileName));
    return new PackedGenome(contigs, bases, gaps.read(), changes.read());
  }

  void check(GenomeDigest found) {
    require(found.gapsAreBlank());
    if (found.checksum() != checksum.orElse(found.checksum())) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          fileName + ": its delta and template do not give the bases that were read.");
    }
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw PackedFasta.malformed(fileName);
    }
  }

  private void requireAtMostMaxBases(long bases) {
    if (bases > maxBases) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "%s: more than %d bases, the limit for one sample at this cluster's bin radius."
              .formatted(fileName, maxBases));
    }
  }

  @Override
  public void close() {

    delta.close();
    gaps.close();
    changes.close();
  }
}
