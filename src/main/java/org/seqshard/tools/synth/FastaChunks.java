package org.seqshard.tools.synth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** An assembly's FASTA text, made a block at a time as it is read. */
final class FastaChunks extends AbstractIterator<InputStream> {
  static final int LINE_BASES = 80;

  private final Haplotype haplotype;
  private final Iterator<Assembly.Contig> contigs;
  private final Deque<Stretch> unread = new ArrayDeque<>();
  private int column;

  private FastaChunks(Assembly assembly) {
    this.haplotype = assembly.haplotype();
    this.contigs = assembly.contigs().iterator();
  }

  static InputStream open(Assembly assembly) {
    return new SequenceInputStream(Iterators.asEnumeration(new FastaChunks(assembly))) {
      // The inherited close would make every remaining chunk, only to close it.
      @Override
      public void close() {}
    };
  }

  @Override
  protected @Nullable InputStream computeNext() {
    if (!unread.isEmpty()) {
      Stretch stretch = unread.removeFirst();
      byte[] letters = haplotype.firstLetters(stretch);
      if (letters.length < stretch.length()) {
        unread.addFirst(stretch.part(letters.length, stretch.length()));
      }
      return inLines(letters, unread.isEmpty());
    }
    if (!contigs.hasNext()) {
      return endOfData();
    }
    Assembly.Contig contig = contigs.next();
    unread.addAll(contig.stretches());
    return new ByteArrayInputStream((">" + contig.name() + "\n").getBytes(US_ASCII));
  }

  private InputStream inLines(byte[] letters, boolean endsContig) {
    byte[] text = new byte[letters.length + letters.length / LINE_BASES + 2];
    int size = 0;
    int read = 0;
    while (read < letters.length) {
      int taken = Math.min(LINE_BASES - column, letters.length - read);
      System.arraycopy(letters, read, text, size, taken);
      read += taken;
      size += taken;
      column += taken;
      if (column == LINE_BASES || (endsContig && read == letters.length)) {
        text[size++] = '\n';
        column = 0;
      }
    }
    return new ByteArrayInputStream(text, 0, size);
  }
}
