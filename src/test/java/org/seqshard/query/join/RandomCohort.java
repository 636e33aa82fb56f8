package org.seqshard.query.join;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bin;

/** Tiny bins, regions and hits, dense enough that every kind of edge is met in each run. */
final class RandomCohort {
  static final int FAMILIES = 40;
  static final List<String> TRACKS = List.of("gene", "peak", "variant");
  static final List<String> MOTIFS = List.of("A", "ACG", "ACGTACGTACGT");

  /** "Aa" and "BB" have the same hash code. */
  static final List<String> CHROMS = List.of("chr1", "Aa", "BB", "empty");

  final int halo;
  final List<Sample> samples = new ArrayList<>();
  private final Random random;

  record Hit(int motif, int mismatches, Region place) {}

  record Sample(
      int id, String name, List<Bin> bins, Map<String, List<Region>> tracks, List<Hit> hits) {
    Bin binAt(String chrom, long position) {
      return bins.stream()
          .filter(bin -> bin.chrom().equals(chrom) && bin.start() <= position)
          .toList()
          .getLast();
    }
  }

  RandomCohort(Random random) {
    this.random = random;
    this.halo = pick(random, List.of(0, 3, 12, 20, 70));
    int id = random.nextInt(3);
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      samples.add(sample(id));
      id += 1 + random.nextInt(3);
    }
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Sample sample(int id) {
    List<Bin> bins = new ArrayList<>();
    for (String chrom : CHROMS) {
      int length = chrom.equals("empty") ? 0 : 1 + random.nextInt(300);
      int start = 0;
      do {
        int end = Math.min(length, start + 1 + random.nextInt(40));
        bins.add(new Bin(random.nextInt(FAMILIES), bins.size(), chrom, length, start, end, false));
        start = end;
      } while (start < length);
    }
    Map<String, List<Region>> tracks = new LinkedHashMap<>();
    for (String track : TRACKS) {
      if (samples.isEmpty() || random.nextInt(5) > 0) {
        tracks.put(track, regions(bins, track));
      }
    }
    List<Hit> hits = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Bin bin = pick(random, bins);
      int motif = random.nextInt(MOTIFS.size());
      long start = random.nextLong(bin.chromLength() + 1);
      long end = start + MOTIFS.get(motif).length();
      Strand strand = Strand.ofCode(random.nextInt(2));
      var place = new Region(bin.chrom(), start, end, strand, null, null, null, Map.of());
      if (end <= bin.chromLength()) {
        hits.add(new Hit(motif, random.nextInt(3), place));
      }
    }
    return new Sample(id, "S" + id, bins, tracks, hits);
  }

  List<Region> regions(List<Bin> bins, String track) {
    int longest = track.equals("gene") ? 250 : track.equals("peak") ? 20 : 2;
    return IntStream.range(0, pick(random, List.of(0, 3, 10, 30, 150)))
        .mapToObj(_ -> region(pick(random, bins), longest))
        .toList();
  }

  private Region region(Bin bin, int longest) {
    long length = bin.chromLength();
    long start = pick(random, List.of(bin.start(), bin.end(), random.nextLong(length + 1)));
    long end = Math.min(length, start + (random.nextInt(6) == 0 ? 0 : random.nextInt(longest + 1)));
    return new Region(
        bin.chrom(),
        start,
        end,
        Strand.ofCode(random.nextInt(3)),
        random.nextBoolean() ? null : "né" + random.nextInt(4),
        random.nextBoolean() ? null : random.nextInt(3) / 2.0,
        random.nextBoolean() ? null : pick(random, List.of("", "exon")),
        random.nextBoolean() ? Map.of() : Map.of("note", "x".repeat(100 * random.nextInt(3))));
  }
}
