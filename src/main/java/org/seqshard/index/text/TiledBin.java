package org.seqshard.index.text;

import java.util.Arrays;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/** One sample's bin as spans. Positions count from its text's start as the dictionary reads it. */
public final class TiledBin {
  final int sample;
  final Bin bin;

  /** Ascending pairs of start and end. */
  final int[] gaps;

  /** Ascending {@link Span}s. */
  final long[] spans;

  TiledBin(int sample, Bin bin, int[] gaps, long[] spans) {
    this.sample = sample;
    this.bin = bin;
    this.gaps = gaps;
    this.spans = spans;
  }

  public int sample() {
    return sample;
  }

  public Bin bin() {
    return bin;
  }

  /** Is shown consecutive starts at consecutive offsets. */
  public interface SpanVisitor {
    void visit(int position, int offset, int starts, boolean inserted);
  }

  /** In order of position. */
  public void forEachSpan(SpanVisitor visitor) {
    for (long span : spans) {
      visitor.visit(Span.position(span), Span.offset(span), Span.length(span), false);
    }
  }

  int length() {
    return (int) (bin.textEnd() - bin.textStart());
  }

  int ownedStart() {
    return (int) (bin.flipped() ? bin.textEnd() - bin.end() : bin.start() - bin.textStart());
  }

  int ownedEnd() {
    return ownedStart() + (int) (bin.end() - bin.start());
  }

  /** The 32 bases at a start, of which those past a gap or the text's end mean nothing. */
  public long window(Dictionary dictionary, int position) {
    return dictionary.window(Span.offsetAt(spans[spanAt(position)], position));
  }

  /** The last span that begins at or before a position, or -1. */
  int spanAt(int position) {
    return -Arrays.binarySearch(spans, Span.of(position + 1, 0, 0)) - 2;
  }

  /** The text as it was loaded. */
  public BinText text(Dictionary dictionary) {
    int length = length();
    long[] bases = new long[Bases.words(length)];
    for (long span : spans) {
      for (int at = Span.position(span); at < Span.end(span); at += Bases.WINDOW) {
        int count = Math.min(Bases.WINDOW, Span.end(span) - at);
        long window = dictionary.window(Span.offsetAt(span, at));
        if (bin.flipped()) {
          Packing.put(bases, length - at - count, Packing.reversedPrefix(window, count));
        } else {
          Packing.put(bases, at, Packing.prefix(window, count));
        }
      }
    }
    return new BinText(bin, bases, bin.flipped() ? Packing.mirror(gaps, length) : gaps);
  }
}
