package org.seqshard.query.join;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.filter.Row;
import org.seqshard.wire.Field;

/** Steps through a side's rows as they stream in from the shards. */
final class FetchedRows extends Row implements AutoCloseable {
  private final JoinWorkspace workspace;
  private final Dataset dataset;
  private final List<Field> extras;
  private final int motifColumn;
  private final int mismatchesColumn;
  private final ObjectIntHashMap<String> motifNumbers = new ObjectIntHashMap<>();
  private final RowSource source;
  private RowBatch batch = new RowBatch(0, List.of());
  private int row;

  FetchedRows(Side side, JoinWorkspace workspace) {
    this.workspace = workspace;
    this.dataset = workspace.shards().dataset();
    this.extras = side.extras();
    this.motifColumn = column(Field.MOTIF);
    this.mismatchesColumn = column(Field.MISMATCHES);
    for (String motif : side.source().getMatches().getMotifsList()) {
      motifNumbers.put(motif, motifNumbers.size());
    }
    this.source = workspace.shards().scan(side.listing());
  }

  /** Moves to the next row; false at the end. */
  boolean next() {
    for (row++; row >= batch.rows(); row = 0) {
      workspace.cancellation().check();
      RowBatch following = source.next();
      if (following == null) {
        return false;
      }
      batch = following;
    }
    sample = dataset.sample(text(0)).getId();
    chrom = text(1);
    start = integer(2);
    end = integer(3);
    strand = Strand.of(text(4));
    motif = motifColumn < 0 ? 0 : motifNumbers.get(text(motifColumn));
    mismatches = mismatchesColumn < 0 ? 0 : (int) integer(mismatchesColumn);
    return true;
  }

  @Override
  public @Nullable Object value(Field field) {
    int column = column(field);
    return column < 0 ? super.value(field) : batch.columns().get(column).get(row);
  }

  private int column(Field extra) {
    int index = extras.indexOf(extra);
    return index < 0 ? -1 : Side.LOCUS.size() + index;
  }

  private String text(int column) {
    return requireNonNull(((Column.Coded) batch.columns().get(column)).get(row));
  }

  private long integer(int column) {
    return ((Column.Longs) batch.columns().get(column)).values()[row];
  }

  @Override
  public void close() {
    source.close();
  }
}
