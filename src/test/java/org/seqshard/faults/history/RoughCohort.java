package org.seqshard.faults.history;

import static org.seqshard.tools.synth.Cohort.GENE;
import static org.seqshard.tools.synth.Cohort.PEAK;
import static org.seqshard.tools.synth.Cohort.PROMOTER;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/**
 * Related genomes that are hard to share text among: dense and many-allelic variants, repeats,
 * tandem arrays and duplications, inversions, runs of N, ambiguous letters and lower case. Their
 * regions' edges differ from sample to sample. It shares no code with {@code synth}.
 */
public final class RoughCohort {
  private static final String LETTERS = "ACGTRYKMacgtrykm";
  private static final String COMPLEMENTS = "TGCAYRMKtgcayrmk";

  /** Letters in place of so many of the ancestor's, in a share of the samples. */
  private record Allele(int at, int replaced, String letters, double share) {}

  private record Feature(String track, String name, int start, int end, char strand) {}

  private final long seed;
  private final String ancestor;
  private final List<Allele> alleles = new ArrayList<>();
  private final List<Feature> features = new ArrayList<>();

  public RoughCohort(long seed, int bases) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    ancestor = ancestor(bases, random);
    for (int at = 0, denseUntil = 0; at < bases; ) {
      if (random.nextInt(25) == 0) {
        denseUntil = at + random.nextInt(150);
      }
      for (int more = random.nextInt(4) == 0 ? 3 : 1; more > 0; more--) {
        alleles.add(allele(at, Math.pow(random.nextDouble(), 3), random));
      }
      at += 1 + random.nextInt(at < denseUntil ? 12 : 250);
    }
    for (int at = 500, gene = 0; at < bases; at += random.nextInt(1500, 12_000), gene++) {
      char strand = random.nextBoolean() ? '+' : '-';
      features.add(new Feature(PROMOTER, "gene" + gene, at - random.nextInt(30, 300), at, strand));
      features.add(new Feature(GENE, "gene" + gene, at, at + random.nextInt(1, 3500), strand));
      int peak = at + random.nextInt(-400, 400);
      features.add(new Feature(PEAK, "peak" + gene, peak, peak + random.nextInt(150), '.'));
    }
  }

  private static String ancestor(int bases, SplittableRandom random) {
    List<String> elements = List.of(letters(300, random), letters(90, random));
    var text = new StringBuilder(letters(2000, random));
    while (text.length() < bases) {
      String piece =
          switch (random.nextInt(12)) {
            case 0, 1, 2 ->
                diverged(elements.get(random.nextInt(2)), 0.06, random).toLowerCase(Locale.ROOT);
            case 3 -> letters(random.nextInt(1, 7), random).repeat(random.nextInt(5, 60));
            case 4 -> diverged(letters(random.nextInt(20, 200), random).repeat(8), 0.01, random);
            case 5 -> {
              int from = random.nextInt(text.length() - 1900);
              yield diverged(text.substring(from, from + random.nextInt(1900)), 0.01, random);
            }
            case 6 -> "N".repeat(random.nextInt(1, 1 << random.nextInt(1, 10)));
            default -> letters(random.nextInt(2500), random);
          };
      text.append(random.nextBoolean() ? piece : reverseComplement(piece));
    }
    return text.substring(0, bases);
  }

  private Allele allele(int at, double share, SplittableRandom random) {
    int length = 1 + random.nextInt(1 << random.nextInt(7));
    String before = ancestor.substring(Math.max(0, at - 8 * length), at);
    return switch (random.nextInt(40)) {
      case 0, 1, 2, 3 -> new Allele(at, 0, letters(length, random), share);
      case 4, 5, 6, 7 -> new Allele(at, length, "", share);
      case 8, 9 -> new Allele(at, length, letters(1 + random.nextInt(length), random), share);
      case 10 -> new Allele(at, 0, before.repeat(random.nextInt(1, 4)), share);
      case 11 -> new Allele(at, 0, reverseComplement(before), share);
      case 12 -> new Allele(at, length, "N".repeat(length), share);
      case 13 -> new Allele(at, 1, Character.toString("RYkmn".charAt(random.nextInt(5))), share);
      case 14 -> new Allele(at, 1, letters(1, random).toLowerCase(Locale.ROOT), share);
      default -> new Allele(at, 1, letters(1, random), share);
    };
  }

  /** With the tracks of a synthetic sample, and no tags. */
  public SampleInput sample(int number) {
    var random = new SplittableRandom(seed * 1_000_003 + number).split();
    int[] lifted = new int[ancestor.length() + 1];
    var text = haplotype(lifted, random);
    if (random.nextInt(3) == 0) {
      int from = random.nextInt(text.length());
      int to = Math.min(text.length(), from + random.nextInt(6000));
      text.replace(from, to, reverseComplement(text.substring(from, to)));
    }
    boolean draft = number > 0 && random.nextInt(4) == 0;
    var ends = new TreeSet<>(List.of(lifted[ancestor.length() / 2], text.length()));
    random.ints(draft ? 12 : 0, 1, text.length()).forEach(ends::add);

    var fasta = new StringBuilder();
    Map<String, StringBuilder> beds = new TreeMap<>();
    int from = 0;
    for (int to : ends) {
      String chrom = "chr" + ends.headSet(to, true).size();
      boolean turned = draft && random.nextBoolean();
      String contig = text.substring(from, to);
      fasta.append('>').append(chrom).append('\n');
      Splitter.fixedLength(60)
          .split(turned ? reverseComplement(contig) : contig)
          .forEach(line -> fasta.append(line).append('\n'));
      for (Feature feature : features) {
        int start = Math.max(from, edge(feature.start, lifted, random)) - from;
        int end = Math.min(to, edge(feature.end, lifted, random)) - from;
        var bed = beds.computeIfAbsent(feature.track, _ -> new StringBuilder());
        if (start <= end && (number == 0 || random.nextInt(10) > 0)) {
          int turn = turned && feature.strand != '.' ? '+' ^ '-' : 0;
          bed.append(
              "%s\t%d\t%d\t%s\t0\t%c\n"
                  .formatted(
                      chrom,
                      turned ? contig.length() - end : start,
                      turned ? contig.length() - start : end,
                      feature.name,
                      feature.strand ^ turn));
        }
      }
      from = to;
    }
    String name = "R" + number;
    Map<String, TrackInput> tracks = new TreeMap<>();
    beds.forEach(
        (track, bed) ->
            tracks.put(
                track,
                new TrackInput(file(name + "." + track + ".bed", bed), RegionOptions.DEFAULT)));
    return new SampleInput(name, List.of(), Map.of(), file(name + ".fa", fasta), tracks);
  }

  /** Fills in where each of the ancestor's places has come to lie. */
  private StringBuilder haplotype(int[] lifted, SplittableRandom random) {
    var text = new StringBuilder();
    int next = 0;
    for (int at = 0; at < ancestor.length(); ) {
      Allele taken = random.nextInt(3000) == 0 ? allele(at, 1, random) : null;
      for (; next < alleles.size() && alleles.get(next).at <= at; next++) {
        Allele allele = alleles.get(next);
        taken = allele.at == at && random.nextDouble() < allele.share ? allele : taken;
      }
      int replaced = taken == null ? 0 : taken.replaced;
      text.append(taken == null ? "" : taken.letters);
      for (int end = Math.min(ancestor.length(), at + Math.max(1, replaced)); at < end; at++) {
        lifted[at] = text.length();
        if (replaced == 0) {
          text.append(ancestor.charAt(at));
        }
      }
    }
    lifted[ancestor.length()] = text.length();
    return text;
  }

  private static int edge(int at, int[] lifted, SplittableRandom random) {
    int shift = random.nextInt(5) == 0 ? random.nextInt(-20, 20) : 0;
    return lifted[Math.min(at, lifted.length - 1)] + shift;
  }

  private InputFile file(String name, StringBuilder text) {
    InputFile file = InputFile.ofText(name, text.toString());
    return new InputFile(name, file.bytes(), seed + name, file.opener());
  }

  private static String letters(int length, SplittableRandom random) {
    var text = new StringBuilder();
    random.ints(length, 0, 4).forEach(base -> text.append(LETTERS.charAt(base)));
    return text.toString();
  }

  private static String diverged(String text, double most, SplittableRandom random) {
    double share = random.nextDouble(most);
    var copy = new StringBuilder(text);
    for (int at = 0; at < copy.length(); at++) {
      if (random.nextDouble() < share) {
        copy.setCharAt(at, LETTERS.charAt(random.nextInt(4)));
      }
    }
    return copy.toString();
  }

  public static String reverseComplement(String text) {
    var turned = new StringBuilder();
    for (int at = text.length() - 1; at >= 0; at--) {
      int letter = LETTERS.indexOf(text.charAt(at));
      turned.append(letter < 0 ? text.charAt(at) : COMPLEMENTS.charAt(letter));
    }
    return turned.toString();
  }
}
