/** Temporary data of any size in bounded heap: records as bytes, kept and sorted on disk. */
@NullMarked
package org.seqshard.index.spill;

import org.jspecify.annotations.NullMarked;
