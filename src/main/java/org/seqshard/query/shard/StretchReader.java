package org.seqshard.query.shard;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.index.bins.ContigReader;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.LaneText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.StretchWork;
import org.seqshard.wire.Stretches;
import org.seqshard.wire.Stretches.Item;

/** Answers one request for stretches: where their parts are, or the letters of those. */
final class StretchReader {
  private static final int BYTES_A_PART = 256;

  private final Cancellation cancellation;
  private final List<Item> parts = new ArrayList<>();
  private final List<String> letters = new ArrayList<>();

  private StretchReader(Cancellation cancellation) {
    this.cancellation = cancellation;
  }

  static RowBatch answer(StretchWork work, List<Target> targets, Cancellation cancellation) {
    var reader = new StretchReader(cancellation);
    boolean find = work == StretchWork.FIND_PARTS;
    targets.forEach(find ? reader::find : reader::read);
    int rows = reader.parts.size();
    List<Column> columns =
        new ArrayList<>(List.of(reader.column(Item::getId), reader.column(Item::getStart)));
    columns.addAll(
        find
            ? List.of(
                reader.column(Item::getEnd),
                reader.column(Item::getKey),
                reader.column(Item::getOrdinal))
            : List.of(
                new Column.Coded(
                    IntStream.range(0, rows).toArray(), new TextTable(reader.letters))));
    return new RowBatch(rows, columns);
  }

  private Column column(ToLongFunction<Item> field) {
    return new Column.Longs(parts.stream().mapToLong(field).toArray());
  }

  private static Map<Integer, List<Item>> items(Target target, Function<Item, Integer> group) {
    try {
      return Stretches.parseFrom(target.read().getItems()).getItemsList().stream()
          .collect(groupingBy(group));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void find(Target target) {
    var directories = DirectoryFiles.list(target.range().files());
    items(target, Item::getSample)
        .forEach(
            (sample, asked) -> {
              Map<String, List<Item>> left =
                  asked.stream()
                      .collect(groupingBy(Item::getChrom, HashMap::new, Collectors.toList()));
              ContigReader contigs = Objects.requireNonNull(directories.get(sample)).contigs();
              while (!left.isEmpty() && contigs.hasNext()) {
                cancellation.check();
                Directory.Contig contig = contigs.next();
                Objects.requireNonNullElse(left.remove(contig.name()), List.<Item>of())
                    .forEach(stretch -> find(stretch, contig));
              }
            });
  }

  private void find(Item stretch, Directory.Contig contig) {
    for (Bin bin : contig.binsWith(stretch.getStart(), stretch.getEnd())) {
      WorkMemory.take(BYTES_A_PART);
      parts.add(
          stretch.toBuilder()
              .setStart(Math.max(stretch.getStart(), bin.start()))
              .setEnd(Math.min(stretch.getEnd(), bin.end()))
              .setKey(bin.key())
              .setOrdinal(bin.ordinal())
              .build());
    }
  }

  private void read(Target target) {
    TextIndex text = target.range().bins(false).text();
    new TreeMap<>(items(target, Item::getKey))
        .forEach((key, asked) -> read(text.family(key), asked));
  }

  private void read(FamilyText family, List<Item> asked) {
    Map<Integer, List<Item>> bySample = asked.stream().collect(groupingBy(Item::getSample));
    var samples = new BitSet();
    bySample.keySet().forEach(samples::set);
    Dictionary dictionary = family.dictionary();
    for (Block block : family.blocks()) {
      for (int lane = 0; lane < block.size(); lane++) {
        if (samples.get(block.sample(lane)) && block.has(lane)) {
          read(block, dictionary, lane, bySample.getOrDefault(block.sample(lane), List.of()));
        }
      }
    }
  }

  private void read(Block block, Dictionary dictionary, int lane, List<Item> ofItsSample) {
    var text = new LaneText(block, dictionary, lane);
    int ordinal = block.lanes().ordinal(lane);
    for (Item part : ofItsSample) {
      if (part.getOrdinal() == ordinal) {
        cancellation.check();
        WorkMemory.take(BYTES_A_PART + 3 * (part.getEnd() - part.getStart()));
        parts.add(part);
        letters.add(text.letters(part.getStart(), part.getEnd()));
      }
    }
  }
}
