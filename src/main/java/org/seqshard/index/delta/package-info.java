/**
 * Codes a genome's bases as a <i>delta</i>: copies from a relative's, the <i>template</i>, and
 * literal bases between them. Any text has a delta against any template, or none; a poor template
 * costs bytes, never a base.
 */
@NullMarked
package org.seqshard.index.delta;

import org.jspecify.annotations.NullMarked;
