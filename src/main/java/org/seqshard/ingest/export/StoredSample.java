package org.seqshard.ingest.export;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.FastaExport;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;

/** Reads one sample of a held state back from the bin ranges, from any replica that answers. */
public final class StoredSample {
  /** Some 16 Mb, or 4 MB of heap, at the default radius. */
  private static final int BINS_A_ROUND = 512;

  private final Catalog catalog;
  private final Parts parts;
  private final int sample;
  private final NavigableMap<Long, Range> rangesByLow = new TreeMap<>();

  public StoredSample(Catalog catalog, Parts parts, CatalogState state, int sample) {
    state.requireMigrated();
    this.catalog = catalog;
    this.parts = parts;
    this.sample = sample;
    state
        .ranges(RangeKind.BIN_RANGE)
        .forEach(range -> rangesByLow.put(range.getLow().getKey(), range));
  }

  /** Good for its contigs and bins, but not for an export. */
  public Directory directory() {
    return withDirectory(directory -> directory);
  }

  /** Opens the stream only once the region has been found. */
  void exportRegion(String region, Supplier<OutputStream> out) {
    var _ =
        withDirectory(
            directory -> {
              Window window = Window.parse(region, directory);
              Iterator<BinText> texts =
                  inRounds(window.contig().binsWith(window.start(), window.end()));
              var export = new FastaExport(directory, texts, out.get());
              Uncheck.run(
                  () -> export.write(window.name(), window.contig(), window.start(), window.end()));
              return directory;
            });
  }

  /** Writes whole contigs from the first on, until they have so many bases. Returns the next. */
  int exportContigs(int first, long bases, Supplier<OutputStream> out) {
    return withDirectory(
        directory -> {
          List<Directory.Contig> all = directory.contigs();
          List<Bin> bins = new ArrayList<>();
          int next = first;
          for (long taken = 0; next < all.size() && taken < bases; next++) {
            taken += all.get(next).length();
            bins.addAll(all.get(next).bins());
          }
          List<Directory.Contig> some = all.subList(first, next);
          Uncheck.run(() -> new FastaExport(directory, inRounds(bins), out.get()).write(some));
          return next;
        });
  }

  private Iterator<BinText> inRounds(List<Bin> bins) {
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(bins, BINS_A_ROUND).iterator(), some -> texts(some).iterator()));
  }

  private <T> T withDirectory(Function<Directory, T> use) {
    Range range = rangeOf(DirectoryFiles.keyOf(sample));
    try (Parts.Pulled pulled = pull(range, Set.of(FileKind.DIRECTORIES), List.of())) {
      return use.apply(Directory.read(pulled.only().getFirst()));
    }
  }

  private List<BinText> texts(List<Bin> bins) {
    Map<Range, List<Bin>> byRange = bins.stream().collect(groupingBy(bin -> rangeOf(bin.key())));
    return InParallel.sideBySide(
            List.copyOf(byRange.entrySet()), own -> texts(own.getKey(), own.getValue()))
        .stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(text -> text.bin().ordinal()))
        .toList();
  }

  private List<BinText> texts(Range range, List<Bin> bins) {
    try (Parts.Pulled pulled = pull(range, Set.of(FileKind.TEXT, FileKind.SPELLINGS), bins)) {
      return pulled.only().stream().map(part -> new BinRecords(part).next()).toList();
    }
  }

  private Range rangeOf(long key) {
    return Objects.requireNonNull(rangesByLow.floorEntry(key)).getValue();
  }

  private Parts.Pulled pull(Range range, Set<FileKind> kinds, List<Bin> bins) {
    var stored = PartsRequest.Stored.newBuilder().setSample(sample);
    range.getFilesList().stream()
        .filter(file -> kinds.contains(file.getKind()))
        .forEach(stored::addFiles);
    bins.forEach(bin -> stored.addKeys(bin.key()).addOrdinals(bin.ordinal()));
    PartsRequest request = PartsRequest.newBuilder().setStored(stored).build();
    List<String> failures = new ArrayList<>();
    for (String node :
        catalog.holdersOf(range).stream()
            .sorted(Comparator.comparing(n -> !catalog.isUp(n)))
            .toList()) {
      try {
        return parts.pull(Map.of(node, request));
      } catch (SeqshardException e) {
        failures.add(e.getMessage());
      }
    }
    throw new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "No replica of bin range %d answers. %s"
            .formatted(range.getId(), String.join(" ", failures)));
  }
}
