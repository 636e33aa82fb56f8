package org.seqshard.index.bins;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.List;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/** Puts a sample's FASTA file together again, with every header and letter as loaded. */
public final class FastaExport {
  private static final int LINE_LETTERS = 60;

  private final Directory directory;
  private final Iterator<BinText> texts;
  private final OutputStream out;

  /** Of the whole genome, if format 3 stored it. */
  private final Spelling.Reader wholeSpelling;

  private int contigsPassed;
  private long basesPassed;

  /** The texts are those of the bins that will be written, in the directory's order. */
  public FastaExport(Directory directory, Iterator<BinText> texts, OutputStream out) {
    this.directory = directory;
    this.texts = texts;
    this.out = out;
    this.wholeSpelling = new Spelling.Reader(directory.spelling());
  }

  /** The texts are those of all the directory's bins, in its order. */
  public static void write(Directory directory, Iterator<BinText> texts, OutputStream out)
      throws IOException {
    new FastaExport(directory, texts, out).write(directory.contigs());
  }

  /** Whole records, in the directory's order. */
  public void write(List<Directory.Contig> contigs) throws IOException {
    for (Directory.Contig contig : contigs) {
      if (contig.length() == 0) {
        var _ = texts.next();
      }
      write(directory.header(contig), contig, 0, contig.length());
    }
  }

  /** One record, of positions start to end - 1. Contigs must come in the directory's order. */
  public void write(String header, Directory.Contig contig, long start, long end)
      throws IOException {
    while (directory.contigs().get(contigsPassed).headerOffset() != contig.headerOffset()) {
      basesPassed += directory.contigs().get(contigsPassed++).length();
    }
    out.write((">" + header + "\n").getBytes(UTF_8));
    for (Bin bin : contig.binsWith(start, end)) {
      BinText text = texts.next();
      if (!text.bin().equals(bin)) {
        throw new IllegalStateException("expected " + bin + ", got " + text.bin());
      }
      long first = Math.max(start, bin.start());
      Spelling.Reader spelling =
          directory.spelling().byteSize() == 0
              ? new Spelling.Reader(MemorySegment.ofArray(text.spelling()))
                  .skipTo(first - bin.start())
              : wholeSpelling.skipTo(basesPassed + first);
      write(
          text, first, Math.min(end, bin.end()), (int) ((first - start) % LINE_LETTERS), spelling);
    }
    if ((end - start) % LINE_LETTERS != 0) {
      out.write('\n');
    }
  }

  private void write(BinText text, long start, long end, int firstColumn, Spelling.Reader spelling)
      throws IOException {
    int from = (int) (start - text.bin().textStart());
    int to = (int) (end - text.bin().textStart());
    byte[] lines = new byte[to - from + (to - from) / LINE_LETTERS + 1];
    int size = 0;
    int column = firstColumn;
    for (int at = from; at < to; at++) {
      lines[size++] = spelling.next(Bases.get(text.bases(), at));
      if (++column == LINE_LETTERS) {
        lines[size++] = '\n';
        column = 0;
      }
    }
    out.write(lines, 0, size);
  }
}
