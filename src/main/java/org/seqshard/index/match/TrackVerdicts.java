package org.seqshard.index.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.marks.Exceptions;
import org.seqshard.index.marks.Marks;
import org.seqshard.wire.Fit;
import org.seqshard.wire.TrackChoice;

/** Decides one track test from marks, for all of a scan's samples at once. For one thread. */
final class TrackVerdicts {
  private final TrackChoice choice;
  private final long[] samples;
  private final long[] holders;
  private final FitWindow window;

  /** Marks keep no region that lies within another, so they can only rule these tests out. */
  private final boolean seeksRegionsWithin;

  /** Marks see no further than the window, so they can only confirm these. */
  private final boolean reachesFar;

  private final Verdict allHolders;
  private final Verdict anyHolder;
  private @Nullable Exceptions exceptions;

  // The edits under one candidate all ask the same question.
  private @Nullable Marks lastMarks;
  private @Nullable Pattern lastPattern;
  private int lastAnchor;
  private int lastOffset;
  private Verdict last = Verdict.NO;

  TrackVerdicts(TrackChoice choice, Fit fit, long[] samples) {
    this.choice = choice;
    this.samples = samples;
    this.holders = Arrays.copyOf(TrackHolders.all(choice).toLongArray(), samples.length);
    Arrays.setAll(holders, word -> holders[word] & samples[word]);
    this.seeksRegionsWithin = fit.getRelation() == Fit.Relation.CONTAINS;
    this.reachesFar = !MarksUse.needsTouch(fit);
    this.window =
        seeksRegionsWithin
            ? new FitWindow(Fit.Relation.NEAR, 0, fit.getStrands())
            : new FitWindow(fit);
    this.anyHolder = Verdict.unsureOf(holders);
    this.allHolders = Verdict.of(holders, null, samples);
  }

  /** The verdict that needs no marks. */
  Verdict unknown() {
    return anyHolder;
  }

  @SuppressWarnings("ReferenceEquality") // A scan makes each pattern once.
  Verdict judge(Marks marks, int anchor, int offset, Pattern pattern) {
    if (marks != lastMarks
        || anchor != lastAnchor
        || offset != lastOffset
        || pattern != lastPattern) {
      lastMarks = marks;
      lastAnchor = anchor;
      lastOffset = offset;
      lastPattern = pattern;
      int start = offset + pattern.motifOffset();
      window.aim(
          start, start + pattern.motifLength(), pattern.reversed() ? Strand.MINUS : Strand.PLUS);
      Marks.Answer usual = marks.usual(anchor, window);
      last = marks.hasExceptions(anchor) ? bySample(marks, anchor, usual) : forAll(usual);
    }
    return last;
  }

  private Verdict forAll(Marks.Answer answer) {
    return switch (answer) {
      case NO -> reachesFar ? anyHolder : Verdict.NO;
      case UNSURE -> anyHolder;
      case YES -> seeksRegionsWithin ? anyHolder : allHolders;
    };
  }

  private Verdict bySample(Marks marks, int offset, Marks.Answer usual) {
    if (exceptions == null) {
      exceptions = new Exceptions(choice, holders);
    }
    marks.findExceptions(offset, window, usual != Marks.Answer.NO, exceptions);
    if (usual == Marks.Answer.NO && !seeksRegionsWithin && !reachesFar && exceptions.areAllSure()) {
      return Verdict.of(exceptions.fitting().clone(), null, samples);
    }
    long usualFits = usual == Marks.Answer.YES ? -1 : 0;
    long usualUnsure = usual == Marks.Answer.UNSURE ? -1 : 0;
    long[] passing = new long[samples.length];
    long[] unsure = null;
    for (int word = 0; word < passing.length; word++) {
      long others = holders[word] & ~exceptions.listed()[word];
      long fitting = exceptions.fitting()[word] | (others & usualFits);
      long open = exceptions.unsure()[word] | (others & usualUnsure);
      open |= seeksRegionsWithin ? fitting : reachesFar ? holders[word] & ~fitting : 0;
      passing[word] = fitting & ~open;
      if (open != 0) {
        unsure = unsure == null ? new long[samples.length] : unsure;
        unsure[word] = open;
      }
    }
    return Verdict.of(passing, unsure, samples);
  }
}
