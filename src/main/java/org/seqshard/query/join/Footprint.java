package org.seqshard.query.join;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** Where the rows of one side of a join lie, so that the shards send less of the other. */
final class Footprint implements Consumer<Row> {
  private static final int MAX_CHROMS = 1000;

  private final BitSet samples = new BitSet();
  private final Set<String> chroms = new HashSet<>();
  private long minStart = FitWindow.FAR;
  private long maxEnd;

  @Override
  public void accept(Row row) {
    samples.set(row.sample);
    if (chroms.size() <= MAX_CHROMS) {
      chroms.add(row.chrom);
    }
    minStart = Math.min(minStart, row.start);
    maxEnd = Math.max(maxEnd, row.end);
  }

  /** The other side, less rows that cannot be within this distance of any row seen. */
  Side confine(Side other, long distance) {
    var all = Filter.List.newBuilder();
    if (chroms.size() <= MAX_CHROMS) {
      all.addFiltersBuilder().getTextInBuilder().setField(Field.CHROM).addAllValues(chroms);
    }
    all.addFilters(between(Field.CHROM_START, 0, maxEnd + distance));
    all.addFilters(between(Field.CHROM_END, minStart - distance, FitWindow.FAR));
    if (other.source().hasFilter()) {
      all.addFilters(other.source().getFilter());
    }
    var source = other.source().toBuilder().setFilter(Filter.newBuilder().setAll(all));
    return new Side(Dataset.toBytes(samples), source.build(), other.extras());
  }

  private static Filter.Builder between(Field field, long min, long max) {
    return Filter.newBuilder()
        .setBetween(Filter.Between.newBuilder().setField(field).setMin(min).setMax(max));
  }
}
