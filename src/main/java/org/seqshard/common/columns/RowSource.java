package org.seqshard.common.columns;

import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A result, pulled batch by batch by one thread. It either ends whole or throws. */
public interface RowSource extends AutoCloseable {
  /** Waits for the next batch; null at the end. */
  @Nullable RowBatch next();

  /** Stops whatever work is left. */
  @Override
  default void close() {}

  /** These rows with each batch changed. Closing the result closes this. */
  default RowSource map(UnaryOperator<RowBatch> change) {
    RowSource source = this;
    return new RowSource() {
      @Override
      public @Nullable RowBatch next() {
        RowBatch batch = source.next();
        return batch == null ? null : change.apply(batch);
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  static RowSource of(List<RowBatch> batches) {
    Iterator<RowBatch> rest = batches.iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }
}
