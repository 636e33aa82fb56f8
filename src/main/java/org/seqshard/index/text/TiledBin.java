package org.seqshard.index.text;

import static org.seqshard.index.dna.Bases.WINDOW;

import java.util.Arrays;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/**
 * One sample's bin as spans and edits. Positions count from its text's start as the dictionary
 * reads it. An edit that {@link Edit#shifts shifts} ends its span with its last letter.
 */
public final class TiledBin {
  /** Takes the offsets from one up to another. */
  interface Offsets {
    void add(int from, int to);
  }

  /** Is shown consecutive starts at consecutive offsets. */
  public interface SpanVisitor {
    void visit(int position, int offset, int starts, boolean inserted);
  }

  final int sample;
  final Bin bin;

  /** Ascending pairs of start and end. */
  final int[] gaps;

  /** Ascending {@link Span}s. */
  final long[] spans;

  final Edit[] edits;

  /** Where each edit's letters start; ascending. */
  final int[] editPositions;

  TiledBin(int sample, Bin bin, int[] gaps, long[] spans, Edit[] edits, int[] editPositions) {
    this.sample = sample;
    this.bin = bin;
    this.gaps = gaps;
    this.spans = spans;
    this.edits = edits;
    this.editPositions = editPositions;
  }

  public int sample() {
    return sample;
  }

  public Bin bin() {
    return bin;
  }

  int length() {
    return (int) (bin.textEnd() - bin.textStart());
  }

  /** The position of the first base that its bin owns. */
  public int ownedStart() {
    return (int) (bin.flipped() ? bin.textEnd() - bin.end() : bin.start() - bin.textStart());
  }

  public int ownedEnd() {
    return ownedStart() + (int) (bin.end() - bin.start());
  }

  /**
   * Gives every start, in order of position. Those in letters that an edit adds beyond what it
   * removes are <i>inserted</i>. The others have an offset each of their own.
   */
  public void forEachSpan(SpanVisitor visitor) {
    for (long span : spans) {
      int from = Span.position(span);
      int end = Span.end(span);
      int edit = editAt(end - 1);
      int plainEnd =
          edit >= 0 && end <= editEnd(edit)
              ? Math.clamp(editPositions[edit] + edits[edit].removed(), from, end)
              : end;
      if (from < plainEnd) {
        visitor.visit(from, Span.offset(span), plainEnd - from, false);
      }
      if (plainEnd < end) {
        visitor.visit(plainEnd, Span.offsetAt(span, plainEnd), end - plainEnd, true);
      }
    }
  }

  /** Whether the starts from one position to another, both included, are in one span. */
  boolean hasSpanOver(int first, int last) {
    int span = Span.at(spans, first);
    return span >= 0 && last < Span.end(spans[span]);
  }

  /** The last edit that begins at or before a position, or -1. */
  private int editAt(int position) {
    int found = Arrays.binarySearch(editPositions, position);
    return found < 0 ? -found - 2 : found;
  }

  private int editEnd(int edit) {
    return editPositions[edit] + edits[edit].added();
  }

  /**
   * Gives the {@link Edit#anchor anchors} of the starts from one position up to another, in one
   * stretch for as long as the bin follows the dictionary. A stretch includes what edits remove.
   */
  void anchors(int from, int to, Offsets sink) {
    int low = 0;
    int high = 0;
    for (int i = Math.max(0, Span.at(spans, from));
        i < spans.length && Span.position(spans[i]) < to;
        i++) {
      int first = Math.max(from, Span.position(spans[i]));
      int last = Math.min(to, Span.end(spans[i])) - 1;
      if (first > last) {
        continue;
      }
      if (low == high || !followsOn(i)) {
        if (low < high) {
          sink.add(low, high);
        }
        low = anchor(spans[i], first);
      }
      high = anchor(spans[i], last) + 1;
    }
    if (low < high) {
      sink.add(low, high);
    }
  }

  private boolean followsOn(int span) {
    int position = Span.position(spans[span]);
    int edit = editAt(position);
    return Span.continues(spans[span - 1], spans[span]) || (edit >= 0 && editEnd(edit) == position);
  }

  private int anchor(long span, int position) {
    int offset = Span.offsetAt(span, position);
    int edit = editAt(position);
    return edit >= 0 && position < editEnd(edit) ? edits[edit].anchor(offset) : offset;
  }

  /** The text as it was loaded. */
  public BinText text(Dictionary dictionary) {
    int length = length();
    long[] bases = new long[Bases.words(length)];
    for (long span : spans) {
      for (int at = Span.position(span); at < Span.end(span); at += WINDOW) {
        long window = dictionary.window(Span.offsetAt(span, at));
        Packing.put(bases, at, Packing.prefix(window, Span.end(span) - at));
      }
    }
    for (int i = 0; i < edits.length; i++) {
      if (edits[i].added() > 0) {
        Packing.replace(bases, editPositions[i], edits[i].letters(), edits[i].added());
      }
    }
    return Packing.asLoaded(bin, bases, gaps);
  }
}
