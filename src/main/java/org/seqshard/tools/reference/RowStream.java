package org.seqshard.tools.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.Field;

/** Lets a query pull the rows that file readers push, with only a few batches in memory. */
final class RowStream implements RowSource {
  /** One row's value for each field. */
  interface Row {
    @Nullable Object get(Field field);
  }

  private final List<Field> fields;
  private final BlockingQueue<Supplier<@Nullable RowBatch>> ready = new ArrayBlockingQueue<>(2);
  private final List<Row> pending = new ArrayList<>();
  private final Thread producer;
  private boolean ended;

  /** The work runs on a thread of its own, and may give rows from any number of threads. */
  RowStream(List<Field> fields, Consumer<Consumer<Row>> work) {
    this.fields = fields;
    this.producer = Thread.ofPlatform().daemon().unstarted(() -> produce(work));
    producer.start();
  }

  private void produce(Consumer<Consumer<Row>> work) {
    try {
      work.accept(this::add);
      flush();
      hand(() -> null);
    } catch (RuntimeException | Error failure) {
      ready.clear();
      ready.add(
          () -> {
            throw failure;
          });
    }
  }

  private synchronized void add(Row row) {
    pending.add(row);
    if (pending.size() == RowBatch.USUAL_ROWS) {
      flush();
    }
  }

  private synchronized void flush() {
    if (!pending.isEmpty()) {
      var batch = new RowBatch(pending.size(), fields.stream().map(this::column).toList());
      pending.clear();
      hand(() -> batch);
    }
  }

  private Column column(Field field) {
    @Nullable Object[] values = pending.stream().map(row -> row.get(field)).toArray();
    return switch (field) {
      case SCORE, ATTRIBUTES -> new Column.Boxed(values);
      case CHROM_START, CHROM_END, MISMATCHES, LENGTH ->
          new Column.Longs(Arrays.stream(values).mapToLong(Long.class::cast).toArray());
      default -> {
        Map<String, Integer> codes = new LinkedHashMap<>();
        int[] coded = new int[values.length];
        Arrays.setAll(
            coded,
            i ->
                values[i] instanceof String text
                    ? codes.computeIfAbsent(text, _ -> codes.size())
                    : -1);
        yield new Column.Coded(coded, new TextTable(List.copyOf(codes.keySet())));
      }
    };
  }

  private void hand(Supplier<@Nullable RowBatch> next) {
    try {
      ready.put(next);
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  @Override
  public @Nullable RowBatch next() {
    try {
      RowBatch batch = ended ? null : ready.take().get();
      ended = batch == null;
      return batch;
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  private static CancellationException interrupted() {
    Thread.currentThread().interrupt();
    return new CancellationException();
  }

  @Override
  public void close() {
    producer.interrupt();
  }
}
