package org.seqshard.index.text;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.seqshard.index.dna.Bases;

/**
 * One family's distinct text, read in place from the chunks in a range's files. For one request, on
 * one thread.
 */
public final class Dictionary {
  private static final Comparator<Chunk> BY_START = Comparator.comparingInt(Chunk::start);

  private final Chunk[] chunks;
  private final int length;

  Dictionary(List<Part> parts) {
    chunks = new Chunk[parts.size()];
    Arrays.setAll(chunks, i -> Chunk.of(parts.get(i)));
    Arrays.sort(chunks, BY_START);
    length = chunks.length == 0 ? 0 : chunks[chunks.length - 1].end();
  }

  /** In order of offset. */
  List<Chunk> chunks() {
    return List.of(chunks);
  }

  /** A multiple of 32. */
  public int length() {
    return length;
  }

  /** The 32 bases at an offset below the length. Those that outrun their piece mean nothing. */
  public long window(int offset) {
    return chunkAt(offset).window(offset);
  }

  /** The first offset of the piece that has an offset. */
  public int pieceStart(int offset) {
    Packed bounds = chunkAt(offset).bounds();
    return bounds.getInt(bounds.floor(0, bounds.size(), offset));
  }

  public void fetchWindow(int offset, Prefetch prefetch) {
    chunkAt(offset).fetchWindow(offset, prefetch);
  }

  private Chunk chunkAt(int offset) {
    int chunk = 0;
    while (chunks[chunk].end() <= offset) {
      chunk++;
    }
    return chunks[chunk];
  }

  /** Copies words from one on, until the target is full or the dictionary ends. */
  public void copyWords(int firstWord, long[] target) {
    for (Chunk chunk : chunks) {
      int chunkWord = chunk.start() / Bases.WINDOW;
      int from = Math.max(firstWord, chunkWord);
      int to = Math.min(firstWord + target.length, chunk.end() / Bases.WINDOW);
      if (from < to) {
        chunk.words().copyWords(from - chunkWord, target, from - firstWord, to - from);
      }
    }
  }
}
