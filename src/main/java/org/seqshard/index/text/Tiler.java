package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;

/**
 * Covers the starts of one family's bins with spans, greedily. It follows the dictionary through
 * edits for as long as it can, and appends to the dictionary what is left. No bin follows an offset
 * twice, so a plain window is at most one hit in each bin; a tandem repeat is stored about as long
 * as its longest allele.
 */
final class Tiler {
  /** Bounds the work in repeats, where one window has thousands of entries. */
  private static final int MAX_ENTRIES_TRIED = 24;

  /** A span longer than this shows where the bin runs along older text. */
  private static final int BACKBONE_STARTS = 2 * WINDOW;

  /** A shorter match may be of another copy of a repeat. */
  private static final int SURE_STARTS = 4 * WINDOW;

  private final int key;
  private final GrowingDictionary dictionary;
  private final NewText newText;
  private final LongArrayList spans = new LongArrayList();
  private final List<Edit> edits = new ArrayList<>();
  private final IntArrayList editPositions = new IntArrayList();
  private final IntArrayList taken = new IntArrayList();

  // The windows at and after a difference, in the bin and in the dictionary.
  private final long[] ownWindows = new long[Edit.MAX_BASES + 1];
  private final long[] plainWindows = new long[Edit.MAX_BASES + 1];

  private long[] piece = new long[0];
  private long[] text = new long[0];
  private int runEnd;

  /** Offset less position on the backbone: where the text resumes after a piece. */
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
      dictionary.toggleFree(taken.get(i), taken.get(i + 1));
    }
    var tiled =
        new TiledBin(
            sample,
            bin.bin(),
            gaps,
            spans.toArray(),
            edits.toArray(new Edit[0]),
            editPositions.toArray());
    taken.elementsCount = 0;
    spans.elementsCount = 0;
    editPositions.elementsCount = 0;
    edits.clear();
    return tiled;
  }

  private void tileRun(int runStart) {
    int covered = runStart;
    int position = dictionary.isEmpty() ? runEnd : runStart;
    while (position < runEnd) {
      int starts = longestMatch(position, 1);
      if (starts == 0) {
        position++;
        continue;
      }
      if (isUnsure(position, starts)) {
        starts = longestMatch(position, WINDOW);
      }
      int from = position;
      int offset = matchOffset;
      while (from > covered
          && dictionary.isFree(offset - 1)
          && dictionary.base(offset - 1) == Bases.get(text, from - 1)) {
        from--;
        offset--;
      }
      appendPiece(covered, from);
      position = follow(from, offset, position + starts);
      covered = position;
    }
    appendPiece(covered, runEnd);
  }

  private boolean isUnsure(int position, int starts) {
    return starts < Math.min(SURE_STARTS, runEnd - position);
  }

  /**
   * Takes a match, from one position up to another, and whatever edits lead on from it. Returns the
   * position after the last start taken.
   */
  private int follow(int from, int firstOffset, int matchEnd) {
    int shift = firstOffset - from;
    int spanStart = from;
    int end = matchEnd;
    dictionary.toggleFree(firstOffset, end - from);
    boolean leaves = false;
    for (boolean wasUnsure = end - from < SURE_STARTS; end + Edit.CONTEXT < runEnd; ) {
      Edit edit = editAt(end + Edit.CONTEXT, end + Edit.CONTEXT + shift);
      if (edit == null) {
        break;
      }
      int resume = end + Edit.CONTEXT + edit.added();
      int starts = matchingStarts(resume, window(resume), edit.resume());
      boolean unsure = isUnsure(resume, starts);
      leaves =
          unsure && wasUnsure && end + longestMatch(end, WINDOW) > resume + starts + SURE_STARTS;
      if (leaves) {
        break;
      }
      edits.add(edit);
      editPositions.add(end + Edit.CONTEXT);
      dictionary.toggleFree(edit.firstStart(), edit.resume() + starts - edit.firstStart());
      if (edit.shifts()) {
        Span.add(spans, spanStart, spanStart + shift, resume - spanStart);
        spanStart = resume;
        shift = edit.resume() - resume;
      }
      end = resume + starts;
      wasUnsure = unsure;
    }
    Span.add(spans, spanStart, spanStart + shift, end - spanStart);
    taken.add(firstOffset, end + shift - firstOffset);
    if (leaves) {
      diagonal = matchOffset - end;
    } else if (end - from > BACKBONE_STARTS) {
      diagonal = shift;
    }
    return end;
  }

  /** The smallest edit at a difference after which a whole window agrees, if there is one. */
  private @Nullable Edit editAt(int position, int offset) {
    int mostRemoved = dictionary.freeRun(offset - Edit.CONTEXT, WINDOW + Edit.MAX_BASES) - WINDOW;
    int mostAdded = Math.min(Edit.MAX_BASES, runEnd - position - 1);
    for (int size = 0; mostRemoved >= 0 && size <= Edit.MAX_BASES; size++) {
      ownWindows[size] = window(position + size);
      plainWindows[size] = size <= mostRemoved ? dictionary.window(offset + size) : 0;
      if (size > 0 && size <= Math.min(mostAdded, mostRemoved) && agree(position, size, size)) {
        return edit(offset, size, size);
      }
      for (int less = size == Edit.MAX_BASES ? 1 : 0; less < size; less++) {
        if (size <= mostRemoved && less <= mostAdded && agree(position, size, less)) {
          return edit(offset, size, less);
        }
        if (size <= mostAdded && less <= mostRemoved && agree(position, less, size)) {
          return edit(offset, less, size);
        }
      }
    }
    return null;
  }

  private boolean agree(int position, int removed, int added) {
    return Packing.prefix(plainWindows[removed], runEnd - position - added) == ownWindows[added];
  }

  private Edit edit(int offset, int removed, int added) {
    return new Edit(offset, removed, added, added == 0 ? 0 : Packing.prefix(ownWindows[0], added));
  }

  /**
   * The most starts from a position on that match without an edit. Sets {@link #matchOffset}.
   *
   * @param windows how many windows are looked up; the table has one of any 32 that match
   */
  private int longestMatch(int position, int windows) {
    long window = window(position);
    matchOffset = position + diagonal;
    int best = matchingStarts(position, window, matchOffset);
    for (int ahead = 0; ahead < windows; ahead++) {
      int entry = dictionary.firstEntry(window(position + ahead));
      for (int tried = 0; entry != 0 && tried < MAX_ENTRIES_TRIED; tried++) {
        int offset = dictionary.offset(entry) - ahead;
        int starts = offset == matchOffset ? 0 : matchingStarts(position, window, offset);
        if (starts > best && !strays(position, offset, starts)) {
          best = starts;
          matchOffset = offset;
        }
        entry = dictionary.nextEntry(entry);
      }
    }
    return best;
  }

  /**
   * Whether a match is a brief visit to a far part of a long piece, as when two copies of a repeat
   * share a window. Marks could then no longer decide that part for any sample.
   */
  private boolean strays(int position, int offset, int starts) {
    return isUnsure(position, starts)
        && Math.abs(offset - position - diagonal) > SURE_STARTS
        && dictionary.freeRun(offset, SURE_STARTS) == SURE_STARTS;
  }

  private int matchingStarts(int position, long window, int offset) {
    int left = runEnd - position;
    if (!dictionary.isFree(offset) || Packing.prefix(dictionary.window(offset), left) != window) {
      return 0;
    }
    // Whole words are compared while the window at their start is free, so inside the piece.
    int equal = WINDOW;
    while (equal < left && dictionary.isFree(offset + equal - (WINDOW - 1))) {
      long difference = dictionary.window(offset + equal) ^ Bases.window(text, position + equal);
      equal += Long.numberOfLeadingZeros(difference) / 2;
      if (difference != 0) {
        break;
      }
    }
    return dictionary.freeRun(offset, equal >= left ? left : equal - (WINDOW - 1));
  }

  /** A window that outruns its run is padded with A. */
  private long window(int position) {
    return position >= runEnd ? 0 : Packing.prefix(Bases.window(text, position), runEnd - position);
  }

  private void appendPiece(int from, int to) {
    if (from == to) {
      return;
    }
    int bases = to - from + WINDOW - 1;
    if (piece.length < Bases.words(bases)) {
      piece = new long[Bases.words(2 * bases)];
    }
    for (int done = 0; done < bases; done += WINDOW) {
      piece[done / WINDOW] = Packing.prefix(window(from + done), bases - done);
    }
    piece[Math.ceilDiv(bases, WINDOW)] = 0;
    Span.add(spans, from, append(piece, bases), to - from);
  }

  /** Appends a piece, which must be followed by A, to the dictionary, and returns its offset. */
  int append(long[] bases, int length) {
    int offset = dictionary.append(bases, length);
    newText.piece(key, offset, bases, length);
    return offset;
  }
}
