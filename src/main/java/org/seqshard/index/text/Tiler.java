package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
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
  static final int MAX_ENTRIES_TRIED = 24;

  /** A span longer than this shows where the bin runs along older text. */
  private static final int BACKBONE_STARTS = 2 * WINDOW;

  /** A shorter match may be of another copy of a repeat. */
  private static final int SURE_STARTS = 4 * WINDOW;

  /** With so many matches, text is part of a tandem array, and only its own copy will do. */
  private static final int COPIES_OF_AN_ARRAY = 8;

  private final int key;
  private final GrowingDictionary dictionary;
  private final NewText newText;
  private final BaseRun run;
  private final TandemArrays arrays;
  private final LongArrayList spans = new LongArrayList();
  private final List<Edit> edits = new ArrayList<>();
  private final IntArrayList editPositions = new IntArrayList();
  private final IntArrayList taken = new IntArrayList();

  private long[] piece = new long[0];

  /** Offset less position on the backbone: where the text resumes after a piece. */
  private int diagonal;

  private int matchOffset;

  /** How many places the last search found, as far as it counted. */
  private int copies;

  Tiler(int key, GrowingDictionary dictionary, NewText newText) {
    this.key = key;
    this.dictionary = dictionary;
    this.newText = newText;
    this.run = new BaseRun(dictionary);
    this.arrays = new TandemArrays(dictionary, run);
  }

  TiledBin tile(int sample, BinText bin) {
    int length = bin.length();
    if (length > Span.MAX_TEXT) {
      throw new IllegalArgumentException("bin too long: " + bin.bin());
    }
    boolean flipped = bin.bin().flipped();
    long[] text = flipped ? Packing.reverseComplement(bin.bases(), length) : bin.bases();
    int[] gaps = flipped ? Packing.mirror(bin.gaps(), length) : bin.gaps().clone();
    dictionary.index();
    diagonal = 0;
    for (int gap = 0; gap <= gaps.length; gap += 2) {
      run.enter(text, gap < gaps.length ? gaps[gap] : length);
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
    int position = dictionary.isEmpty() ? run.end() : runStart;
    while (position < run.end()) {
      int starts = longestMatch(position, 1);
      if (starts == 0) {
        position++;
        continue;
      }
      starts = longestMatch(position, WINDOW);
      if (copies >= COPIES_OF_AN_ARRAY) {
        matchOffset = arrays.ownCopy(position, position + diagonal);
        starts = run.matchingStarts(position, matchOffset);
      }
      if (starts == 0) {
        // A match that is found later is extended backwards.
        position += Math.clamp(position - covered, WINDOW, 2 * TandemArrays.WINDOWS);
        continue;
      }
      int from = position;
      int offset = matchOffset;
      while (from > covered
          && dictionary.isFree(offset - 1)
          && dictionary.base(offset - 1) == run.base(from - 1)) {
        from--;
        offset--;
      }
      appendPiece(covered, from);
      position = follow(from, offset, position + starts);
      covered = position;
    }
    appendPiece(covered, run.end());
  }

  private boolean isUnsure(int position, int starts) {
    return starts < Math.min(SURE_STARTS, run.end() - position);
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
    for (boolean wasUnsure = end - from < SURE_STARTS; end + Edit.CONTEXT < run.end(); ) {
      Edit edit = run.editAt(end + Edit.CONTEXT, end + Edit.CONTEXT + shift);
      if (edit == null) {
        break;
      }
      int resume = end + Edit.CONTEXT + edit.added();
      int starts = run.matchingStarts(resume, edit.resume());
      boolean unsure = isUnsure(resume, starts);
      if (unsure && wasUnsure) {
        leaves = end + longestMatch(end, WINDOW) > resume + starts + SURE_STARTS;
        leaves = copies < COPIES_OF_AN_ARRAY ? leaves : !arrays.leadsOn(resume, edit.resume());
      }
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

  /**
   * The most starts from a position on that match without an edit. Sets {@link #matchOffset}.
   *
   * @param windows how many windows are looked up; the table has one of any 32 that match
   */
  private int longestMatch(int position, int windows) {
    matchOffset = position + diagonal;
    int best = run.matchingStarts(position, matchOffset);
    copies = 0;
    for (int ahead = 0; ahead < windows && copies < COPIES_OF_AN_ARRAY; ahead++) {
      int entry = dictionary.firstEntry(run.window(position + ahead));
      for (int tried = 0; entry != 0 && tried < MAX_ENTRIES_TRIED; tried++) {
        int offset = dictionary.offset(entry) - ahead;
        int starts = offset == matchOffset ? 0 : run.matchingStarts(position, offset);
        copies += starts > 0 ? 1 : 0;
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

  private void appendPiece(int from, int to) {
    if (from == to) {
      return;
    }
    int bases = to - from + WINDOW - 1;
    if (piece.length < Bases.words(bases)) {
      piece = new long[Bases.words(2 * bases)];
    }
    for (int done = 0; done < bases; done += WINDOW) {
      piece[done / WINDOW] = Packing.prefix(run.window(from + done), bases - done);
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
