package org.seqshard.index.bins;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.delta.DeltaWriter;
import org.seqshard.index.delta.Template;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileFormat;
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

  private static final int LANDMARK_BYTES_A_RADIUS = 256;

  /**
   * A staged genome.
   *
   * @param digest covers headers and letters, whatever their compression and line breaks
   * @param cut covers those and the bins, whatever the template
   */
  public record Staged(FileRef file, long contigs, long bases, ByteString digest, String cut) {}

  private GenomeStager() {}

  /** Reads one form of a genome into pieces. */
  public interface Form {
    Form TEXT = GenomePacker::pack;
    Form PACKED = PackedFasta::read;

    void read(InputStream raw, String fileName, Consumer<PackedPiece> pieces) throws IOException;
  }

  /** Where a genome comes from. The staged bins copy from the same template as its pieces. */
  public record Source(Form form, InputStream raw, String fileName, Template template) {
    public static Source text(InputStream raw, String fileName) {
      return new Source(Form.TEXT, raw, fileName, Template.NONE);
    }
  }

  public static Staged stage(Source source, int radius, Guide guide, FileStore store)
      throws IOException {
    try (var pieces =
            new GenomePieces(
                source.fileName(), MOST_RADII * radius, source.template(), store.folder());
        var table = new Spill(store.folder())) {
      source.form().read(source.raw(), source.fileName(), pieces::add);
      PackedGenome genome = pieces.finish();
      var found = new GenomeDigest(genome);
      WorkMemory.passing(
          () -> {
            WorkMemory.take(genome.length() / radius * LANDMARK_BYTES_A_RADIUS);
            var landmarks = new Landmarks(genome, radius, found::add);
            pieces.check(found);
            BinCutter.cut(genome, landmarks, radius, guide, table);
          });
      ByteString digest = found.finish();
      MemorySegment bins = table.read();
      FileRef file = write(genome, bins, store);
      return new Staged(file, genome.contigs().size(), genome.length(), digest, cut(digest, bins));
    }
  }

  private static String cut(ByteString digest, MemorySegment bins) {
    Hasher hasher = FileFormat.DIGEST.newHasher().putBytes(digest.toByteArray());
    return FileFormat.name(hasher.putBytes(bins.asByteBuffer()).hash());
  }

  private static FileRef write(PackedGenome genome, MemorySegment table, FileStore store) {
    List<Bin> bins = new ArrayList<>();
    var contigStarts = new LongArrayList();
    var reader = new ContigReader(table);
    for (var contig : genome.contigs()) {
      for (Bin bin : reader.next().bins()) {
        WorkMemory.take(Directory.BIN_BYTES);
        // With the name that is held already: there may be a million long ones.
        bins.add(
            new Bin(
                bin.key(),
                bin.ordinal(),
                contig.name(),
                bin.chromLength(),
                bin.start(),
                bin.end(),
                bin.flipped()));
        contigStarts.add(contig.start());
      }
    }
    bins.sort(Comparator.comparingInt(Bin::key));
    long[] offsets = new long[bins.size() + 1];
    var delta = new ByteWriter();
    var steps = new DeltaWriter(delta);
    var spellings = new SpellingCutter(genome.spelling(), genome.length());
    var record = new ByteWriter();
    try (FileOutput out = store.create(FileKind.STAGED_GENOME)) {
      for (int i = 0; i < bins.size(); i++) {
        Bin bin = bins.get(i);
        long contigStart = contigStarts.get(bin.ordinal());
        long from = contigStart + bin.textStart();
        long to = contigStart + bin.textEnd();
        byte[] spelling = spellings.of(contigStart + bin.start(), contigStart + bin.end());
        genome.bases().transfer(from, to, steps);
        steps.finish();
        BinRecords.write(
            bin, genome.gapsWithin(from, to), spelling, delta.segment(), record.clear());
        out.write(record.segment());
        delta.clear();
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
}
