package org.seqshard.index.bins;

import static org.seqshard.index.dna.Bases.WINDOW;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.fasta.ContigNames;
import org.seqshard.index.bins.PackedGenome.Contig;
import org.seqshard.index.spill.Spill;
import org.seqshard.wire.PackedPiece;

/** Puts a genome together in scratch space, and refuses pieces that no FASTA file would give. */
final class GenomePieces implements AutoCloseable {
  private static final String STYLES = "TURYSWKMBDHVNXturyswkmbdhvnx";

  private final String fileName;
  private final long maxBases;
  private final Spill words;
  private final LongSpill gaps;
  private final Spill changes;
  private final Spelling.Writer spelling;
  private final ContigRoom room = ContigRoom.of(0);
  private final List<Contig> contigs = new ArrayList<>();

  private long headerChars;
  private long length;
  private long lastChange;
  private int style = Spelling.FIRST_STYLE;

  GenomePieces(String fileName, long maxBases, Path scratch) {
    this.fileName = fileName;
    this.maxBases = maxBases;
    this.words = new Spill(scratch);
    this.gaps = new LongSpill(scratch);
    this.changes = new Spill(scratch);
    this.spelling = new Spelling.Writer(changes);
  }

  void add(PackedPiece piece) {
    words.write(MemorySegment.ofArray(piece.getWords().toByteArray()));
    requireAtMostMaxBases((words.size() / Long.BYTES - 1) * WINDOW);
    for (int i = 0; i < piece.getChangesCount(); i++) {
      change(piece.getChanges(i) >>> Byte.SIZE, (int) piece.getChanges(i) & 0xff);
    }
    piece.getContigsList().forEach(this::addContig);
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
    room.growTo(contigs.size(), headerChars);
    require(contig.getLength() >= 0 && length + contig.getLength() >= 0);
    contigs.add(new Contig(ContigNames.of(header), header, length, length + contig.getLength()));
    length += contig.getLength();
    requireAtMostMaxBases(length);
  }

  /** The genome, which is readable until this is closed. */
  PackedGenome finish() {
    require(lastChange < length && words.size() == (length / WINDOW + 1) * Long.BYTES);
    words.write(MemorySegment.ofArray(new byte[Long.BYTES]));
    if (!Spelling.isBases(style)) {
      gaps.add(length);
    }
    var genome = new PackedGenome(contigs, words.read(), gaps.read(), changes.read());
    require(genome.window(length) == 0);
    for (long end = 0; end < genome.gaps().byteSize() / Long.BYTES; end += 2) {
      requireZeros(
          genome, genome.gaps().getAtIndex(LONG, end), genome.gaps().getAtIndex(LONG, end + 1));
    }
    return genome;
  }

  private void requireZeros(PackedGenome genome, long from, long to) {
    for (long at = from; at < to; at += WINDOW) {
      require(genome.window(at) >>> (2 * Math.max(0, at + WINDOW - to)) == 0);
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
    room.close();
    words.close();
    gaps.close();
    changes.close();
  }
}
