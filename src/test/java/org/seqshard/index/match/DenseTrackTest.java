package org.seqshard.index.match;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.match.RandomGenomes.Genome;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

class DenseTrackTest {
  private static final int SAMPLES = 60;

  /** The regions of a block's samples were all on the heap at once, at 8 bytes each. */
  @Test
  void marksAreMadeForAboutAMillionRegionsAtATime(@TempDir Path folder) {
    var store = FileStore.scratch(folder);
    Genome genome = new RandomGenomes(new Random(1), 20_000, 10_000, 1).nextInOneContig();
    int length = genome.contigs().values().iterator().next().length() - 500;
    // Samples that are all alike would have no blocks of their own.
    List<StagedTrack> tracks =
        List.of(everyBase(genome, 0, length, store), everyBase(genome, 500, length, store));

    List<FileRef> files;
    try (var builder =
        new BinRangeBuilder(List.of(), store, new LoadedRanges(store, 100, 0).new Pieces())) {
      List<TrackSlice> slices = new ArrayList<>();
      for (int sample = 0; sample < SAMPLES; sample++) {
        for (var bin : genome.bins()) {
          builder.add(sample, genome.text(bin));
        }
        slices.add(
            new TrackSlice("depth", sample, 1, tracks.get(sample % 2).slice(0, Candidate.KEYS)));
      }
      files = builder.finish(slices);
    }

    List<FileRef> marks = files.stream().filter(file -> file.getKind() == FileKind.MARKS).toList();
    var cursor =
        new BlockCursor(
            Section.allOf(store.open(marks)).stream()
                .filter(s -> s.number() == 1)
                .findAny()
                .orElseThrow());
    int marked = 0;
    for (cursor.seek(0); cursor.family() < Candidate.KEYS; cursor.next()) {
      int samples = cursor.entry().lastSample() - cursor.entry().firstSample() + 1;
      assertTrue(3L * length * samples < 1_200_000, samples + " samples");
      marked += samples;
    }
    assertEquals(SAMPLES, marked);
  }

  private static StagedTrack everyBase(Genome genome, int from, int length, FileStore store) {
    String chrom = genome.bins().getFirst().chrom();
    try (var stager = new TrackStager(genome.bins(), 100, store)) {
      for (int at = from; at < from + length; at++) {
        for (Strand strand : Strand.values()) {
          stager.accept(new Region(chrom, at, at + 1, strand, null, null, null, Map.of()));
        }
      }
      return new StagedTrack(store.open(stager.finish().file()));
    }
  }
}
