package org.seqshard.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.columns.TextTable;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.tools.reference.Reference;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * Does what scan.proto says, in the plainest way, over the reference's rows. It records its use.
 */
final class ScanInterpreter implements LocusEngine {
  private static final int BATCH_ROWS = 7;

  final List<Scan> scans = new ArrayList<>();
  int openScans;
  int batchesRead;
  int rowByRowCalls;
  int chromLookups;

  private final Reference reference;
  private Consumer<List<?>> order = _ -> {};

  private record Pair(Map<Field, Object> left, Map<Field, Object> right) {}

  ScanInterpreter(Reference reference) {
    this.reference = reference;
  }

  /** Has each scan give its rows in a new order, as the ranges of a cluster do. */
  ScanInterpreter shuffling(long seed) {
    var random = new Random(seed);
    order = rows -> Collections.shuffle(rows, random);
    return this;
  }

  @Override
  public RowSource scan(Scan scan) {
    scans.add(scan);
    List<List<Object>> rows = new ArrayList<>();
    Map<List<Object>, List<Pair>> groups = new LinkedHashMap<>();
    for (Pair pair : pairs(scan)) {
      List<Object> row = new ArrayList<>();
      scan.getOutputsList().forEach(o -> row.add(rowOf(o, pair, scan.getJoin()).get(o.getField())));
      if (scan.getMeasuresCount() == 0) {
        rows.add(row);
      } else {
        groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(pair);
      }
    }
    groups.forEach(
        (key, pairs) ->
            rows.add(
                Stream.concat(
                        key.stream(), scan.getMeasuresList().stream().map(m -> total(m, pairs)))
                    .toList()));
    order.accept(rows);
    openScans++;
    return new RowSource() {
      private int next;
      private boolean closed;

      @Override
      public RowBatch next() {
        List<List<Object>> some = rows.subList(next, Math.min(rows.size(), next + BATCH_ROWS));
        next += some.size();
        batchesRead++;
        return some.isEmpty() ? null : batch(scan, some);
      }

      @Override
      public void close() {
        openScans -= closed ? 0 : 1;
        closed = true;
      }
    };
  }

  private List<Pair> pairs(Scan scan) {
    if (scan.getJoin().getNearestCount() > 0) {
      return rows(scan, scan.getLeft()).stream().map(left -> new Pair(left, Map.of())).toList();
    }
    List<Map<Field, Object>> rights =
        scan.hasJoin() ? rows(scan, scan.getJoin().getRight()) : List.of(Map.of());
    List<Pair> pairs = new ArrayList<>();
    for (var left : rows(scan, scan.getLeft())) {
      for (var right : rights) {
        if (!scan.hasJoin() || reference.fits(locus(left), scan.getJoin().getFit(), locus(right))) {
          pairs.add(new Pair(left, right));
        }
      }
    }
    return pairs;
  }

  private Map<Field, Object> rowOf(Output output, Pair pair, Join join) {
    if (!output.getRight()) {
      return pair.left;
    }
    return join.getNearestCount() > 0
        ? nearest(locus(pair.left), join.getNearest(output.getNearest()))
        : pair.right;
  }

  private Map<Field, Object> nearest(Locus a, Filter.TrackTest test) {
    Optional<Region> b = reference.nearest(a, test.getTrack(), test.getFit().getStrands());
    Map<Field, Object> row = new HashMap<>();
    row.put(Field.CHROM_START, b.map(Region::start).orElse(-1L));
    row.put(Field.CHROM_END, b.map(Region::end).orElse(-1L));
    row.put(Field.NAME, b.map(Region::name).orElse(null));
    row.put(
        Field.DISTANCE,
        b.map(r -> Math.max(0, Math.max(a.start() - r.end(), r.start() - a.end()))).orElse(-1L));
    return row;
  }

  private List<Map<Field, Object>> rows(Scan scan, Source source) {
    List<Field> fields = new ArrayList<>(List.of(Field.LENGTH));
    for (ScanColumn column :
        (source.hasMatches() ? ScanSpec.MATCHES : ScanSpec.REGIONS).columns()) {
      if (column instanceof ScanColumn.Plain plain) {
        fields.add(plain.field());
      }
    }
    var listing =
        Scan.newBuilder().setSamples(scan.getSamples()).setLeft(source.toBuilder().clearFilter());
    fields.forEach(field -> listing.addOutputs(Output.newBuilder().setField(field)));
    List<Map<Field, Object>> rows = new ArrayList<>();
    for (List<Object> values : Answers.rows(reference.scan(listing.build()))) {
      Map<Field, Object> row = new HashMap<>();
      fields.forEach(field -> row.put(field, values.get(fields.indexOf(field))));
      if (!source.hasFilter() || passes(source.getFilter(), row)) {
        rows.add(row);
      }
    }
    return rows;
  }

  private boolean passes(Filter filter, Map<Field, Object> row) {
    return switch (filter.getConditionCase()) {
      case ALL -> filter.getAll().getFiltersList().stream().allMatch(part -> passes(part, row));
      case ANY -> filter.getAny().getFiltersList().stream().anyMatch(part -> passes(part, row));
      case NOT -> !passes(filter.getNot(), row);
      case TRACK_TEST ->
          reference.someFits(
              locus(row), filter.getTrackTest().getTrack(), filter.getTrackTest().getFit());
      case TEXT_IN ->
          filter.getTextIn().getValuesList().stream()
              .anyMatch(v -> v.equals(row.get(filter.getTextIn().getField())));
      case BETWEEN -> {
        long value = (Long) row.get(filter.getBetween().getField());
        yield filter.getBetween().getMin() <= value && value <= filter.getBetween().getMax();
      }
      case SAMPLE_IN ->
          Dataset.toIds(filter.getSampleIn()).get(dataset().sample(locus(row).sample()).getId());
      case CONDITION_NOT_SET -> throw new AssertionError("an empty filter");
    };
  }

  private static Object total(Measure measure, List<Pair> pairs) {
    long total = 0;
    Set<List<Object>> covered = new HashSet<>();
    for (Pair pair : pairs) {
      Locus a = locus(pair.left);
      total += measure == Measure.COUNT ? 1 : 0;
      for (long base = a.start(); measure != Measure.COUNT && base < a.end(); base++) {
        boolean counts =
            switch (measure) {
              case SUM_OVERLAP_LENGTH ->
                  locus(pair.right).start() <= base && base < locus(pair.right).end();
              case COVERED_BASES ->
                  covered.add(List.of(a.sample(), pair.left.get(Field.TRACK), a.chrom(), base));
              default -> true;
            };
        total += counts ? 1 : 0;
      }
    }
    return total;
  }

  private static Locus locus(Map<Field, Object> row) {
    return new Locus(
        (String) row.get(Field.SAMPLE),
        (String) row.get(Field.CHROM),
        (Long) row.get(Field.CHROM_START),
        (Long) row.get(Field.CHROM_END),
        Strand.of((String) row.get(Field.STRAND)));
  }

  private static RowBatch batch(Scan scan, List<List<Object>> rows) {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < scan.getOutputsCount() + scan.getMeasuresCount(); i++) {
      int column = i;
      List<Object> values = rows.stream().map(row -> row.get(column)).toList();
      ColumnType type =
          i < scan.getOutputsCount()
              ? new ScanColumn.Plain(scan.getOutputs(i).getField(), false).type()
              : ColumnType.INTEGER;
      List<String> texts =
          values.stream().filter(String.class::isInstance).map(String.class::cast).toList();
      columns.add(
          switch (type) {
            case INTEGER -> new Column.Longs(values.stream().mapToLong(Long.class::cast).toArray());
            case TEXT ->
                new Column.Coded(
                    values.stream()
                        .mapToInt(v -> v == null ? -1 : texts.indexOf((String) v))
                        .toArray(),
                    new TextTable(texts));
            default -> new Column.Boxed(values.toArray());
          });
    }
    return new RowBatch(rows.size(), columns);
  }

  @Override
  public Dataset dataset() {
    return reference.dataset();
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    chromLookups++;
    reference.requireChroms(chroms, likely);
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    return reference.sequences(stretches);
  }

  @Override
  public String explain(Scan scan) {
    return "interpreted";
  }

  @Override
  public boolean fits(Locus a, Fit fit, Locus b) {
    rowByRowCalls++;
    return reference.fits(a, fit, b);
  }

  @Override
  public boolean someFits(Locus a, String track, Fit fit) {
    rowByRowCalls++;
    return reference.someFits(a, track, fit);
  }

  @Override
  public Optional<Region> nearest(Locus a, String track, Fit.Strands strands) {
    rowByRowCalls++;
    return reference.nearest(a, track, strands);
  }
}
