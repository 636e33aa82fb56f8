package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.dna.Bases;

/**
 * A stretch of one family's dictionary that starts and ends on a word boundary. It is a run of
 * pieces; one of fewer than 32 bases is padding.
 *
 * <pre>
 * bounds  the offset of each piece, and then the chunk's end
 * words   the bases
 * </pre>
 */
record Chunk(int start, Packed bounds, Packed words) {
  static final String LABEL = "chunk";

  static final int COLUMNS = 2;

  static Chunk of(Part part) {
    Packed bounds = part.column(0);
    return new Chunk(bounds.getInt(0), bounds, part.column(1));
  }

  int end() {
    return start + words.size() * Bases.WINDOW;
  }

  /** Bases past the chunk's end read as A. */
  long window(int offset) {
    int word = (offset - start) >>> 5;
    return Bases.join(words.word(word), words.wordOrZero(word + 1), offset & 31);
  }

  void fetchWindow(int offset, Prefetch prefetch) {
    int word = (offset - start) >>> 5;
    words.fetch(word, Math.min(word + 1, words.size() - 1), prefetch);
  }

  /** Collects a chunk's columns. */
  static final class Writer {
    final PartWriter part = new PartWriter();
    final LongArrayList bounds = part.numbers();
    final LongArrayList words = part.words();
  }

  /** Joins chunks of which each starts where the one before ends. */
  static PartWriter join(List<Chunk> chunks) {
    chunks.forEach(
        chunk -> WorkMemory.take(Long.BYTES * (chunk.words.size() + 2L * chunk.bounds.size())));
    var joined = new Writer();
    joined.bounds.add(chunks.getFirst().start);
    joined.words.resize((chunks.getLast().end() - chunks.getFirst().start) / Bases.WINDOW);
    for (Chunk chunk : chunks) {
      for (int piece = 1; piece < chunk.bounds.size(); piece++) {
        joined.bounds.add(chunk.bounds.get(piece));
      }
      int at = (chunk.start - chunks.getFirst().start) / Bases.WINDOW;
      chunk.words.copyWords(0, joined.words.buffer, at, chunk.words.size());
    }
    return joined.part;
  }
}
