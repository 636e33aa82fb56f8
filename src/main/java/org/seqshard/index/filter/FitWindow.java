package org.seqshard.index.filter;

import org.seqshard.common.Strand;
import org.seqshard.wire.Fit;

/**
 * Where locus b may start and end if it is to fit a given locus a. Every relation comes down to
 * these four inclusive bounds, so each index needs one search for all of them.
 */
public final class FitWindow {
  /** Beyond any position, yet safe to add to one. */
  public static final long FAR = 1L << 60;

  private static final int EVERY_STRAND = (1 << Strand.values().length) - 1;

  private final Fit.Relation relation;

  /** How far b may lie from a. At -1, they must share a base or one must be strictly within. */
  private final long reach;

  private final Fit.Strands rule;
  private final boolean nothingFits;
  private long minStart = -FAR;
  private long maxStart;
  private long minEnd;
  private long maxEnd = FAR;
  private int strands;

  public FitWindow(Fit fit) {
    this(fit.getRelation(), fit.getDistance(), fit.getStrands());
  }

  public FitWindow(Fit.Relation relation, long distance, Fit.Strands rule) {
    this.relation = relation;
    this.rule = rule;
    this.reach = relation == Fit.Relation.OVERLAPPING ? -1 : distance(relation, distance);
    this.nothingFits = relation == Fit.Relation.NEAR && distance < 0;
  }

  /** The largest gap between two loci that fit. */
  public static long distance(Fit fit) {
    return distance(fit.getRelation(), fit.getDistance());
  }

  private static long distance(Fit.Relation relation, long distance) {
    return relation == Fit.Relation.NEAR ? Math.clamp(distance, 0, FAR) : 0;
  }

  /** The fit of (b, a). */
  public static Fit mirrored(Fit fit) {
    return fit.toBuilder().setRelation(mirrored(fit.getRelation())).build();
  }

  public static Fit.Relation mirrored(Fit.Relation relation) {
    return switch (relation) {
      case INSIDE -> Fit.Relation.CONTAINS;
      case CONTAINS -> Fit.Relation.INSIDE;
      default -> relation;
    };
  }

  /** What {@code nearest} minimizes: the gap, but -1 if the loci overlap and do not just touch. */
  public static long remoteness(long startA, long endA, long startB, long endB) {
    return Math.max(-1, Math.max(startA - endB, startB - endA));
  }

  private int partnerStrands(Strand strand) {
    if (rule == Fit.Strands.ANY) {
      return EVERY_STRAND;
    }
    if (strand == Strand.NONE) {
      return 0;
    }
    boolean plus = (strand == Strand.PLUS) == (rule == Fit.Strands.SAME);
    return 1 << (plus ? Strand.PLUS : Strand.MINUS).code();
  }

  /** Sets locus a. */
  public void aim(long start, long end, Strand strand) {
    strands = nothingFits ? 0 : partnerStrands(strand);
    if (relation == Fit.Relation.INSIDE) {
      maxStart = start;
      minEnd = end;
      return;
    }
    maxStart = end + reach;
    minEnd = start - reach;
    if (relation == Fit.Relation.CONTAINS) {
      minStart = start;
      maxEnd = end;
    }
  }

  public boolean fits(long start, long end, int strandCode) {
    return end >= minEnd
        && start <= maxStart
        && start >= minStart
        && end <= maxEnd
        && allows(strandCode);
  }

  public boolean allows(int strandCode) {
    return (strands >> strandCode & 1) != 0;
  }

  public boolean allowsEveryStrand() {
    return strands == EVERY_STRAND;
  }

  /** The strands that b may be on, with a bit for each code. */
  public int strands() {
    return strands;
  }

  public long minStart() {
    return minStart;
  }

  public long maxStart() {
    return maxStart;
  }

  public long minEnd() {
    return minEnd;
  }

  public long maxEnd() {
    return maxEnd;
  }
}
