package org.seqshard.index.match;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.index.filter.Row;
import org.seqshard.index.text.Lanes;
import org.seqshard.wire.Field;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/** Lists hits a column at a time, since the carriers of a hit differ in few of their fields. */
final class HitListing {
  /**
   * Each batch costs two messages and some wakes of threads, but a listing whose client stalls
   * holds one.
   */
  private static final int BATCH_CELLS = 1 << 16;

  /** Keeps a batch of long names or sequences within a message. */
  private static final int BATCH_TEXT_BYTES = 1 << 20;

  /** As it is gathered, in its batch, and packed. */
  private static final int CELL_BYTES = 20;

  private static final int TEXT_BYTES = 72;

  private final Field[] fields;
  private final long[][] cells;
  private final Consumer<RowBatch> sink;

  /** The batch's texts, of all columns. */
  private final List<String> texts = new ArrayList<>();

  private final ObjectIntHashMap<String> codes = new ObjectIntHashMap<>();
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private int letters;
  private int rows;

  static boolean canServe(Scan scan) {
    return !scan.hasJoin() && scan.getMeasuresCount() == 0;
  }

  HitListing(Scan scan, Consumer<RowBatch> sink) {
    this.fields = scan.getOutputsList().stream().map(Output::getField).toArray(Field[]::new);
    this.cells = new long[fields.length][0];
    this.sink = sink;
  }

  void add(DictionaryHit hit, Strand strand, Lanes lanes, Carriers carriers) {
    int end = rows + carriers.size;
    memory.reach(
        (long) CELL_BYTES * end * fields.length + (long) TEXT_BYTES * texts.size() + letters);
    int length = hit.matcher.pattern().motifLength();
    for (int column = 0; column < fields.length; column++) {
      if (cells[column].length < end) {
        cells[column] = Arrays.copyOf(cells[column], Math.min(4 * end, end + RowBatch.USUAL_ROWS));
      }
      long[] values = cells[column];
      switch (fields[column]) {
        case SAMPLE -> addSamples(carriers, values);
        case CHROM -> addChroms(lanes, carriers, values);
        case CHROM_START -> addStarts(carriers, 0, values);
        case CHROM_END -> addStarts(carriers, length, values);
        case LENGTH -> Arrays.fill(values, rows, end, length);
        case MOTIF -> Arrays.fill(values, rows, end, hit.matcher.pattern().motif());
        case MISMATCHES -> Arrays.fill(values, rows, end, hit.mismatches);
        case STRAND -> Arrays.fill(values, rows, end, code(strand.symbol()));
        case SEQUENCE -> Arrays.fill(values, rows, end, code(hit.sequence()));
        default -> throw new IllegalArgumentException("a hit has no " + fields[column]);
      }
    }
    rows = end;
    if (rows * Math.max(1, fields.length) >= BATCH_CELLS
        || letters + TEXT_BYTES * texts.size() > BATCH_TEXT_BYTES) {
      flush();
    }
  }

  private void addSamples(Carriers carriers, long[] values) {
    for (int i = 0; i < carriers.size; i++) {
      values[rows + i] = carriers.samples[i];
    }
  }

  private void addStarts(Carriers carriers, int further, long[] values) {
    for (int i = 0; i < carriers.size; i++) {
      values[rows + i] = carriers.starts[i] + further;
    }
  }

  private void addChroms(Lanes lanes, Carriers carriers, long[] values) {
    if (lanes.shareChrom()) {
      Arrays.fill(values, rows, rows + carriers.size, code(lanes.chrom(0)));
      return;
    }
    String previous = null;
    for (int i = 0, code = -1; i < carriers.size; i++) {
      String chrom = lanes.chrom(carriers.lanes[i]);
      if (!chrom.equals(previous)) {
        previous = chrom;
        code = code(chrom);
      }
      values[rows + i] = code;
    }
  }

  private int code(String text) {
    int slot = codes.indexOf(text);
    if (codes.indexExists(slot)) {
      return codes.indexGet(slot);
    }
    codes.indexInsert(slot, text, texts.size());
    texts.add(text);
    letters += text.length();
    return texts.size() - 1;
  }

  void flush() {
    if (rows == 0) {
      return;
    }
    var table = new TextTable(texts);
    List<Column> columns = new ArrayList<>(fields.length);
    for (int column = 0; column < fields.length; column++) {
      columns.add(
          Row.isNumber(fields[column])
              ? new Column.Longs(Arrays.copyOf(cells[column], rows))
              : Column.Coded.of(cells[column], rows, table));
    }
    var batch = new RowBatch(rows, columns);
    texts.clear();
    codes.clear();
    letters = 0;
    rows = 0;
    sink.accept(batch);
  }
}
