package org.seqshard.index.bins;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/** Puts a sample's FASTA file together again, with every header and letter as loaded. */
public final class FastaExport {
  private static final int LINE_LETTERS = 60;

  private FastaExport() {}

  /** The texts are those of the directory's bins, in its order. */
  public static void write(Directory directory, Iterator<BinText> texts, OutputStream out)
      throws IOException {
    var spelling = new Spelling.Reader(directory.spelling());
    boolean spelledByBins = directory.spelling().byteSize() == 0;
    for (Directory.Contig contig : directory.contigs()) {
      out.write((">" + directory.header(contig) + "\n").getBytes(UTF_8));
      for (Bin bin : contig.bins()) {
        BinText text = texts.next();
        if (!text.bin().equals(bin)) {
          throw new IllegalStateException("expected " + bin + ", got " + text.bin());
        }
        write(
            text,
            spelledByBins ? new Spelling.Reader(MemorySegment.ofArray(text.spelling())) : spelling,
            out);
      }
      if (contig.length() % LINE_LETTERS != 0) {
        out.write('\n');
      }
    }
  }

  private static void write(BinText text, Spelling.Reader spelling, OutputStream out)
      throws IOException {
    Bin bin = text.bin();
    int from = (int) (bin.start() - bin.textStart());
    int to = (int) (bin.end() - bin.textStart());
    byte[] lines = new byte[to - from + (to - from) / LINE_LETTERS + 1];
    int size = 0;
    int column = (int) (bin.start() % LINE_LETTERS);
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
