package org.seqshard.tools.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.seqshard.common.Region;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.bench.Question.PeaksNear;
import org.seqshard.tools.bench.Question.PromoterLetters;
import org.seqshard.tools.synth.Cohort;

/** Works out questions about one gene from a sample's files. A cut gene has several regions. */
final class GeneRows {
  private record Cut(int question, Region region, StringBuilder letters) {}

  private GeneRows() {}

  static List<Region> regions(SampleInput sample, String track) throws IOException {
    List<Region> regions = new ArrayList<>();
    requireNonNull(sample.tracks().get(track)).read(ContigLengths.ANY, regions::add);
    return regions;
  }

  private static List<Region> named(List<Region> regions, String name) {
    return regions.stream().filter(region -> name.equals(region.name())).toList();
  }

  static long[] peaks(SampleInput sample, List<PeaksNear> questions) throws IOException {
    List<Region> genes = regions(sample, Cohort.GENE);
    List<Region> peaks = regions(sample, Cohort.PEAK);
    long[] figures = new long[questions.size()];
    for (int i = 0; i < figures.length; i++) {
      for (Region gene : named(genes, questions.get(i).gene())) {
        for (Region peak : peaks) {
          long gap = Math.max(peak.start() - gene.end(), gene.start() - peak.end());
          if (gap <= PeaksNear.DISTANCE && peak.chrom().equals(gene.chrom())) {
            figures[i] +=
                questions.get(i).figure(peak.chrom() + "\t" + peak.start() + "\t" + peak.end());
          }
        }
      }
    }
    return figures;
  }

  static long[] letters(SampleInput sample, List<PromoterLetters> questions) throws IOException {
    List<Region> promoters = regions(sample, Cohort.PROMOTER);
    List<Cut> cuts = new ArrayList<>();
    for (int i = 0; i < questions.size(); i++) {
      for (Region promoter : named(promoters, questions.get(i).gene())) {
        cuts.add(new Cut(i, promoter, new StringBuilder()));
      }
    }
    sample.readFasta(new Cutter(cuts));
    long[] figures = new long[questions.size()];
    for (Cut cut : cuts) {
      figures[cut.question] +=
          questions.get(cut.question).figure(cut.letters.toString().toUpperCase(Locale.ROOT));
    }
    return figures;
  }

  private static final class Cutter implements FastaSink {
    private final List<Cut> all;
    private List<Cut> ofContig = List.of();
    private long position;

    Cutter(List<Cut> all) {
      this.all = all;
    }

    @Override
    public void contig(String name, String header, long line) {
      ofContig = all.stream().filter(cut -> cut.region.chrom().equals(name)).toList();
      position = 0;
    }

    @Override
    public void letters(byte[] letters, int from, int to) {
      for (Cut cut : ofContig) {
        long end = Math.min(cut.region.end(), position + to - from);
        for (long at = Math.max(cut.region.start(), position); at < end; at++) {
          cut.letters.append((char) letters[from + (int) (at - position)]);
        }
      }
      position += to - from;
    }

    @Override
    public void endContig() {}
  }
}
