package org.seqshard.sql.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.plan.Dataset;
import org.seqshard.plan.Engine;
import org.seqshard.sql.scan.ScanColumn.Flag;
import org.seqshard.table.Column;
import org.seqshard.table.RowBatch;
import org.seqshard.table.RowSource;
import org.seqshard.table.TextTable;
import org.seqshard.wire.Field;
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

  /** A scan, and which flags are true of all its rows: one bit each. */
  private record Part(Scan scan, int trueFlags) {}

  private final List<ScanColumn> columns;
  private final List<ScanColumn.Plain> outputs = new ArrayList<>();
  private final List<Measure> measures = new ArrayList<>();
  private final List<Flag> flags = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();

  public BoundScan(ScanSpec spec, Bindings bindings) {
    columns = spec.columns();
    for (ScanColumn column : columns) {
      switch (column) {
        case ScanColumn.Plain plain -> addOutput(plain);
        case ScanColumn.Locus(var right) ->
            LOCUS_FIELDS.forEach(field -> addOutput(new ScanColumn.Plain(field, right)));
        case ScanColumn.NearestLocus _ -> {
          addOutput(new ScanColumn.Plain(Field.SAMPLE, false));
          addOutput(new ScanColumn.Plain(Field.CHROM, false));
          addOutput(new ScanColumn.Plain(Field.CHROM_START, true));
          addOutput(new ScanColumn.Plain(Field.CHROM_END, true));
        }
        case Flag flag -> flags.add(flag);
        case ScanColumn.Total(var measure) -> measures.add(measure);
      }
    }
    for (int trueFlags = 0; trueFlags < 1 << flags.size(); trueFlags++) {
      Scan scan = bind(narrowed(spec, trueFlags), bindings);
      if (scan != null) {
        parts.add(new Part(scan, trueFlags));
      }
    }
  }

  private void addOutput(ScanColumn.Plain column) {
    if (!outputs.contains(column)) {
      outputs.add(column);
    }
  }

  private ScanSpec narrowed(ScanSpec spec, int trueFlags) {
    ScanSpec narrowed = spec;
    for (Flag flag : flags) {
      Condition test = isTrue(flag, trueFlags) ? flag.test() : new Condition.Not(flag.test());
      narrowed = narrowed.withSide(flag.right(), narrowed.side(flag.right()).where(test));
    }
    return narrowed;
  }

  private boolean isTrue(Flag flag, int trueFlags) {
    return (trueFlags >> flags.indexOf(flag) & 1) != 0;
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
      scan.setJoin(
          Join.newBuilder()
              .setRight(right)
              .setFit(join.fit().bind(bindings))
              .setNearest(join.nearest()));
    }
    if (left == null || samples.isEmpty()) {
      return null;
    }
    for (ScanColumn.Plain output : outputs) {
      scan.addOutputs(Output.newBuilder().setField(output.field()).setRight(output.right()));
    }
    return scan.setLeft(left).setSamples(Dataset.toBytes(samples)).build();
  }

  /** What the engine will be asked; nothing if no row can qualify. */
  public List<Scan> scans() {
    return parts.stream().map(Part::scan).toList();
  }

  /** Rows with the spec's columns. The engine's arrays are passed on as they are. */
  public RowSource open(Engine engine) {
    Iterator<Part> waiting = parts.iterator();
    return new RowSource() {
      private RowSource running = RowSource.of(List.of());
      private int trueFlags;

      @Override
      public @Nullable RowBatch next() {
        RowBatch batch = running.next();
        while (batch == null && waiting.hasNext()) {
          close();
          Part part = waiting.next();
          trueFlags = part.trueFlags();
          running = engine.scan(part.scan());
          batch = running.next();
        }
        return batch == null ? null : arrange(batch, trueFlags);
      }

      @Override
      public void close() {
        running.close();
        running = RowSource.of(List.of());
      }
    };
  }

  private RowBatch arrange(RowBatch batch, int trueFlags) {
    List<Column> arranged = new ArrayList<>(columns.size());
    for (ScanColumn column : columns) {
      arranged.add(
          switch (column) {
            case ScanColumn.Plain _ when column.is(Field.DISTANCE) ->
                ofNearest(batch, output(batch, Field.DISTANCE, true), Field.DISTANCE);
            case ScanColumn.Plain(var field, var right) -> output(batch, field, right);
            case ScanColumn.Locus(var right) -> loci(batch, right, right);
            case ScanColumn.NearestLocus _ ->
                ofNearest(batch, loci(batch, false, true), Field.CHROM_START);
            case Flag flag -> constant(isTrue(flag, trueFlags), batch.rows());
            case ScanColumn.Total(var measure) ->
                batch.columns().get(outputs.size() + measures.indexOf(measure));
          });
    }
    return new RowBatch(batch.rows(), arranged);
  }

  private Column output(RowBatch batch, Field field, boolean right) {
    return batch.columns().get(outputs.indexOf(new ScanColumn.Plain(field, right)));
  }

  /** A locus has no strand in SQL, so that the two hits of a palindrome are one locus. */
  private Column loci(RowBatch batch, boolean contigOfRight, boolean right) {
    return new Column.Loci(
        (Column.Coded) output(batch, Field.SAMPLE, contigOfRight),
        (Column.Coded) output(batch, Field.CHROM, contigOfRight),
        (Column.Longs) output(batch, Field.CHROM_START, right),
        (Column.Longs) output(batch, Field.CHROM_END, right),
        new Column.Coded(new int[batch.rows()], NO_STRAND));
  }

  /** The values, but null where a negative number in the field says that no region is nearest. */
  private Column ofNearest(RowBatch batch, Column values, Field field) {
    long[] numbers = ((Column.Longs) output(batch, field, true)).values();
    @Nullable Object[] boxed = new Object[batch.rows()];
    Arrays.setAll(boxed, row -> numbers[row] < 0 ? null : values.get(row));
    return new Column.Boxed(boxed);
  }

  private static Column constant(boolean value, int rows) {
    Object[] values = new Object[rows];
    Arrays.fill(values, value);
    return new Column.Boxed(values);
  }
}
