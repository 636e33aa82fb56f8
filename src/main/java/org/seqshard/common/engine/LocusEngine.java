package org.seqshard.common.engine;

import java.util.Optional;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.wire.Fit;

/**
 * An engine that takes any scan, whatever its distances and whichever tables it joins, and also
 * answers for one locus at a time. For one thread.
 */
public interface LocusEngine extends Engine, AutoCloseable {
  /** False if they differ in sample or chrom. */
  boolean fits(Locus a, Fit fit, Locus b);

  /** Whether some region of the track, as b, fits the locus. */
  boolean someFits(Locus a, String track, Fit fit);

  /**
   * The track's region at the smallest gap from the locus, on its sample's chrom. Ties go to one
   * that overlaps it, then to the lowest start, then end, strand, name and type, nulls first.
   */
  Optional<Region> nearest(Locus a, String track, Fit.Strands strands);

  /** Drops the query's temporary files. */
  @Override
  default void close() {}
}
