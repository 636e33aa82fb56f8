package org.seqshard.index.bins;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PackedPiece;

/**
 * Turns a FASTA file into a STAGED_GENOME file, in which the bins of any bin range are one run of
 * bytes.
 *
 * <pre>
 * records    {@link BinRecords}, by key and then by ordinal
 * directory  see {@link Directory}
 * table      two longs for each record, its key and offset, and two more for the records' end
 * long       the number of records
 * </pre>
 */
public final class GenomeStager {
  /** Bounds the heap that bins and landmarks take: 17 Gb at a radius of 16 kb. */
  private static final long MOST_RADII = 1 << 20;

  /** The genomes that one process is cutting share that bound. */
  private static final Semaphore RADII = new Semaphore((int) MOST_RADII, true);

  /** The digest covers headers and letters, whatever their compression and line breaks. */
  public record Staged(FileRef file, long contigs, long bases, ByteString digest) {}

  private GenomeStager() {}

  /** Reads one form of a genome into pieces. */
  public interface Form {
    Form TEXT = GenomePacker::pack;
    Form PACKED = PackedFasta::read;

    void read(InputStream raw, String fileName, Consumer<PackedPiece> pieces) throws IOException;
  }

  public static Staged stage(
      Form form, InputStream raw, String fileName, int radius, Guide guide, FileStore store)
      throws IOException {
    try (var pieces = new GenomePieces(fileName, MOST_RADII * radius, store.folder());
        var table = new Spill(store.folder())) {
      form.read(raw, fileName, pieces::add);
      PackedGenome genome = pieces.finish();
      int radii = (int) (genome.length() / radius);
      RADII.acquireUninterruptibly(radii);
      try {
        BinCutter.cut(genome, radius, guide, table);
      } finally {
        RADII.release(radii);
      }
      FileRef file = write(genome, table.read(), store);
      return new Staged(file, genome.contigs().size(), genome.length(), genome.digest());
    }
  }

  private static FileRef write(PackedGenome genome, MemorySegment table, FileStore store) {
    var directory = Directory.read(table);
    long[] contigStarts = new long[directory.bins().size()];
    for (int i = 0; i < genome.contigs().size(); i++) {
      for (Bin bin : directory.contigs().get(i).bins()) {
        contigStarts[bin.ordinal()] = genome.contigs().get(i).start();
      }
    }
    List<Bin> bins = directory.bins().stream().sorted(Comparator.comparingInt(Bin::key)).toList();
    var spellings = new SpellingCutter(genome.spelling(), genome.length());
    long[] offsets = new long[bins.size() + 1];
    try (FileOutput out = store.create(FileKind.STAGED_GENOME)) {
      for (int i = 0; i < bins.size(); i++) {
        Bin bin = bins.get(i);
        long contigStart = contigStarts[bin.ordinal()];
        byte[] spelling = spellings.of(contigStart + bin.start(), contigStart + bin.end());
        out.write(BinRecords.encode(text(genome, bin, contigStart).spelled(spelling)));
        offsets[i + 1] = out.position();
      }
      out.write(table);
      for (int i = 0; i <= bins.size(); i++) {
        out.writeLong(i < bins.size() ? bins.get(i).key() : Candidate.KEYS);
        out.writeLong(offsets[i]);
      }
      out.writeLong(bins.size());
      return out.finish();
    }
  }

  private static BinText text(PackedGenome genome, Bin bin, long contigStart) {
    long from = contigStart + bin.textStart();
    int length = (int) (bin.textEnd() - bin.textStart());
    long[] bases = new long[Bases.words(length)];
    for (int at = 0; at < length; at += WINDOW) {
      bases[at / WINDOW] = genome.window(from + at);
    }
    bases[length / WINDOW] &= ~(-1L >>> (2 * (length % WINDOW)));
    return new BinText(bin, bases, genome.gapsWithin(from, from + length));
  }
}
