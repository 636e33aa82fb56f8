package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Scan;

/** Answers a scan of matches letter by letter from the genomes themselves. */
record BruteForce(LoadedRanges loaded, Scan scan) {
  private static final Map<Character, String> BASES =
      Map.of('A', "A", 'C', "C", 'G', "G", 'T', "T", 'R', "AG", 'Y', "CT", 'B', "CGT", 'N', "ACGT");

  private record Hit(
      long motif,
      int sample,
      String chrom,
      long start,
      Strand strand,
      long mismatches,
      String sequence) {
    long end() {
      return start + sequence.length();
    }

    Object get(Field field) {
      return switch (field) {
        case MOTIF -> motif;
        case SAMPLE -> (long) sample;
        case CHROM -> chrom;
        case CHROM_START -> start;
        case CHROM_END -> end();
        case STRAND -> strand.symbol();
        case MISMATCHES -> mismatches;
        default -> sequence;
      };
    }
  }

  /** The outputs of every row, before any grouping. A join's right side gives only its start. */
  List<List<Object>> rows() {
    List<List<Object>> rows = new ArrayList<>();
    for (Hit hit : hits()) {
      if (!holds(scan.getLeft().getFilter(), hit)) {
        continue;
      }
      List<Long> rightStarts = List.of(0L);
      if (scan.hasJoin()) {
        String track = scan.getJoin().getRight().getRegions().getTracks(0);
        rightStarts =
            fitting(hit, track, scan.getJoin().getFit()).stream().map(Region::start).toList();
      }
      for (Long right : rightStarts) {
        rows.add(
            scan.getOutputsList().stream()
                .map(o -> o.getRight() ? right : hit.get(o.getField()))
                .toList());
      }
    }
    return rows;
  }

  private List<Hit> hits() {
    List<Hit> hits = new ArrayList<>();
    BitSet samples = Dataset.toIds(scan.getSamples());
    for (int sample : samples.stream().toArray()) {
      loaded
          .genomes
          .get(sample)
          .contigs()
          .forEach(
              (chrom, letters) -> {
                find(sample, chrom, Strand.PLUS, letters, hits);
                find(sample, chrom, Strand.MINUS, RandomGenomes.reverseComplement(letters), hits);
              });
    }
    return hits;
  }

  private void find(int sample, String chrom, Strand strand, String text, List<Hit> hits) {
    MatchSource source = scan.getLeft().getMatches();
    String before = source.getPam5();
    for (int m = 0; m < source.getMotifsCount(); m++) {
      String motif = source.getMotifs(m);
      int last = text.length() - motif.length() - source.getPam3().length();
      for (int at = before.length(); at <= last; at++) {
        int end = at + motif.length();
        int mismatches = mismatches(motif, text, at);
        if (mismatches <= source.getMaxMismatches()
            && mismatches(before, text, at - before.length()) == 0
            && mismatches(source.getPam3(), text, end) == 0) {
          long start = strand == Strand.PLUS ? at : text.length() - end;
          hits.add(new Hit(m, sample, chrom, start, strand, mismatches, text.substring(at, end)));
        }
      }
    }
  }

  private int mismatches(String letters, String text, int at) {
    int bound = scan.getLeft().getMatches().getMaxMismatches();
    int mismatches = 0;
    for (int i = 0; i < letters.length() && mismatches <= bound; i++) {
      char base = text.charAt(at + i);
      mismatches +=
          base == 'N' ? bound + 1 : BASES.get(letters.charAt(i)).indexOf(base) < 0 ? 1 : 0;
    }
    return mismatches;
  }

  private boolean holds(Filter filter, Hit hit) {
    return switch (filter.getConditionCase()) {
      case ALL -> filter.getAll().getFiltersList().stream().allMatch(part -> holds(part, hit));
      case ANY -> filter.getAny().getFiltersList().stream().anyMatch(part -> holds(part, hit));
      case NOT -> !holds(filter.getNot(), hit);
      case TRACK_TEST ->
          !fitting(hit, filter.getTrackTest().getTrack(), filter.getTrackTest().getFit()).isEmpty();
      case TEXT_IN ->
          filter
              .getTextIn()
              .getValuesList()
              .contains((String) hit.get(filter.getTextIn().getField()));
      case BETWEEN -> {
        long value = (Long) hit.get(filter.getBetween().getField());
        yield filter.getBetween().getMin() <= value && value <= filter.getBetween().getMax();
      }
      case SAMPLE_IN -> Dataset.toIds(filter.getSampleIn()).get(hit.sample);
      case CONDITION_NOT_SET -> true;
    };
  }

  private List<Region> fitting(Hit hit, String name, Fit fit) {
    return loaded.tracks.stream()
        .filter(track -> track.sample() == hit.sample && track.name().equals(name))
        .flatMap(track -> track.regions().stream())
        .filter(region -> region.chrom().equals(hit.chrom) && fits(hit, region, fit))
        .toList();
  }

  private static boolean fits(Hit a, Region b, Fit fit) {
    boolean strandsFit =
        fit.getStrands() == Fit.Strands.ANY
            || (b.strand() != Strand.NONE
                && (a.strand == b.strand()) == (fit.getStrands() == Fit.Strands.SAME));
    return strandsFit
        && switch (fit.getRelation()) {
          case INSIDE -> b.start() <= a.start && a.end() <= b.end();
          case CONTAINS -> a.start <= b.start() && b.end() <= a.end();
          case OVERLAPPING -> a.start < b.end() && b.start() < a.end();
          default ->
              Math.max(0, Math.max(a.start - b.end(), b.start() - a.end())) <= fit.getDistance();
        };
  }
}
