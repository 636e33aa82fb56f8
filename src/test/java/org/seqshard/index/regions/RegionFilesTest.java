package org.seqshard.index.regions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.Row;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;

class RegionFilesTest {
  private static final long LENGTH = 6_000_000_000L;
  private static final List<Bin> BINS =
      List.of(
          new Bin(9, 0, "chr1", LENGTH, 0, LENGTH / 2, false),
          new Bin(4, 1, "chr1", LENGTH, LENGTH / 2, LENGTH, false));

  private FileStore store;

  @BeforeEach
  void openStore(@TempDir Path folder) {
    store = FileStore.scratch(folder);
  }

  @Test
  void digestIgnoresOrderButNotRepeatsOrFields() {
    Region a = region(1, 5, "a");
    Region b = region(1, 5, "b");

    assertEquals(stage(List.of(a, b)).digest(), stage(List.of(b, a)).digest());
    assertNotEquals(stage(List.of(a, b)).digest(), stage(List.of(a, a)).digest());
    assertNotEquals(stage(List.of(b)).digest(), stage(List.of(a, a, b)).digest());
  }

  @Test
  void positionsPast32BitsSurvive() {
    StoredFile file = build(List.of(List.of(region(3, LENGTH, "a"), region(LENGTH, LENGTH, "b"))));

    assertEquals(
        List.of(3L, LENGTH),
        column(scan(file, 1, listing(Field.CHROM_START)), 0).stream().sorted().toList());
    assertEquals(List.of(LENGTH, LENGTH), column(scan(file, 1, listing(Field.CHROM_END)), 0));
  }

  @Test
  void mergeLeavesNoTraceOfWhatIsNotRetained() {
    StoredFile file = build(List.of(List.of(region(1, 5, "kept")), List.of(region(1, 5, "gone"))));

    StoredFile merged = merge(List.of(file), 1);

    assertEquals(List.of("kept"), column(scan(merged, 2, listing(Field.NAME)), 0));
    byte[] bytes = merged.readAll().toArray(ValueLayout.JAVA_BYTE);
    assertFalse(new String(bytes, StandardCharsets.ISO_8859_1).contains("gone"));
    assertTrue(
        RegionFiles.merge(List.of(file), 0, Candidate.KEYS, (_, _, _) -> false, store).isEmpty());
  }

  @Test
  void mergeKeepsFullBlocksOnlyIfAllOfThemIsRetained() {
    List<List<Region>> samples =
        IntStream.range(0, 3)
            .mapToObj(
                id ->
                    IntStream.range(0, 20_000)
                        .mapToObj(i -> region(i, i + 9, "s" + id + "." + i % 7))
                        .toList())
            .toList();
    StoredFile file = build(samples);

    StoredFile merged = merge(List.of(file), 1);

    assertEquals(
        Stream.of(samples.getFirst(), samples.getLast())
            .flatMap(List::stream)
            .map(Region::name)
            .toList(),
        column(scan(merged, 3, listing(Field.NAME)), 0));
  }

  @Test
  void blockThatWasCopiedAmongOthersCanBeCodedAnew() {
    List<Region> one = List.of(region(1, 5, "a"));
    List<Region> many = Collections.nCopies(5000, region(1, 5, "b"));
    StoredFile outer = build(List.of(many, List.of(), many, List.of(), one));
    StoredFile inner = build(List.of(List.of(), one, List.of(), one));

    StoredFile merged = merge(List.of(merge(List.of(outer, inner), -1)), 0);

    for (int id = 1; id < 5; id++) {
      Scan.Builder only =
          listing(Field.SAMPLE).setSamples(ByteString.copyFrom(new byte[] {(byte) (1 << id)}));
      assertEquals(
          Collections.nCopies(id == 2 ? many.size() : 1, (long) id),
          column(scan(merged, 5, only), 0));
    }
  }

  private StoredFile merge(List<StoredFile> files, int dropped) {
    Retained kept = (_, sample, _) -> sample != dropped;
    return store.open(RegionFiles.merge(files, 0, Candidate.KEYS, kept, store).orElseThrow());
  }

  @Test
  void namesKeepTheirDigits() {
    List<String> names =
        List.of("", "0", "7", "a00", "a007", "a100", "é12", "rs12345678901", "x1000000000", "9z");
    StoredFile file =
        merge(List.of(build(List.of(names.stream().map(name -> region(1, 5, name)).toList()))), -1);

    assertEquals(names, column(scan(file, 1, listing(Field.NAME)), 0));
    for (String name : names) {
      Scan.Builder named = listing(Field.NAME);
      named
          .getLeftBuilder()
          .getFilterBuilder()
          .getTextInBuilder()
          .setField(Field.NAME)
          .addValues(name);
      assertEquals(List.of(name), column(scan(file, 1, named), 0));
    }
  }

  @Test
  void familyThatFillsSeveralBlocksGivesEveryGroup() {
    List<Region> dense =
        IntStream.range(0, 40_000).mapToObj(i -> region(i, i + 1, "n" + i)).toList();
    StoredFile file = build(Collections.nCopies(3, dense));

    List<RowBatch> parts = scan(file, 3, listing(Field.NAME).addMeasures(Measure.COUNT));

    assertEquals(40_000, column(parts, 0).stream().distinct().count());
    assertEquals(120_000, column(parts, 1).stream().mapToLong(Long.class::cast).sum());
  }

  @Test
  void largeAttributesMakeSmallBatches() {
    var attributes = Map.of("note", "x".repeat(700_000));
    var region = new Region("chr1", 0, 1, Strand.NONE, null, null, null, attributes);
    StoredFile file = build(List.of(Collections.nCopies(10, region)));

    List<RowBatch> batches = scan(file, 1, listing(Field.ATTRIBUTES));

    assertEquals(Collections.nCopies(10, attributes), column(batches, 0));
    assertTrue(batches.stream().allMatch(batch -> batch.rows() <= 2));
  }

  @Test
  void nearestStopsWithinABinOnceItIsCancelled() {
    StoredFile file = build(List.of(Collections.nCopies(20_000, region(0, 1000, "x".repeat(10)))));
    Scan.Builder scan = listing(Field.CHROM_START).setSamples(ByteString.copyFrom(new byte[] {1}));
    scan.getJoinBuilder().addNearestBuilder().setTrack("gene");
    TrackHolders.add(scan.addTracksBuilder().setTrack("gene"), 0, 0);
    var cancellation = new Cancellation();
    Partners nearest =
        new RegionLookups(RegionIndex.open(List.of(file)), scan.build(), cancellation)
            .partners(scan.getJoin());
    var row = new Row();
    row.family = BINS.getFirst().key();
    nearest.find(row);

    cancellation.cancel(ErrorCode.CANCELLED, "Too late.");

    assertEquals(
        ErrorCode.CANCELLED, assertThrows(SeqshardException.class, () -> nearest.find(row)).code());
  }

  @Test
  void overfullBinIsRefused() {
    var regions = Collections.nCopies(CopyPlan.MAX_REGIONS_PER_BIN + 1, region(0, 1, "a"));

    assertEquals(
        ErrorCode.TOO_LARGE, assertThrows(SeqshardException.class, () -> stage(regions)).code());
  }

  @Test
  void copiesThatWouldFillTheDiskAreRefused() {
    Region wide = region(0, 2000, "x".repeat(1_000_000));

    try (var stager = new TrackStager(oneBaseBins(), 0, store)) {
      var refusal = assertThrows(SeqshardException.class, () -> stager.accept(wide));
      assertEquals(ErrorCode.TOO_LARGE, refusal.code());
    }
  }

  @Test
  void tilesLeadToTheBinsThatShareAPositionWithThem() {
    StoredFile file = build(List.of(List.of(region(0, LENGTH, "a"))));
    long middleTile = LENGTH / 2 / Labels.TILE_BASES * Labels.TILE_BASES;

    assertEquals(List.of(9L), familiesOf(file, Labels.ofTiles("chr1", 0, middleTile - 1)));
    assertEquals(List.of(4L, 9L), familiesOf(file, Labels.ofTiles("chr1", middleTile, middleTile)));
    assertEquals(List.of(4L), familiesOf(file, Labels.ofTiles("chr1", LENGTH, LENGTH)));
    assertEquals(List.of(), familiesOf(file, Labels.ofTiles("chr2", 0, 0)));
  }

  @Test
  void largeTrackHasLabels() {
    List<Region> regions = new ArrayList<>(List.of(region(LENGTH, LENGTH, "first")));
    regions.addAll(Collections.nCopies(140_000, region(0, 1, "other")));

    StoredFile file = build(List.of(regions));

    assertEquals(List.of(4L), familiesOf(file, LongStream.of(Labels.ofName("first"))));
  }

  @Test
  void namesThatEveryBinWouldKeepAreRefusedIfHuge() {
    try (var stager = new TrackStager(oneBaseBins(), 0, store)) {
      stager.accept(region(0, 1, "x".repeat(1_000_000)));

      assertEquals(
          ErrorCode.TOO_LARGE, assertThrows(SeqshardException.class, stager::finish).code());
    }
  }

  private static List<Bin> oneBaseBins() {
    return IntStream.range(0, 2000)
        .mapToObj(i -> new Bin(i, i, "chr1", 2000, i, i + 1, false))
        .toList();
  }

  private static List<Object> familiesOf(StoredFile file, LongStream labels) {
    Scan.Builder scan = listing(Field.FAMILY).addAllLabels(labels.boxed().toList());
    scan.getLabelsList().stream()
        .map(Labels::key)
        .distinct()
        .forEach(scan.getFamiliesBuilder()::addKeys);
    return column(scan(file, 1, scan), 0).stream().sorted().distinct().toList();
  }

  private static Region region(long start, long end, String name) {
    return new Region("chr1", start, end, Strand.PLUS, name, null, null, Map.of());
  }

  private TrackStager.Staged stage(List<Region> regions) {
    try (var stager = new TrackStager(BINS, 100, store)) {
      regions.forEach(stager);
      return stager.finish();
    }
  }

  private StoredFile build(List<List<Region>> samples) {
    List<TrackSlice> slices = new ArrayList<>();
    for (List<Region> regions : samples) {
      var staged = new StagedTrack(store.open(stage(regions).file()));
      slices.add(new TrackSlice("gene", slices.size(), 0, staged.slice(0, Candidate.KEYS)));
    }
    return store.open(RegionFiles.build(slices, store).orElseThrow());
  }

  private static Scan.Builder listing(Field field) {
    var scan = Scan.newBuilder();
    scan.getLeftBuilder().getRegionsBuilder().addTracks("gene");
    scan.addOutputsBuilder().setField(field);
    return scan;
  }

  private static List<RowBatch> scan(StoredFile file, int samples, Scan.Builder scan) {
    var ids = new BitSet();
    ids.set(0, samples);
    if (scan.getSamples().isEmpty()) {
      scan.setSamples(Dataset.toBytes(ids));
    }
    var choice = scan.addTracksBuilder().setTrack("gene");
    ids.stream().forEach(id -> TrackHolders.add(choice, id, 0));
    List<RowBatch> batches = new ArrayList<>();
    RegionScan.run(
        List.of(RegionIndex.open(List.of(file))), scan.build(), new Cancellation(), batches::add);
    return batches;
  }

  private static List<Object> column(List<RowBatch> batches, int column) {
    return batches.stream()
        .flatMap(b -> IntStream.range(0, b.rows()).mapToObj(b.columns().get(column)::get))
        .toList();
  }
}
