package org.seqshard.query.join;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.store.FileStore;
import org.seqshard.query.join.RandomCohort.Sample;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

class LociTest {
  @TempDir Path folder;
  private final Cancellation cancellation = new Cancellation();

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  private Loci load(RandomCohort cohort, Random random) {
    var shards = new LocalShards(cohort, FileStore.scratch(folder), random);
    return new Loci(shards, cohort.halo, folder, cancellation, shards);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyScanEqualsBruteForceWhateverTheHalo(long seed) {
    var random = new Random(seed);
    var cohort = new RandomCohort(random);
    try (Loci loci = load(cohort, random)) {
      for (int i = 0; i < 100; i++) {
        Scan scan = new RandomScans(cohort, random).next();

        assertEquals(
            HashMultiset.create(BruteForce.rows(cohort, scan)),
            rows(loci.scan(scan)),
            () -> "seed " + seed + ", halo " + cohort.halo + ": " + scan);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void pairsCountedWithoutListingThemEqualBruteForce(long seed) {
    var random = new Random(seed);
    var cohort = new RandomCohort(random);
    try (Loci loci = load(cohort, random)) {
      var scan = Scan.newBuilder().setSamples(Dataset.toBytes(loci.dataset().allIds()));
      scan.addMeasures(Measure.COUNT).addOutputsBuilder().setField(Field.SAMPLE);
      scan.getLeftBuilder().getRegionsBuilder().addTracks("peak");
      scan.getJoinBuilder().getRightBuilder().getRegionsBuilder().addTracks("gene");
      for (int i = 0; i < 20; i++) {
        scan.getJoinBuilder().setFit(new RandomScans(cohort, random).fit());

        assertEquals(
            HashMultiset.create(BruteForce.rows(cohort, scan.build())),
            rows(loci.scan(scan.build())),
            () -> "seed " + seed + ": " + scan);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void lookUpsOfOneLocusEqualBruteForce(long seed) {
    var random = new Random(seed);
    var cohort = new RandomCohort(random);
    try (Loci loci = load(cohort, random)) {
      for (Sample sample : cohort.samples) {
        for (Region a : cohort.regions(sample.bins(), "peak")) {
          String track = RandomCohort.pick(random, RandomCohort.TRACKS);
          List<Region> regions = BruteForce.regions(sample, track);
          Fit fit = new RandomScans(cohort, random).fit();
          Fit anywhere =
              fit.toBuilder().setRelation(Fit.Relation.NEAR).setDistance(Long.MAX_VALUE).build();
          var locus = new Locus(sample.name(), a.chrom(), a.start(), a.end(), a.strand());

          assertEquals(
              regions.stream().anyMatch(b -> BruteForce.fits(a, fit, b)),
              loci.someFits(locus, track, fit));
          assertEquals(
              BruteForce.nearest(a, regions.stream().filter(b -> BruteForce.fits(a, anywhere, b)))
                  .map(LociTest::identity),
              loci.nearest(locus, track, fit.getStrands()).map(LociTest::identity));
        }
      }
    }
  }

  @Test
  void joinThatWouldKeepTooManyRowsIsRefused() {
    var random = new Random(1);
    var cohort = new RandomCohort(random);
    var shards = new LocalShards(cohort, FileStore.scratch(folder), random);
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(shards.dataset().allIds()));
    scan.addOutputsBuilder().setField(Field.SAMPLE);
    scan.getLeftBuilder().getRegionsBuilder().addTracks("peak");
    scan.getJoinBuilder()
        .setRight(scan.getLeft())
        .getFitBuilder()
        .setRelation(Fit.Relation.NEAR)
        .setDistance(cohort.halo + 1L);
    long peaks = shards.dataset().track("peak").regions();

    try (var enough =
            new Loci(new JoinWorkspace(shards, folder, cancellation, peaks), cohort.halo);
        var tooFew =
            new Loci(new JoinWorkspace(shards, folder, cancellation, peaks - 1), cohort.halo)) {
      assertTrue(rows(enough.scan(scan.build())).size() >= peaks);
      var refusal = assertThrows(SeqshardException.class, () -> tooFew.scan(scan.build()));
      assertEquals(ErrorCode.TOO_LARGE, refusal.code());
    }
  }

  @Test
  void onePositionOfOneSampleReadsOneFamily() {
    var random = new Random(1);
    var cohort = new RandomCohort(random);
    Sample sample = cohort.samples.getFirst();
    var ids = new BitSet();
    ids.set(sample.id());
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(ids));
    scan.getLeftBuilder().getRegionsBuilder().addTracks("peak");
    Filter.List.Builder all = scan.getLeftBuilder().getFilterBuilder().getAllBuilder();
    all.addFiltersBuilder().getTextInBuilder().setField(Field.CHROM).addValues("chr1");
    all.addFiltersBuilder().getBetweenBuilder().setField(Field.CHROM_START).setMin(0).setMax(0);

    try (Loci loci = load(cohort, random)) {
      assertEquals("[" + sample.binAt("chr1", 0).key() + "]", loci.explain(scan.build()));
    }
  }

  @Test
  void aNameReadsOnlyTheFamiliesThatHoldItsRegion() {
    var random = new Random(1);
    var cohort = new RandomCohort(random);
    Sample sample = cohort.samples.getFirst();
    var gene = new Region("chr1", 0, 1, Strand.PLUS, "BRCA1", null, null, Map.of());
    sample.tracks().put("gene", List.of(gene));
    List<Integer> holders =
        sample.bins().stream()
            .filter(bin -> bin.chrom().equals("chr1") && bin.start() <= gene.end() + cohort.halo)
            .map(Bin::key)
            .sorted()
            .distinct()
            .toList();

    try (Loci loci = load(cohort, random)) {
      var scan = Scan.newBuilder().setSamples(Dataset.toBytes(loci.dataset().allIds()));
      scan.getLeftBuilder().getRegionsBuilder().addTracks("peak");
      Source.Builder genes = scan.getJoinBuilder().getRightBuilder();
      genes.getRegionsBuilder().addTracks("gene");
      genes.getFilterBuilder().getTextInBuilder().setField(Field.NAME).addValues("BRCA1");

      assertEquals(holders.toString(), loci.explain(scan.build()));
    }
  }

  @Test
  void cancelledJoinStops() {
    var random = new Random(1);
    var cohort = new RandomCohort(random);
    try (Loci loci = load(cohort, random)) {
      var scan = Scan.newBuilder().setSamples(Dataset.toBytes(loci.dataset().allIds()));
      scan.getLeftBuilder().getMatchesBuilder().addAllMotifs(RandomCohort.MOTIFS);
      scan.getJoinBuilder().setRight(scan.getLeft());
      try (RowSource pairs = loci.scan(scan.build())) {
        cancellation.cancel(ErrorCode.CANCELLED, "The client left.");

        assertEquals(
            ErrorCode.CANCELLED, assertThrows(SeqshardException.class, pairs::next).code());
      }
    }
  }

  /** All that the order of ties settles. */
  private static List<Object> identity(Region region) {
    return Arrays.asList(
        region.start(), region.end(), region.strand(), region.name(), region.type());
  }

  private static Multiset<List<Object>> rows(RowSource source) {
    Multiset<List<Object>> rows = HashMultiset.create();
    try (source) {
      for (RowBatch batch = source.next(); batch != null; batch = source.next()) {
        for (int i = 0; i < batch.rows(); i++) {
          List<Object> row = new ArrayList<>();
          for (Column column : batch.columns()) {
            row.add(column.get(i));
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }
}
