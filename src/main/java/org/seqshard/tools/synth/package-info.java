/**
 * Synthetic cohorts. Every block of text and every sample is a function of the seed and its own
 * number, so any sample streams on its own, on any machine, without a genome in memory.
 *
 * <p>A sample is made in three steps: the {@code Ancestor}'s text, with the sample's small variants
 * ({@code Haplotype}), cut and joined into contigs ({@code Assembly}).
 */
@NullMarked
package org.seqshard.tools.synth;

import org.jspecify.annotations.NullMarked;
