package org.seqshard.tools.synth;

import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Everything that decides a cohort's samples. Their number is not part of it: a larger cohort
 * starts with the smaller one.
 *
 * @param bases the ancestor's length; a sample's differs a little
 * @param fragmented whether samples are drafts: many contigs, arbitrary names, either strand
 * @param unrelated whether each sample has an ancestor of its own
 */
public record CohortSpec(
    long seed, long bases, int chromosomes, boolean fragmented, boolean unrelated) {
  public static final int USUAL_CHROMOSOMES = 5;

  public CohortSpec {
    if (chromosomes < 1 || chromosomes > 100) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "A genome has 1 to 100 chromosomes.");
    }
    if (bases < 2000L * chromosomes || bases > 20_000_000_000L) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "A genome has from 2,000 bases a chromosome to 20 Gb in all.");
    }
  }

  /** Finished assemblies of related genomes. */
  public static CohortSpec related(long seed, long bases) {
    return new CohortSpec(seed, bases, USUAL_CHROMOSOMES, false, false);
  }
}
