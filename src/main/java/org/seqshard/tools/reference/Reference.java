package org.seqshard.tools.reference;

import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.seqshard.common.InParallel;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Output;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * An engine over some samples' files, as if they had been loaded as version 1. It lists whole
 * tables and takes no filter, join or aggregate, so that a comparison also checks the pushdown.
 */
public final class Reference implements LocusEngine {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int CACHED_REGIONS = 1_000_000;
  private static final Comparator<Region> TIES =
      Comparator.comparingLong(Region::start)
          .thenComparingLong(Region::end)
          .thenComparing(Region::strand)
          .thenComparing(Region::name, nullsFirst(naturalOrder()))
          .thenComparing(Region::type, nullsFirst(naturalOrder()));

  private final List<CheckedSample> samples;
  private final Dataset dataset;
  private final LoadingCache<TrackOf, Map<String, List<Region>>> regionsByChrom;

  private record TrackOf(String sample, String track) {}

  /** Reads every file once, and refuses what a load would refuse. */
  public Reference(List<SampleInput> inputs) {
    samples = InParallel.map(inputs, THREADS, CheckedSample::of);
    List<SampleRecord.Builder> records = InParallel.map(samples, THREADS, CheckedSample::describe);
    dataset =
        new Dataset(
            1,
            IntStream.range(0, records.size())
                .mapToObj(id -> records.get(id).setId(id).setAddedVersion(1).build())
                .toList());
    regionsByChrom =
        Caffeine.newBuilder()
            .maximumWeight(CACHED_REGIONS)
            .weigher((TrackOf _, Map<String, List<Region>> byChrom) -> weight(byChrom))
            .build(this::read);
  }

  /** Capped, because a track that never stayed in the cache would be read for every row. */
  private static int weight(Map<String, List<Region>> byChrom) {
    return Math.min(CACHED_REGIONS / 100, byChrom.values().stream().mapToInt(List::size).sum());
  }

  private Map<String, List<Region>> read(TrackOf key) {
    CheckedSample sample = samples.get(dataset.sample(key.sample).getId());
    return sample.readTrack(key.track).stream().collect(groupingBy(Region::chrom));
  }

  @Override
  public Dataset dataset() {
    return dataset;
  }

  @Override
  public RowSource scan(Scan scan) {
    if (scan.hasJoin() || scan.getMeasuresCount() > 0 || scan.getLeft().hasFilter()) {
      throw new IllegalArgumentException("the reference takes no pushdown: " + scan);
    }
    List<CheckedSample> chosen =
        Dataset.toIds(scan.getSamples()).stream().mapToObj(samples::get).toList();
    return new RowStream(
        scan.getOutputsList().stream().map(Output::getField).toList(),
        rows -> InParallel.map(chosen, THREADS, sample -> list(sample, scan.getLeft(), rows)));
  }

  private static CheckedSample list(
      CheckedSample sample, Source source, Consumer<RowStream.Row> rows) {
    String name = sample.input().name();
    if (source.hasMatches()) {
      MotifSearch.run(sample.input(), source.getMatches(), hit -> rows.accept(row(name, hit)));
    }
    for (String track : source.getRegions().getTracksList()) {
      sample.readTrack(track).forEach(region -> rows.accept(row(name, track, region)));
    }
    return sample;
  }

  private static RowStream.Row row(String sample, Hit hit) {
    return field ->
        switch (field) {
          case SAMPLE -> sample;
          case MOTIF -> hit.motif();
          case CHROM -> hit.chrom();
          case CHROM_START -> hit.start();
          case CHROM_END -> hit.end();
          case LENGTH -> hit.end() - hit.start();
          case STRAND -> hit.strand().symbol();
          case MISMATCHES -> (long) hit.mismatches();
          case SEQUENCE -> hit.sequence();
          default -> throw new IllegalArgumentException("a hit has no " + field);
        };
  }

  private static RowStream.Row row(String sample, String track, Region region) {
    return field ->
        switch (field) {
          case SAMPLE -> sample;
          case TRACK -> track;
          case CHROM -> region.chrom();
          case CHROM_START -> region.start();
          case CHROM_END -> region.end();
          case LENGTH -> region.end() - region.start();
          case STRAND -> region.strand().symbol();
          case NAME -> region.name();
          case SCORE -> region.score();
          case TYPE -> region.type();
          case ATTRIBUTES -> region.attributes();
          default -> throw new IllegalArgumentException("a region has no " + field);
        };
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    Set<String> known = new HashSet<>();
    samples.forEach(sample -> known.addAll(sample.contigs().keySet()));
    for (String chrom : chroms) {
      if (!known.contains(chrom)) {
        throw dataset.unknown("chrom", chrom, known);
      }
    }
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    Map<Locus, String> found = new HashMap<>();
    var bySample = List.copyOf(stretches.stream().collect(groupingBy(Locus::sample)).values());
    InParallel.map(
            bySample,
            THREADS,
            own ->
                StretchCutter.cut(
                    samples.get(dataset.sample(own.getFirst().sample()).getId()).input(), own))
        .forEach(found::putAll);
    return stretches.stream().map(stretch -> found.getOrDefault(stretch, "")).toList();
  }

  @Override
  public String explain(Scan scan) {
    return "brute force over the files of " + samples.size() + " samples";
  }

  @Override
  public boolean fits(Locus a, Fit fit, Locus b) {
    return Geometry.fits(a, fit, b);
  }

  @Override
  public boolean someFits(Locus a, String track, Fit fit) {
    return beside(a, track).stream().anyMatch(region -> fits(a, fit, locus(a, region)));
  }

  @Override
  public Optional<Region> nearest(Locus a, String track, Fit.Strands strands) {
    return beside(a, track).stream()
        .filter(region -> Geometry.strandsFit(a.strand(), strands, region.strand()))
        .min(
            Comparator.<Region>comparingLong(region -> Geometry.gap(a, locus(a, region)))
                .thenComparing(region -> !Geometry.overlap(a, locus(a, region)))
                .thenComparing(TIES));
  }

  private List<Region> beside(Locus a, String track) {
    return regionsByChrom.get(new TrackOf(a.sample(), track)).getOrDefault(a.chrom(), List.of());
  }

  private static Locus locus(Locus inSample, Region region) {
    return new Locus(
        inSample.sample(), region.chrom(), region.start(), region.end(), region.strand());
  }
}
