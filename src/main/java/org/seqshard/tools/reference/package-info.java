/**
 * The right answer, by brute force from the input files: every position is tried for every motif,
 * and every region for every locus. It shares the file readers with the cluster, and no search,
 * tiling or interval code, so the two cannot be wrong in the same way.
 */
@NullMarked
package org.seqshard.tools.reference;

import org.jspecify.annotations.NullMarked;
