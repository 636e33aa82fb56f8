package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/**
 * Small related genomes that are hard to tile: tandem repeats, indels, gaps, short contigs on
 * either strand, and bins whose edges and families agree only roughly between samples.
 */
final class RandomGenomes {
  static final int KEYS = 12;

  record Genome(Map<String, String> contigs, List<Bin> bins, List<Region> genes) {
    BinText text(Bin bin) {
      String letters =
          contigs.get(bin.chrom()).substring((int) bin.textStart(), (int) bin.textEnd());
      long[] bases = new long[Bases.words(letters.length())];
      List<Integer> gaps = new ArrayList<>();
      for (int i = 0; i <= letters.length(); i++) {
        boolean gap = i < letters.length() && letters.charAt(i) == 'N';
        if (gap != (gaps.size() % 2 == 1)) {
          gaps.add(i);
        }
        if (i < letters.length() && !gap) {
          bases[i / 32] |= (long) "ACGT".indexOf(letters.charAt(i)) << (62 - 2 * (i % 32));
        }
      }
      return new BinText(bin, bases, gaps.stream().mapToInt(Integer::intValue).toArray());
    }
  }

  private final Random random;
  private final String ancestor;
  private final String mobileElement;
  private final int binBases;
  private final int families;
  private final long variantSeed;
  private int basesAPrivateVariant = 1500;

  RandomGenomes(Random random, int bases, int binBases, int families) {
    this.random = random;
    this.binBases = binBases;
    this.families = families;
    this.variantSeed = random.nextLong();
    var text = new StringBuilder();
    mobileElement = letters(random, 120);
    while (text.length() < bases) {
      text.append(
          switch (random.nextInt(8)) {
            case 0 -> letters(random, 1 + random.nextInt(6)).repeat(10 + random.nextInt(40));
            case 1 -> letters(random, 40).repeat(4);
            case 2 -> mobileElement;
            default -> letters(random, 200);
          });
    }
    ancestor = text.toString();
  }

  void setBasesAPrivateVariant(int bases) {
    basesAPrivateVariant = bases;
  }

  static String letters(Random random, int count) {
    var letters = new StringBuilder();
    random.ints(count, 0, 4).forEach(base -> letters.append(Bases.letter(base)));
    return letters.toString();
  }

  static String reverseComplement(String letters) {
    var reversed = new StringBuilder(letters).reverse();
    for (int i = 0; i < reversed.length(); i++) {
      reversed.setCharAt(i, "TGCAN".charAt("ACGTN".indexOf(reversed.charAt(i))));
    }
    return reversed.toString();
  }

  Genome next() {
    var genome = new Genome(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    for (int from = 0; from < ancestor.length(); ) {
      int wanted =
          random.nextInt(4) == 0 ? random.nextInt(40) : random.nextInt(2 * ancestor.length());
      int to = Math.min(ancestor.length(), from + wanted);
      addContig(genome, from, to);
      from = to;
    }
    return genome;
  }

  Genome nextInOneContig() {
    var genome = new Genome(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    addContig(genome, 0, ancestor.length());
    return genome;
  }

  private void addContig(Genome genome, int from, int to) {
    var text = new StringBuilder();
    int[] placeOf = new int[to - from + 1];
    for (int at = from, deleted = 0; at < to; at++) {
      deleted =
          deleted == 0 && random.nextInt(8 * basesAPrivateVariant) == 0
              ? 1 + random.nextInt(40)
              : Math.max(0, deleted - 1);
      text.append(deleted > 0 ? "" : allele(at));
      placeOf[at - from + 1] = text.length();
    }
    boolean reversed = random.nextBoolean();
    String chrom = "contig-é" + genome.contigs.size();
    int length = text.length();
    genome.contigs.put(chrom, reversed ? reverseComplement(text.toString()) : text.toString());
    int start = 0;
    int at = from;
    do {
      int cell = at / binBases;
      at = Math.min(to, (cell + (random.nextInt(10) == 0 ? 2 : 1)) * binBases + random.nextInt(3));
      int end = placeOf[at - from];
      if (end > start || (length == 0 && at == to)) {
        boolean flipped = reversed != (cell % 2 == 0);
        int first = reversed ? length - end : start;
        genome.bins.add(
            new Bin(
                cell % families,
                genome.bins.size(),
                chrom,
                length,
                first,
                first + end - start,
                flipped));
      }
      start = end;
    } while (at < to);
    for (int gene = 0; gene < to; gene += 700) {
      int geneStart = placeOf[Math.clamp(gene - from, 0, to - from)];
      int geneEnd = placeOf[Math.clamp(gene + 450 - from, 0, to - from)];
      if (geneEnd > geneStart) {
        int first = reversed ? length - geneEnd : geneStart;
        genome.genes.add(region(chrom, first, first + geneEnd - geneStart));
      }
    }
  }

  private String allele(int at) {
    Random shared = new Random(variantSeed + 0x9E37_79B9L * at * at);
    boolean isShared = shared.nextInt(150) == 0 && random.nextBoolean();
    if (!isShared && random.nextInt(basesAPrivateVariant) != 0) {
      return ancestor.substring(at, at + 1);
    }
    Random dice = isShared ? shared : random;
    return switch (dice.nextInt(12)) {
      case 0 -> "";
      case 1 -> letters(dice, 2 + dice.nextInt(50));
      case 2 -> ancestor.substring(Math.max(0, at - dice.nextInt(90)), at + 1);
      case 3 -> "N".repeat(1 + dice.nextInt(2) * dice.nextInt(80));
      case 4 -> dice.nextInt(8) == 0 ? mobileElement : letters(dice, 2 + dice.nextInt(4));
      default -> letters(dice, 1);
    };
  }

  /** A few regions anywhere, some of them empty, and one just past a bin. */
  List<Region> peaks(Genome genome) {
    List<Region> peaks = new ArrayList<>();
    genome.contigs.forEach(
        (chrom, letters) -> {
          for (int left = random.nextInt(3); left > 0; left--) {
            int start = random.nextInt(letters.length() + 1);
            int length = random.nextInt(1 << random.nextInt(11));
            peaks.add(region(chrom, start, Math.min(letters.length(), start + length)));
          }
        });
    Bin bin = genome.bins.get(random.nextInt(genome.bins.size()));
    long pastEdge = Math.min(bin.chromLength(), bin.end() + random.nextInt(8));
    peaks.add(region(bin.chrom(), pastEdge, Math.min(bin.chromLength(), pastEdge + 20)));
    return peaks;
  }

  private Region region(String chrom, long start, long end) {
    Strand strand = List.of(Strand.values()).get(random.nextInt(3));
    return new Region(chrom, start, end, strand, null, null, null, Map.of());
  }
}
