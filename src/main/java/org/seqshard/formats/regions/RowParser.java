package org.seqshard.formats.regions;

import org.jspecify.annotations.Nullable;

/** Reads the rows of one file, in order. */
interface RowParser {
  /** Null for a row that says nothing of the sample. */
  @Nullable Row parse(String line);

  /** The row written so that it reads the same without the rows around it. */
  default String plain(String line) {
    return line;
  }
}
