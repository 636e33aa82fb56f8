package org.seqshard.query.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.common.Suggestion;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.index.bins.ContigReader;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.dna.Bin;
import org.seqshard.wire.LocateWork;

/** Finds bins by position, in the directories that some bin ranges hold. */
final class Locator {
  private static final int BYTES_A_PLACE = 160;

  private Locator() {}

  static RowBatch locate(LocateWork work, List<Target> targets) {
    return switch (work.getReport()) {
      case KEYS, UNRECOGNIZED -> keys(work, targets);
      case PLACES -> places(work, targets);
      case CHROMS -> chroms(work, targets);
      case NEAREST_CHROM -> nearestChrom(work, targets);
    };
  }

  private static RowBatch chroms(LocateWork work, List<Target> targets) {
    Set<String> asked = Set.copyOf(work.getChromsList());
    Map<String, Integer> holders = new HashMap<>();
    for (var stored : directories(work, targets)) {
      names(stored).filter(asked::contains).forEach(chrom -> holders.put(chrom, stored.sample()));
    }
    return holderRows(holders);
  }

  private static RowBatch nearestChrom(LocateWork work, List<Target> targets) {
    Map<String, Integer> holders = new HashMap<>();
    for (var stored : directories(work, targets)) {
      Suggestion.nearest(work.getChroms(0), names(stored))
          .ifPresent(chrom -> holders.put(chrom, stored.sample()));
    }
    return holderRows(holders);
  }

  private static Stream<String> names(DirectoryFiles.Stored stored) {
    return Stream.iterate(stored.contigs(), ContigReader::hasNext, contigs -> contigs)
        .map(contigs -> contigs.next().name());
  }

  private static RowBatch holderRows(Map<String, Integer> holders) {
    return new RowBatch(
        holders.size(),
        List.of(
            texts(List.copyOf(holders.keySet())),
            new Column.Longs(holders.values().stream().mapToLong(id -> id).toArray())));
  }

  private static Column texts(List<String> values) {
    return new Column.Coded(IntStream.range(0, values.size()).toArray(), new TextTable(values));
  }

  /** A row for each key, however many samples have a bin of it. */
  private static RowBatch keys(LocateWork work, List<Target> targets) {
    var keys = new BitSet();
    find(work, targets, bin -> keys.set(bin.key()));
    long[] column = keys.stream().asLongStream().toArray();
    return new RowBatch(column.length, List.of(new Column.Longs(column)));
  }

  /** Rows of key, chrom, start and end. */
  private static RowBatch places(LocateWork work, List<Target> targets) {
    List<Bin> bins = new ArrayList<>();
    find(
        work,
        targets,
        bin -> {
          WorkMemory.take(BYTES_A_PLACE + 2L * bin.chrom().length());
          bins.add(bin);
        });
    return new RowBatch(
        bins.size(),
        List.of(
            new Column.Longs(bins.stream().mapToLong(Bin::key).toArray()),
            texts(bins.stream().map(Bin::chrom).toList()),
            new Column.Longs(bins.stream().mapToLong(Bin::start).toArray()),
            new Column.Longs(bins.stream().mapToLong(Bin::end).toArray())));
  }

  private static void find(LocateWork work, List<Target> targets, Consumer<Bin> found) {
    Set<String> chroms = Set.copyOf(work.getChromsList());
    directories(work, targets).forEach(stored -> find(work, chroms, stored.contigs(), found));
  }

  private static List<DirectoryFiles.Stored> directories(LocateWork work, List<Target> targets) {
    Set<Integer> samples = Set.copyOf(work.getSamplesList());
    return targets.stream()
        .flatMap(target -> DirectoryFiles.list(target.range().files()).values().stream())
        .filter(stored -> samples.contains(stored.sample()))
        .toList();
  }

  private static void find(
      LocateWork work, Set<String> chroms, ContigReader contigs, Consumer<Bin> found) {
    while (contigs.hasNext()) {
      Directory.Contig contig = contigs.next();
      if (chroms.isEmpty() || chroms.contains(contig.name())) {
        contig.bins().stream()
            .filter(bin -> bin.start() <= work.getLast())
            .filter(bin -> work.getFirst() < bin.end() || bin.end() == bin.chromLength())
            .forEach(found);
      }
    }
  }
}
