package org.seqshard.query.shard;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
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
    items(target, Item::getKey)
        .forEach(
            (key, asked) -> {
              Map<Integer, List<Item>> bySample =
                  asked.stream().collect(groupingBy(Item::getSample));
              var samples = new BitSet();
              bySample.keySet().forEach(samples::set);
              target
                  .range()
                  .bins(false)
                  .texts(
                      key,
                      samples,
                      (text, sample) -> read(text, bySample.getOrDefault(sample, List.of())));
            });
  }

  private void read(BinText text, List<Item> ofItsSample) {
    cancellation.check();
    for (Item part : ofItsSample) {
      if (part.getOrdinal() == text.bin().ordinal()) {
        int from = (int) (part.getStart() - text.bin().textStart());
        int to = (int) (part.getEnd() - text.bin().textStart());
        WorkMemory.take(BYTES_A_PART + 3L * (to - from));
        char[] cut = new char[to - from];
        for (int at = from; at < to; at++) {
          cut[at - from] = Bases.letter(Bases.get(text.bases(), at));
        }
        for (int gap = 0; gap < text.gaps().length; gap += 2) {
          Arrays.fill(
              cut,
              Math.clamp(text.gaps()[gap], from, to) - from,
              Math.clamp(text.gaps()[gap + 1], from, to) - from,
              'N');
        }
        parts.add(part);
        letters.add(new String(cut));
      }
    }
  }
}
