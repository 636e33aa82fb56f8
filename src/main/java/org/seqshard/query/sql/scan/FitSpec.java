package org.seqshard.query.sql.scan;

import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;

/** A {@link Fit} whose distance may differ from query to query. */
public record FitSpec(Fit.Relation relation, Operand distance, Fit.Strands strands) {
  /** On the same contig, however far apart. */
  public static FitSpec anywhere(Fit.Strands strands) {
    return new FitSpec(Fit.Relation.NEAR, new Operand.Literal(Long.MAX_VALUE), strands);
  }

  /** The same test with its two loci exchanged. */
  public FitSpec mirrored() {
    return new FitSpec(FitWindow.mirrored(relation), distance, strands);
  }

  Fit bind(Bindings bindings) {
    return fit(relation, distance.integer(bindings), strands);
  }

  /** Caps the distance beyond any contig's length, so that no engine's sums overflow. */
  public static Fit fit(Fit.Relation relation, long distance, Fit.Strands strands) {
    return Fit.newBuilder()
        .setRelation(relation)
        .setDistance(Math.clamp(distance, -1, 1L << 50))
        .setStrands(strands)
        .build();
  }
}
