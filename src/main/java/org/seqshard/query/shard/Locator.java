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
import org.seqshard.common.Cancellation;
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

  private final LocateWork work;
  private final List<Target> targets;
  private final Cancellation cancellation;

  private Locator(LocateWork work, List<Target> targets, Cancellation cancellation) {
    this.work = work;
    this.targets = targets;
    this.cancellation = cancellation;
  }

  static RowBatch locate(LocateWork work, List<Target> targets, Cancellation cancellation) {
    return new Locator(work, targets, cancellation).answer();
  }

  private RowBatch answer() {
    return switch (work.getReport()) {
      case KEYS, UNRECOGNIZED -> keys();
      case PLACES -> places();
      case CHROMS -> chroms();
      case NEAREST_CHROM -> nearestChrom();
    };
  }

  private RowBatch chroms() {
    Set<String> asked = Set.copyOf(work.getChromsList());
    Map<String, Integer> holders = new HashMap<>();
    for (var stored : directories()) {
      names(stored).filter(asked::contains).forEach(chrom -> holders.put(chrom, stored.sample()));
    }
    return holderRows(holders);
  }

  private RowBatch nearestChrom() {
    Map<String, Integer> holders = new HashMap<>();
    for (var stored : directories()) {
      Suggestion.nearest(work.getChroms(0), names(stored))
          .ifPresent(chrom -> holders.put(chrom, stored.sample()));
    }
    return holderRows(holders);
  }

  private Stream<String> names(DirectoryFiles.Stored stored) {
    return contigs(stored).map(Directory.Contig::name);
  }

  private Stream<Directory.Contig> contigs(DirectoryFiles.Stored stored) {
    return Stream.iterate(stored.contigs(), ContigReader::hasNext, contigs -> contigs)
        .map(
            contigs -> {
              cancellation.check();
              return contigs.next();
            });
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
  private RowBatch keys() {
    var keys = new BitSet();
    find(bin -> keys.set(bin.key()));
    long[] column = keys.stream().asLongStream().toArray();
    return new RowBatch(column.length, List.of(new Column.Longs(column)));
  }

  /** Rows of key, chrom, start and end. */
  private RowBatch places() {
    List<Bin> bins = new ArrayList<>();
    find(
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

  private void find(Consumer<Bin> found) {
    Set<String> chroms = Set.copyOf(work.getChromsList());
    directories().stream()
        .flatMap(this::contigs)
        .filter(contig -> chroms.isEmpty() || chroms.contains(contig.name()))
        .flatMap(contig -> contig.bins().stream())
        .filter(bin -> bin.start() <= work.getLast())
        .filter(bin -> work.getFirst() < bin.end() || bin.end() == bin.chromLength())
        .forEach(found);
  }

  private List<DirectoryFiles.Stored> directories() {
    Set<Integer> samples = Set.copyOf(work.getSamplesList());
    return targets.stream()
        .flatMap(target -> DirectoryFiles.list(target.range().files()).values().stream())
        .filter(stored -> samples.contains(stored.sample()))
        .toList();
  }
}
