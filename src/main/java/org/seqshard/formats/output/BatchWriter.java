package org.seqshard.formats.output;

import java.io.IOException;
import org.seqshard.common.columns.RowBatch;

/** One result on its way out in one format. */
interface BatchWriter extends AutoCloseable {
  void write(RowBatch batch) throws IOException;

  /** Called only if every row has been written. */
  void finish(long rows) throws IOException;

  @Override
  default void close() throws IOException {}
}
