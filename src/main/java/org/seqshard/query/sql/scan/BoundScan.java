package org.seqshard.query.sql.scan;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.columns.TextTable;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.query.sql.scan.ScanColumn.Flag;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * A spec with one query's values filled in. An engine can filter by a track test but not report it,
 * so a spec with flags becomes one scan for each way that the flags can fall.
 */
public final class BoundScan {
  private static final TextTable NO_STRAND = new TextTable(List.of(Strand.NONE.symbol()));
  private static final List<Field> LOCUS_FIELDS =
      List.of(Field.SAMPLE, Field.CHROM, Field.CHROM_START, Field.CHROM_END);

  private static final List<Optional<Boolean>> FLAG_VALUES =
      List.of(Optional.of(false), Optional.of(true), Optional.empty());

  /** A scan, and the value that each flag has in all its rows. */
  private record Part(Scan scan, List<Optional<Boolean>> flags) {}

  private final List<ScanColumn> columns;
  private final List<Output> outputs = new ArrayList<>();

  /** For each column, where among the outputs those are that make it. */
  private final List<int[]> places = new ArrayList<>();

  private final List<Measure> measures = new ArrayList<>();
  private final List<Flag> flags = new ArrayList<>();
  private final List<Filter.TrackTest> nearest = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();

  public BoundScan(ScanSpec spec, Bindings bindings) {
    columns = spec.columns();
    for (ScanColumn column : columns) {
      switch (column) {
        case Flag flag -> flags.add(flag);
        case ScanColumn.Total(var measure) -> measures.add(measure);
        default -> {}
      }
      List<Output> needed = outputsOf(column, bindings);
      needed.stream().filter(output -> !outputs.contains(output)).forEach(outputs::add);
      places.add(needed.stream().mapToInt(outputs::indexOf).toArray());
    }
    for (var values : Lists.cartesianProduct(Collections.nCopies(flags.size(), FLAG_VALUES))) {
      Scan scan = bind(narrowed(spec, values), bindings);
      if (scan != null) {
        parts.add(new Part(scan, values));
      }
    }
  }

  private List<Output> outputsOf(ScanColumn column, Bindings bindings) {
    return switch (column) {
      case ScanColumn.Plain(var field, var right) -> List.of(output(field, right));
      case ScanColumn.Locus(var right) ->
          LOCUS_FIELDS.stream().map(field -> output(field, right)).toList();
      case ScanColumn.Nearest(var test, var type) -> outputsOfNearest(test.bind(bindings), type);
      case Flag _, ScanColumn.Total _ -> List.of();
    };
  }

  private static Output output(Field field, boolean right) {
    return Output.newBuilder().setField(field).setRight(right).build();
  }

  private List<Output> outputsOfNearest(Filter.TrackTest test, ColumnType type) {
    if (!nearest.contains(test)) {
      nearest.add(test);
    }
    Output.Builder region = Output.newBuilder().setRight(true).setNearest(nearest.indexOf(test));
    return switch (type) {
      case TEXT -> List.of(region.setField(Field.NAME).build());
      case INTEGER -> List.of(region.setField(Field.DISTANCE).build());
      default ->
          List.of(
              output(Field.SAMPLE, false),
              output(Field.CHROM, false),
              region.setField(Field.CHROM_START).build(),
              region.setField(Field.CHROM_END).build());
    };
  }

  private ScanSpec narrowed(ScanSpec spec, List<Optional<Boolean>> values) {
    ScanSpec narrowed = spec;
    for (Flag flag : flags) {
      Condition test = flag.test().is(valueOf(flag, values));
      narrowed = narrowed.withSide(flag.right(), narrowed.side(flag.right()).where(test));
    }
    return narrowed;
  }

  private @Nullable Boolean valueOf(Flag flag, List<Optional<Boolean>> values) {
    return values.get(flags.indexOf(flag)).orElse(null);
  }

  /** Null if the values leave nothing to read. */
  private @Nullable Scan bind(ScanSpec spec, Bindings bindings) {
    var binder = new SourceBinder(bindings);
    var bounds = new Bounds(bindings);
    Scan.Builder scan = Scan.newBuilder().addAllMeasures(measures);
    Source left = binder.bind(spec.left());
    BitSet samples = bounds.samples(new Condition.All(spec.left().conditions()));
    ScanSpec.Join join = spec.join();
    if (join != null) {
      Source right = binder.bind(join.right());
      if (right == null) {
        return null;
      }
      samples.and(bounds.samples(new Condition.All(join.right().conditions())));
      scan.setJoin(Join.newBuilder().setRight(right).setFit(join.fit().bind(bindings)));
    }
    if (left == null || samples.isEmpty()) {
      return null;
    }
    for (Filter.TrackTest test : nearest) {
      scan.getJoinBuilder()
          .addNearest(test)
          .setFit(FitSpec.anywhere(Fit.Strands.ANY).bind(bindings));
      scan.getJoinBuilder().getRightBuilder().getRegionsBuilder().addTracks(test.getTrack());
    }
    scan.addAllOutputs(outputs);
    return scan.setLeft(left).setSamples(Dataset.toBytes(samples)).build();
  }

  /** What the engine will be asked; nothing if no row can qualify. */
  public List<Scan> scans() {
    return parts.stream().map(Part::scan).toList();
  }

  /**
   * Rows with the spec's columns. The engine's arrays are passed on as they are.
   *
   * @param gaveRows is told each scan that has a row
   */
  public RowSource open(Engine engine, Consumer<Scan> gaveRows) {
    Iterator<Part> waiting = parts.iterator();
    return new RowSource() {
      private RowSource running = RowSource.of(List.of());
      private List<Optional<Boolean>> values = List.of();

      @Override
      public @Nullable RowBatch next() {
        RowBatch batch = running.next();
        while (batch == null && waiting.hasNext()) {
          close();
          Part part = waiting.next();
          values = part.flags();
          running = engine.scan(part.scan());
          batch = running.next();
          if (batch != null && batch.rows() > 0) {
            gaveRows.accept(part.scan());
          }
        }
        return batch == null ? null : arrange(batch, values);
      }

      @Override
      public void close() {
        running.close();
        running = RowSource.of(List.of());
      }
    };
  }

  private RowBatch arrange(RowBatch batch, List<Optional<Boolean>> values) {
    List<Column> arranged = new ArrayList<>(columns.size());
    for (ScanColumn column : columns) {
      int[] at = places.get(arranged.size());
      arranged.add(
          switch (column) {
            case ScanColumn.Plain _ -> batch.columns().get(at[0]);
            case ScanColumn.Locus _ -> loci(batch, at);
            case ScanColumn.Nearest(_, var type) ->
                switch (type) {
                  case TEXT -> batch.columns().get(at[0]);
                  case INTEGER -> nullWhereNegative(batch, at[0], batch.columns().get(at[0]));
                  default -> nullWhereNegative(batch, at[2], loci(batch, at));
                };
            case Flag flag -> constant(valueOf(flag, values), batch.rows());
            case ScanColumn.Total(var measure) ->
                batch.columns().get(outputs.size() + measures.indexOf(measure));
          });
    }
    return new RowBatch(batch.rows(), arranged);
  }

  /** A locus has no strand in SQL, so that the two hits of a palindrome are one locus. */
  private static Column loci(RowBatch batch, int[] at) {
    return new Column.Loci(
        (Column.Coded) batch.columns().get(at[0]),
        (Column.Coded) batch.columns().get(at[1]),
        (Column.Longs) batch.columns().get(at[2]),
        (Column.Longs) batch.columns().get(at[3]),
        new Column.Coded(new int[batch.rows()], NO_STRAND));
  }

  /** An engine's integers cannot be null, so a negative one says that no region is nearest. */
  private static Column nullWhereNegative(RowBatch batch, int integers, Column values) {
    long[] numbers = ((Column.Longs) batch.columns().get(integers)).values();
    @Nullable Object[] boxed = new Object[batch.rows()];
    Arrays.setAll(boxed, row -> numbers[row] < 0 ? null : values.get(row));
    return new Column.Boxed(boxed);
  }

  private static Column constant(@Nullable Boolean value, int rows) {
    @Nullable Object[] values = new Object[rows];
    Arrays.fill(values, value);
    return new Column.Boxed(values);
  }
}
