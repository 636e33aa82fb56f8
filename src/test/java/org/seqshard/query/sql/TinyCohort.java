package org.seqshard.query.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/** Five related samples of two short contigs, with regions dense enough to meet in every way. */
final class TinyCohort {
  static final List<String> SAMPLES = List.of("S0", "S1", "S2", "S3", "S4");
  static final List<String> TAGS = List.of("lung", "treated", "old");
  static final List<String> TRACKS = List.of("gene", "peak", "promoter");
  static final int CONTIG_BASES = 1500;

  private final Random random;
  private final List<String> ancestor = new ArrayList<>();
  private final List<SampleInput> samples = new ArrayList<>();

  TinyCohort(long seed) {
    random = new Random(seed);
    for (int contig = 0; contig < 2; contig++) {
      ancestor.add(mutated("N".repeat(CONTIG_BASES), 1));
    }
    for (int i = 0; i < SAMPLES.size(); i++) {
      samples.add(sample(i));
    }
  }

  List<SampleInput> samples() {
    return samples;
  }

  /** Letters that most samples have. */
  String motif(Random choice, int letters) {
    int start = choice.nextInt(CONTIG_BASES - letters);
    return ancestor.get(choice.nextInt(2)).substring(start, start + letters);
  }

  private SampleInput sample(int number) {
    String name = SAMPLES.get(number);
    var fasta = new StringBuilder();
    for (int contig = 0; contig < 2; contig++) {
      var letters = new StringBuilder(mutated(ancestor.get(contig), 0.01));
      int gap = random.nextInt(CONTIG_BASES - 5);
      fasta.append(">chr%d\n%s\n".formatted(contig + 1, letters.replace(gap, gap + 5, "NNNNN")));
    }
    Map<String, TrackInput> tracks = new HashMap<>();
    tracks.put("gene", track(name + ".gff3", genes()));
    tracks.put("promoter", track(name + ".promoter.bed", bed(true, 120)));
    if (number != 3) {
      tracks.put("peak", track(name + ".peak.bed", bed(number % 2 == 0, 40)));
    }
    return new SampleInput(
        name,
        TAGS.stream().filter(tag -> ((number + 1) >> TAGS.indexOf(tag) & 1) != 0).toList(),
        number == 4
            ? Map.of()
            : Map.of("site", number < 2 ? "Kraków" : "Oslo", "age", "" + (30 + number)),
        InputFile.ofText(name + ".fa", fasta.toString()),
        tracks);
  }

  private String mutated(String letters, double rate) {
    char[] copy = letters.toCharArray();
    for (int i = 0; i < copy.length; i++) {
      copy[i] = random.nextDouble() < rate ? "ACGT".charAt(random.nextInt(4)) : copy[i];
    }
    return new String(copy);
  }

  private String genes() {
    var gff = new StringBuilder("##gff-version 3\n");
    for (int i = 0; i < 8; i++) {
      int start = 1 + random.nextInt(CONTIG_BASES - 1);
      int end = Math.min(CONTIG_BASES, start + random.nextInt(i == 0 ? 1400 : 300));
      gff.append(
          "chr%d\t.\t%s\t%d\t%d\t.\t%c\t.\tID=g%d;Name=G%d;biotype=%s\n"
              .formatted(
                  1 + i % 2,
                  i % 3 == 0 ? "exon" : "gene",
                  start,
                  end,
                  strand(),
                  i,
                  i,
                  i < 5 ? "coding" : "rna"));
    }
    return gff.toString();
  }

  /** With a repeated region, and sometimes one of no length. */
  private String bed(boolean named, int longest) {
    var bed = new StringBuilder();
    for (int i = 0; i < 12; i++) {
      int start = random.nextInt(CONTIG_BASES + 1);
      int end =
          Math.min(CONTIG_BASES, start + (random.nextInt(10) == 0 ? 0 : random.nextInt(longest)));
      String rest = named ? "\tG%d\t%d\t%c".formatted(i % 8, random.nextInt(10), strand()) : "";
      bed.append(
          "chr%d\t%d\t%d%s\n"
              .formatted(1 + random.nextInt(2), start, end, rest)
              .repeat(i == 0 ? 2 : 1));
    }
    return bed.toString();
  }

  private char strand() {
    return "++--.".charAt(random.nextInt(5));
  }

  private static TrackInput track(String name, String text) {
    return new TrackInput(InputFile.ofText(name, text), RegionOptions.DEFAULT);
  }
}
