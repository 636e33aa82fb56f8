package org.seqshard.tools.synth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** An assembly's FASTA text, made a block at a time as it is read. */
final class FastaText extends InputStream {
  static final int LINE_BASES = 80;

  private final Haplotype.Blocks haplotype;
  private final Iterator<Assembly.Contig> contigs;
  private final Deque<Stretch> unread = new ArrayDeque<>();

  /** Some letters, or a header, which is never wrapped. */
  private ByteBuffer ready = ByteBuffer.allocate(0);

  /** What may still go on this line; 0 if its end is due. */
  private int room = LINE_BASES;

  FastaText(Assembly assembly) {
    this.haplotype = assembly.haplotype().blocks();
    this.contigs = assembly.contigs().iterator();
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0];
  }

  @Override
  public int read(byte[] into, int from, int length) {
    int at = from;
    while (at < from + length) {
      if (room == 0) {
        into[at++] = '\n';
        room = LINE_BASES;
      } else if (ready.hasRemaining()) {
        int taken = Math.min(Math.min(room, ready.remaining()), from + length - at);
        ready.get(into, at, taken);
        at += taken;
        room -= taken;
      } else if (!advance()) {
        return at > from ? at - from : -1;
      }
    }
    return length;
  }

  private boolean advance() {
    if (!unread.isEmpty()) {
      Stretch stretch = unread.removeFirst();
      ready = haplotype.firstLetters(stretch);
      if (ready.remaining() < stretch.length()) {
        unread.addFirst(stretch.part(ready.remaining(), stretch.length()));
      }
    } else if (room < LINE_BASES) {
      room = 0;
    } else if (contigs.hasNext()) {
      Assembly.Contig contig = contigs.next();
      unread.addAll(contig.stretches());
      ready = ByteBuffer.wrap((">" + contig.name()).getBytes(US_ASCII));
      room = ready.remaining();
    } else {
      return false;
    }
    return true;
  }
}
