package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.wire.Coverage;
import org.seqshard.wire.Section;
import org.seqshard.wire.Settings;

class SectionChoiceTest {
  private static final Map<String, Long> USUAL =
      Map.of("promoter", 20L, "gene", 400L, "peak", 950L);

  /** For dictionaries of 1,000 bases. */
  private static List<Section> choose(List<Section> before, int samples, Map<String, Long> tracks) {
    Coverage coverage = Coverage.newBuilder().setDictionary(1000).putAllTracks(tracks).build();
    return Sections.choose(before, coverage, 1000L * samples, Settings.getDefaultInstance());
  }

  private static String names(List<Section> sections) {
    return sections.stream().map(Sections::name).toList().toString();
  }

  @Test
  void smallCohortPaysOnlyForNarrowTracks() {
    assertEquals("[all, all in promoter]", names(choose(List.of(), 99, USUAL)));
  }

  @Test
  void deepCohortAffordsGenesAndStaysDeep() {
    List<Section> deep = choose(List.of(), 100, USUAL);

    assertEquals(
        "[plain, variant, plain in promoter, variant in promoter, plain in gene, variant in gene]",
        names(deep));
    assertEquals(deep, choose(deep, 2, USUAL));
  }

  @Test
  void trackAtTheLimitNeitherComesNorGoes() {
    List<Section> with = choose(List.of(), 2, Map.of("peak", 50L));

    assertEquals(with, choose(with, 3, Map.of("peak", 70L)));
    assertEquals("[all]", names(choose(List.of(), 3, Map.of("peak", 70L))));
    assertEquals("[all]", names(choose(with, 4, Map.of("peak", 90L))));
  }

  @Test
  void onlyTheFourNarrowestTracksGetSections() {
    var tracks = Map.of("a", 5L, "b", 4L, "c", 3L, "d", 2L, "e", 1L);

    assertEquals(
        "[all, all in e, all in d, all in c, all in b]", names(choose(List.of(), 2, tracks)));
  }

  @ParameterizedTest
  @CsvSource({"50, 999, false", "50, 1000, true", "3000, 99, false", "3000, 100, true"})
  void largeGenomesTurnDeepSooner(long megabases, int samples, boolean deep) {
    long bases = megabases * 1_000_000;
    Coverage coverage = Coverage.newBuilder().setDictionary(bases).build();
    Settings usual = Settings.newBuilder().setRangeBytes(256 << 20).build();

    assertEquals(
        deep, Sections.areDeep(Sections.choose(List.of(), coverage, samples * bases, usual)));
  }

  @Test
  void virusesNeverTurnDeep() {
    Coverage coverage = Coverage.newBuilder().setDictionary(50_000).build();
    Settings usual = Settings.newBuilder().setRangeBytes(256 << 20).build();

    assertEquals("[all]", names(Sections.choose(List.of(), coverage, 30_000_000_000L, usual)));
  }
}
