/**
 * Regions by dictionary offset, so that one look-up decides a track test for every sample.
 *
 * <p>A family's offsets are cut into <i>tiles</i>. A <i>mark</i> is a region as the windows that
 * start in one tile see it. Each tile of a track has <i>usual</i> marks, which the first samples to
 * use its offsets fix for good. A sample that has other marks there is an <i>exception</i> of the
 * tile, and is listed with all its own. So a track that samples share is stored once, and one that
 * differs in each is a list to stab.
 *
 * <p>Marks speak only of matches that fit in a window and that a bin owns. They name samples and
 * not lanes, so TEXT files can merge without them. Each file adds to the others.
 */
@NullMarked
package org.seqshard.index.marks;

import org.jspecify.annotations.NullMarked;
