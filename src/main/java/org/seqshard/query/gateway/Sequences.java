package org.seqshard.query.gateway;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.seqshard.common.Locus;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.ShardRequest;
import org.seqshard.wire.StretchWork;
import org.seqshard.wire.Stretches;
import org.seqshard.wire.Stretches.Item;

/** Asks the directories which bins hold some stretches, and then those bins for the letters. */
record Sequences(Dataset dataset, Directories directories, DoubleConsumer charge) {
  private static final double PART_NANOS = 20_000;

  List<String> of(List<Locus> stretches) {
    List<Item> asked = new ArrayList<>();
    for (Locus stretch : stretches) {
      asked.add(
          Item.newBuilder()
              .setId(asked.size())
              .setSample(dataset.sample(stretch.sample()).getId())
              .setChrom(stretch.chrom())
              .setStart(stretch.start())
              .setEnd(stretch.end())
              .build());
    }
    List<Item> parts = new ArrayList<>();
    ask(
        StretchWork.FIND_PARTS,
        asked,
        stretch -> directories.routeOf(stretch.getSample()),
        (batch, row) ->
            parts.add(
                asked.get((int) Directories.number(batch, 0, row)).toBuilder()
                    .clearChrom()
                    .setStart(Directories.number(batch, 1, row))
                    .setEnd(Directories.number(batch, 2, row))
                    .setKey((int) Directories.number(batch, 3, row))
                    .setOrdinal((int) Directories.number(batch, 4, row))
                    .build()));
    Layout.Index bins = directories.layout().bins();
    Table<Long, Long, String> letters = TreeBasedTable.create();
    ask(
        StretchWork.READ_PARTS,
        parts,
        part -> bins.routes().get(bins.lastWith(part.getKey())),
        (batch, row) ->
            letters.put(
                Directories.number(batch, 0, row),
                Directories.number(batch, 1, row),
                Directories.text(batch, 2, row)));
    if (letters.size() != parts.size()) {
      throw new IllegalStateException("a range lacks a bin that a directory names");
    }
    return LongStream.range(0, asked.size())
        .mapToObj(id -> String.join("", letters.row(id).values()))
        .toList();
  }

  private void ask(
      StretchWork work,
      List<Item> items,
      Function<Item, Route> route,
      ObjIntConsumer<RowBatch> found) {
    List<NeededRange> needs =
        items.stream()
            .collect(groupingBy(item -> route.apply(item).range().getId()))
            .values()
            .stream()
            .map(
                own ->
                    NeededRange.of(
                        route.apply(own.getFirst()),
                        Stretches.newBuilder().addAllItems(own).build().toByteString()))
            .toList();
    double nanos = PART_NANOS * items.size();
    charge.accept(nanos);
    RangeWork calls = RangeWork.of(ShardRequest.newBuilder().setStretches(work), needs, nanos);
    try (RowSource rows = ScanRunner.rows(calls, directories.context(), _ -> {})) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          found.accept(batch, row);
        }
      }
    }
  }
}
