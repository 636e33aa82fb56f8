package org.seqshard.query.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.wire.LocateWork;
import org.seqshard.wire.ShardRequest;

/** Asks the samples' directories which bins lie where. */
record Directories(Layout layout, Scatter.Context context) {
  /** A bin's family and its stretch of a contig. */
  record Place(int key, String chrom, long start, long end) {}

  Route routeOf(int sample) {
    return layout.bins().routes().get(layout.bins().lastWith(DirectoryFiles.keyOf(sample)));
  }

  /** The keys of the bins found, in order. */
  int[] families(LocateWork work) {
    var keys = new BitSet();
    try (RowSource rows = ask(work)) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          keys.set((int) number(batch, 0, row));
        }
      }
    }
    return keys.stream().toArray();
  }

  /** All of a sample's bins. */
  List<Place> places(int sample) {
    var work =
        LocateWork.newBuilder()
            .addSamples(sample)
            .setLast(Long.MAX_VALUE)
            .setReport(LocateWork.Report.PLACES);
    List<Place> places = new ArrayList<>();
    try (RowSource rows = ask(work.build())) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          places.add(
              new Place(
                  (int) number(batch, 0, row),
                  text(batch, 1, row),
                  number(batch, 2, row),
                  number(batch, 3, row)));
        }
      }
    }
    return places;
  }

  /** The chroms that the samples' directories report, each with a sample that has it. */
  Map<String, Integer> chroms(LocateWork.Report report, List<String> asked, List<Integer> samples) {
    var work = LocateWork.newBuilder().setReport(report).addAllChroms(asked).addAllSamples(samples);
    Map<String, Integer> holders = new HashMap<>();
    try (RowSource rows = ask(work.build())) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          holders.put(text(batch, 0, row), (int) number(batch, 1, row));
        }
      }
    }
    return holders;
  }

  private RowSource ask(LocateWork work) {
    List<NeededRange> needs =
        work.getSamplesList().stream()
            .map(this::routeOf)
            .distinct()
            .map(NeededRange::whole)
            .toList();
    return ScanRunner.rows(
        RangeWork.of(ShardRequest.newBuilder().setLocate(work), needs, 0),
        context,
        context.account()::charge);
  }

  static long number(RowBatch batch, int column, int row) {
    return ((Column.Longs) batch.columns().get(column)).values()[row];
  }

  static String text(RowBatch batch, int column, int row) {
    return (String) Objects.requireNonNull(batch.columns().get(column).get(row));
  }
}
