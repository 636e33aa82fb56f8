/**
 * The sparse suffix array over all dictionaries: its sections, their sorted runs of entries,
 * merges, and the search that turns a probe into candidates.
 *
 * <p>If a probe matches at the start of a 32-base window that lies within one dictionary piece, the
 * look-ups of its {@link org.seqshard.index.suffix.SeedPlan} find it. A probe of up to 24 letters
 * is found exactly once.
 */
@NullMarked
package org.seqshard.index.suffix;

import org.jspecify.annotations.NullMarked;
