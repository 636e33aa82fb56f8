package org.seqshard.tools.synth;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Carries features of the ancestor over to a sample's contigs, as sorted BED6. */
final class BedText {
  /** A stretch of the haplotype, and where it starts in which contig. */
  private record Placed(Stretch stretch, int contig, long start) {}

  private record Row(int contig, long start, long end, int feature, boolean minus) {}

  private BedText() {}

  /** A feature that a rearrangement or a contig's end cuts gives one row for each part. */
  static String of(Assembly assembly, List<Stretch> features, String kind, boolean stranded) {
    NavigableMap<Long, Placed> byStart = new TreeMap<>();
    for (int contig = 0; contig < assembly.contigs().size(); contig++) {
      long start = 0;
      for (Stretch stretch : assembly.contigs().get(contig).stretches()) {
        byStart.put(stretch.from(), new Placed(stretch, contig, start));
        start += stretch.length();
      }
    }
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < features.size(); i++) {
      Stretch feature = assembly.haplotype().place(features.get(i));
      long first = Objects.requireNonNullElse(byStart.floorKey(feature.from()), feature.from());
      for (Placed placed : byStart.subMap(first, feature.to()).values()) {
        Stretch home = placed.stretch;
        long from = Math.max(feature.from(), home.from());
        long to = Math.min(feature.to(), home.to());
        long start = placed.start + (home.reversed() ? home.to() - to : from - home.from());
        if (from < to) {
          boolean minus = feature.reversed() != home.reversed();
          rows.add(new Row(placed.contig, start, start + to - from, i, minus));
        }
      }
    }
    rows.sort(Comparator.comparingInt(Row::contig).thenComparingLong(Row::start));
    var text = new StringBuilder();
    for (Row row : rows) {
      String chrom = assembly.contigs().get(row.contig).name();
      String strand = !stranded ? "." : row.minus ? "-" : "+";
      text.append(chrom).append('\t').append(row.start).append('\t').append(row.end).append('\t');
      text.append(kind).append(row.feature + 1).append("\t0\t").append(strand).append('\n');
    }
    return text.toString();
  }
}
