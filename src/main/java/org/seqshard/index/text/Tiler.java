package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;

/**
 * Covers the starts of one family's bins with spans, greedily, and appends to the dictionary what
 * it lacks. No bin gets an offset twice, so a dictionary hit is at most one hit in each bin; a
 * tandem repeat is stored as long as its longest allele.
 */
final class Tiler {
  /** Bounds the work in repeats, where one window has thousands of entries. */
  private static final int MAX_ENTRIES_TRIED = 24;

  /** A span longer than a variant's piece shows where the bin runs along older text. */
  private static final int BACKBONE_STARTS = 2 * Bases.WINDOW;

  /** See {@link #strays}. */
  private static final int STRAY_STARTS = 4 * Bases.WINDOW;

  private final int key;
  private final GrowingDictionary dictionary;
  private final NewText newText;
  private final LongArrayList spans = new LongArrayList();
  private final LongArrayList taken = new LongArrayList();
  private long[] piece = new long[0];

  private long[] text = new long[0];
  private int runEnd;

  /** Offset less position on the backbone: where the text resumes after a substitution. */
  private int diagonal;

  private int matchOffset;

  Tiler(int key, GrowingDictionary dictionary, NewText newText) {
    this.key = key;
    this.dictionary = dictionary;
    this.newText = newText;
  }

  TiledBin tile(int sample, BinText bin) {
    int length = bin.length();
    if (length > Span.MAX_TEXT) {
      throw new IllegalArgumentException("bin too long: " + bin.bin());
    }
    boolean flipped = bin.bin().flipped();
    text = flipped ? Packing.reverseComplement(bin.bases(), length) : bin.bases();
    int[] gaps = flipped ? Packing.mirror(bin.gaps(), length) : bin.gaps().clone();
    dictionary.index();
    diagonal = 0;
    for (int gap = 0; gap <= gaps.length; gap += 2) {
      runEnd = gap < gaps.length ? gaps[gap] : length;
      tileRun(gap == 0 ? 0 : gaps[gap - 1]);
    }
    for (int i = 0; i < taken.size(); i += 2) {
      dictionary.toggleFree((int) taken.get(i), (int) taken.get(i + 1));
    }
    var tiled = new TiledBin(sample, bin.bin(), gaps, spans.toArray());
    taken.elementsCount = 0;
    spans.elementsCount = 0;
    return tiled;
  }

  private void tileRun(int runStart) {
    int covered = runStart;
    int position = dictionary.isEmpty() ? runEnd : runStart;
    while (position < runEnd) {
      int starts = longestMatch(position);
      if (starts == 0) {
        position++;
        continue;
      }
      int from = position;
      int offset = matchOffset;
      while (from > covered
          && dictionary.isFree(offset - 1)
          && dictionary.base(offset - 1) == Bases.get(text, from - 1)) {
        from--;
        offset--;
      }
      position += starts;
      appendPiece(covered, from);
      take(from, offset, position - from);
      covered = position;
    }
    appendPiece(covered, runEnd);
  }

  /** The most starts that one span can cover from a position on. Sets {@link #matchOffset}. */
  private int longestMatch(int position) {
    long window = window(position);
    matchOffset = position + diagonal;
    int best = matchingStarts(position, window, matchOffset);
    int entry = dictionary.firstEntry(window);
    for (int tried = 0; entry != 0 && tried < MAX_ENTRIES_TRIED; tried++) {
      int offset = dictionary.offset(entry);
      int starts = offset == matchOffset ? 0 : matchingStarts(position, window, offset);
      if (starts > best && !strays(position, offset, starts)) {
        best = starts;
        matchOffset = offset;
      }
      entry = dictionary.nextEntry(entry);
    }
    return best;
  }

  /**
   * Whether a match is a brief visit to a far part of a long piece, as when two copies of a repeat
   * share a window. Marks could then no longer decide that part for any sample.
   */
  private boolean strays(int position, int offset, int starts) {
    return starts < Math.min(STRAY_STARTS, runEnd - position)
        && Math.abs(offset - position - diagonal) > STRAY_STARTS
        && dictionary.freeRun(offset, STRAY_STARTS) == STRAY_STARTS;
  }

  private int matchingStarts(int position, long window, int offset) {
    int left = runEnd - position;
    if (!dictionary.isFree(offset) || Packing.prefix(dictionary.window(offset), left) != window) {
      return 0;
    }
    // Whole words are compared while the window at their start is free, so inside the piece.
    int equal = Bases.WINDOW;
    while (equal < left && dictionary.isFree(offset + equal - (Bases.WINDOW - 1))) {
      long difference = dictionary.window(offset + equal) ^ Bases.window(text, position + equal);
      equal += Long.numberOfLeadingZeros(difference) / 2;
      if (difference != 0) {
        break;
      }
    }
    return dictionary.freeRun(offset, equal >= left ? left : equal - (Bases.WINDOW - 1));
  }

  /** A window that outruns its run is padded with A. */
  private long window(int position) {
    return position >= runEnd ? 0 : Packing.prefix(Bases.window(text, position), runEnd - position);
  }

  private void take(int position, int offset, int starts) {
    dictionary.toggleFree(offset, starts);
    taken.add(offset, starts);
    addSpans(position, offset, starts);
    if (starts > BACKBONE_STARTS) {
      diagonal = offset - position;
    }
  }

  private void appendPiece(int from, int to) {
    if (from == to) {
      return;
    }
    int bases = to - from + Bases.WINDOW - 1;
    if (piece.length < Bases.words(bases)) {
      piece = new long[Bases.words(2 * bases)];
    }
    for (int done = 0; done < bases; done += Bases.WINDOW) {
      piece[done / Bases.WINDOW] = Packing.prefix(window(from + done), bases - done);
    }
    piece[Math.ceilDiv(bases, Bases.WINDOW)] = 0;
    int offset = dictionary.append(piece, bases);
    newText.piece(key, offset, piece, bases);
    addSpans(from, offset, to - from);
  }

  private void addSpans(int position, int offset, int starts) {
    for (int done = 0; done < starts; done += Span.MAX_LENGTH) {
      spans.add(Span.of(position + done, offset + done, Math.min(Span.MAX_LENGTH, starts - done)));
    }
  }
}
