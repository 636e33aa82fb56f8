package org.seqshard.tools.reference;

import org.seqshard.common.Locus;
import org.seqshard.common.Strand;
import org.seqshard.wire.Fit;

/** The locus predicates, written as the manual defines them. */
final class Geometry {
  private Geometry() {}

  static boolean fits(Locus a, Fit fit, Locus b) {
    boolean placed =
        switch (fit.getRelation()) {
          case INSIDE -> b.start() <= a.start() && a.end() <= b.end();
          case CONTAINS -> a.start() <= b.start() && b.end() <= a.end();
          case OVERLAPPING -> overlap(a, b);
          case NEAR -> gap(a, b) <= fit.getDistance();
          case UNRECOGNIZED -> throw new IllegalArgumentException("unknown relation");
        };
    return placed
        && strandsFit(a.strand(), fit.getStrands(), b.strand())
        && a.sample().equals(b.sample())
        && a.chrom().equals(b.chrom());
  }

  static boolean overlap(Locus a, Locus b) {
    return a.start() < b.end() && b.start() < a.end();
  }

  static long gap(Locus a, Locus b) {
    return Math.max(0, Math.max(a.start() - b.end(), b.start() - a.end()));
  }

  static boolean strandsFit(Strand a, Fit.Strands wanted, Strand b) {
    return wanted == Fit.Strands.ANY
        || (a != Strand.NONE && b != Strand.NONE && (a == b) == (wanted == Fit.Strands.SAME));
  }
}
