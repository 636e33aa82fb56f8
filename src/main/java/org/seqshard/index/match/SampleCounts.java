package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/** Counts hits in one tally for each motif, mismatch count and strand that the scan tells apart. */
final class SampleCounts {
  private static final Set<Field> KEYS =
      EnumSet.of(Field.SAMPLE, Field.MOTIF, Field.MISMATCHES, Field.STRAND);
  private static final TextTable STRANDS =
      new TextTable(List.of(Strand.PLUS.symbol(), Strand.MINUS.symbol()));

  /** With more, the counts so far are sent as partial groups. */
  private static final int MAX_COUNTERS = 1 << 20;

  private static final int BATCH_ROWS = 1 << 15;

  /** A group is a number in which motif, mismatches and strand are digits of these bases. */
  private final int motifs;

  private final int mismatchCounts;
  private final int strands;

  private final List<Field> outputs = new ArrayList<>();
  private final int measures;
  private final long[] selected;
  private final int sampleWords;
  private final Consumer<RowBatch> sink;
  private final @Nullable Tally[] byGroup;
  private final IntArrayList used = new IntArrayList();
  private int mostUsed;

  static boolean canServe(Scan scan) {
    boolean can = !scan.hasJoin() && scan.getMeasuresCount() > 0;
    for (Measure measure : scan.getMeasuresList()) {
      can &= measure == Measure.COUNT;
    }
    for (Output output : scan.getOutputsList()) {
      can &= KEYS.contains(output.getField());
    }
    return can;
  }

  SampleCounts(Scan scan, long[] samples, Consumer<RowBatch> sink) {
    scan.getOutputsList().forEach(output -> outputs.add(output.getField()));
    this.measures = scan.getMeasuresCount();
    this.selected = samples;
    this.sampleWords = samples.length;
    this.sink = sink;
    var source = scan.getLeft().getMatches();
    this.motifs = outputs.contains(Field.MOTIF) ? source.getMotifsCount() : 1;
    this.mismatchCounts = outputs.contains(Field.MISMATCHES) ? source.getMaxMismatches() + 1 : 1;
    this.strands = outputs.contains(Field.STRAND) ? 2 : 1;
    WorkMemory.take((long) motifs * mismatchCounts * strands * Integer.BYTES);
    this.byGroup = new Tally[motifs * mismatchCounts * strands];
  }

  boolean isByStrand() {
    return strands > 1;
  }

  /** The counts that a hit adds to, until the next call. */
  Tally of(DictionaryHit hit, Strand strand) {
    int group = motifs > 1 ? hit.matcher.pattern().motif() : 0;
    group = group * mismatchCounts + (mismatchCounts > 1 ? hit.mismatches : 0);
    group = group * strands + (strands > 1 && strand == Strand.MINUS ? 1 : 0);
    return ofGroup(group);
  }

  /** Whether groups are by motif at most, and so few that all are sent at the end. */
  boolean isPlain() {
    return byGroup.length == motifs && (long) motifs * sampleWords * Long.SIZE <= MAX_COUNTERS;
  }

  /** Of counts that are {@link #isPlain plain}. */
  Tally of(int motif) {
    return ofGroup(motifs > 1 ? motif : 0);
  }

  private Tally ofGroup(int group) {
    Tally counts = byGroup[group];
    if (counts == null) {
      if ((long) used.size() * sampleWords * Long.SIZE > MAX_COUNTERS) {
        flush();
      }
      counts = new Tally(selected);
      byGroup[group] = counts;
      used.add(group);
      if (used.size() > mostUsed) {
        mostUsed++;
        WorkMemory.take((long) sampleWords * Long.SIZE * (1 + Long.BYTES));
      }
    }
    return counts;
  }

  void flush() {
    Arrays.sort(used.buffer, 0, used.size());
    int step = Math.max(1, BATCH_ROWS / Math.max(1, sampleWords * Long.SIZE));
    for (int from = 0; from < used.size(); from += step) {
      send(Arrays.copyOfRange(used.buffer, from, Math.min(used.size(), from + step)));
    }
    used.clear();
  }

  private void send(int[] groups) {
    int most = 0;
    for (int group : groups) {
      most += requireNonNull(byGroup[group]).mostSamples();
    }
    long[] samples = new long[most];
    long[] totals = new long[most];
    int[] groupEnds = new int[groups.length];
    int rows = 0;
    for (int i = 0; i < groups.length; i++) {
      int end = requireNonNull(byGroup[groups[i]]).list(samples, totals, rows);
      byGroup[groups[i]] = null;
      if (end > rows && !outputs.contains(Field.SAMPLE)) {
        totals[rows] = Arrays.stream(totals, rows, end).sum();
        end = rows + 1;
      }
      rows = end;
      groupEnds[i] = rows;
    }
    if (rows == 0) {
      return;
    }
    List<Column> columns = new ArrayList<>();
    for (Field field : outputs) {
      columns.add(
          field == Field.SAMPLE ? new Column.Longs(samples) : digits(field, groups, groupEnds));
    }
    for (int measure = 0; measure < measures; measure++) {
      columns.add(new Column.Longs(totals));
    }
    sink.accept(new RowBatch(rows, columns));
  }

  private Column digits(Field field, int[] groups, int[] groupEnds) {
    long[] digits = new long[groupEnds[groups.length - 1]];
    for (int i = 0; i < groups.length; i++) {
      int digit =
          switch (field) {
            case MOTIF -> groups[i] / strands / mismatchCounts;
            case MISMATCHES -> groups[i] / strands % mismatchCounts;
            default -> groups[i] % strands;
          };
      Arrays.fill(digits, i == 0 ? 0 : groupEnds[i - 1], groupEnds[i], digit);
    }
    return field == Field.STRAND
        ? new Column.Coded(Arrays.stream(digits).mapToInt(Math::toIntExact).toArray(), STRANDS)
        : new Column.Longs(digits);
  }
}
