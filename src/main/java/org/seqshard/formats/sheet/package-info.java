/** Reads the tables that people write: sample sheets and lists of motifs. */
@NullMarked
package org.seqshard.formats.sheet;

import org.jspecify.annotations.NullMarked;
