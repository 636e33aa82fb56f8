/**
 * Immutable, checksummed, memory-mapped files, named by their content. Knows nothing of what they
 * hold.
 */
@NullMarked
package org.seqshard.index.store;

import org.jspecify.annotations.NullMarked;
