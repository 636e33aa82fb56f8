/**
 * The text of a bin range: each family's dictionary, the spans that say where samples follow it,
 * and the edits that say where they differ.
 *
 * <p>A <i>start</i> is a position of a bin's text that is not in a gap, read in the dictionary's
 * orientation. Every start belongs to exactly one span. Its next 32 bases, as far as the text has
 * them, are those at its dictionary offset with at most one {@link org.seqshard.index.text.Edit}
 * applied. A bin has an offset at most once outside inserted letters, and the dictionary's bases in
 * a window lie in one piece. Offsets never move.
 */
@NullMarked
package org.seqshard.index.text;

import org.jspecify.annotations.NullMarked;
