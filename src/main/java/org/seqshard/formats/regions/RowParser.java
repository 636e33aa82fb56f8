package org.seqshard.formats.regions;

import org.jspecify.annotations.Nullable;

/** Reads the rows of one file, in order. */
interface RowParser {
  /** Null for a row that says nothing of the sample. */
  @Nullable Row parse(String line);
}
