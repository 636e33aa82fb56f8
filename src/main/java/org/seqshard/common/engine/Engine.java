package org.seqshard.common.engine;

import java.util.BitSet;
import java.util.List;
import org.seqshard.common.Locus;
import org.seqshard.common.columns.RowSource;
import org.seqshard.wire.Scan;

/** Answers the scans of one query, all from one dataset version. */
public interface Engine {
  Dataset dataset();

  /**
   * The scan's rows, in no promised order. With measures, each group that has rows comes exactly
   * once, and no rows give no group. Text columns are {@code Coded} and integers {@code Longs};
   * SCORE and ATTRIBUTES are {@code Boxed}.
   */
  RowSource scan(Scan scan);

  /**
   * Throws {@link Dataset#unknown} for the first of the chroms that no sample has.
   *
   * @param likely the samples to look in first
   */
  void requireChroms(List<String> chroms, BitSet likely);

  /**
   * The forward strand of each stretch, as far as its contig goes: A, C, G and T, and N for any
   * other letter but U.
   */
  List<String> sequences(List<Locus> stretches);

  /** How the scan would run: the choice made, its estimates and the ranges it reads. */
  String explain(Scan scan);
}
