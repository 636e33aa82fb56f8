package org.seqshard.query.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
    return work.getPlaces() ? places(work, targets) : keys(work, targets);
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
            new Column.Coded(
                IntStream.range(0, bins.size()).toArray(),
                new TextTable(bins.stream().map(Bin::chrom).toList())),
            new Column.Longs(bins.stream().mapToLong(Bin::start).toArray()),
            new Column.Longs(bins.stream().mapToLong(Bin::end).toArray())));
  }

  private static void find(LocateWork work, List<Target> targets, Consumer<Bin> found) {
    Set<String> chroms = Set.copyOf(work.getChromsList());
    Set<Integer> samples = Set.copyOf(work.getSamplesList());
    for (Target target : targets) {
      for (var stored : DirectoryFiles.list(target.range().files()).values()) {
        if (samples.contains(stored.sample())) {
          find(work, chroms, stored.contigs(), found);
        }
      }
    }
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
