/**
 * A query from its text to its rows: {@code sql} plans it, {@code join} brings together what one
 * bin cannot decide, {@code gateway} asks the ranges, and each {@code shard} reads its own.
 */
@NullMarked
package org.seqshard.query;

import org.jspecify.annotations.NullMarked;
