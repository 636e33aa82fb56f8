/** Decodes the files of format 3, for the migration that rebuilds them and for nothing else. */
@NullMarked
package org.seqshard.index.released;

import org.jspecify.annotations.NullMarked;
