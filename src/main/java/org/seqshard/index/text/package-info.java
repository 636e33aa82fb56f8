/**
 * The text of a bin range: each family's dictionary, and the spans that say where samples use it.
 *
 * <p>A <i>start</i> is a position of a bin's text that is not in a gap, read in the dictionary's
 * orientation. Every start belongs to exactly one span, and its next 32 bases, as far as the text
 * has them, are those at its dictionary offset. A bin uses an offset at most once, and the 32 bases
 * at a used offset lie in one piece. Offsets never move.
 */
@NullMarked
package org.seqshard.index.text;

import org.jspecify.annotations.NullMarked;
