package org.seqshard.faults.workload;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.seqshard.faults.history.ReferenceText;
import org.seqshard.faults.history.RoughCohort;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.Lines;

/**
 * Draws queries about the text of any samples, half of them at the edges of regions. They keep to
 * the form of {@link Questions}.
 */
public final class DrawnQuestions {
  private static final String COLUMNS = "sample, chrom, chrom_start, strand, mismatches, sequence";
  private static final List<String> AMBIGUOUS = List.of("RWMDHVN", "YSMBHVN", "RSKBDVN", "YWKBDHN");
  private static final int REPEAT_LETTERS = 24;
  private static final int COUNTED_BASES = 1 << 20;
  private static final int COMMONEST = 600;

  private final SplittableRandom random;
  private final List<String> texts = new ArrayList<>();
  private final List<String> edges = new ArrayList<>();
  private final List<String> tracks;

  public DrawnQuestions(List<SampleInput> samples, SplittableRandom random) {
    this.random = random;
    tracks =
        samples.stream().flatMap(s -> s.tracks().keySet().stream()).distinct().sorted().toList();
    for (SampleInput sample : samples) {
      try (InputStream fasta = sample.fasta().open()) {
        var lines = new Lines(fasta);
        var text = new StringBuilder();
        for (String line = lines.next(); line != null; line = lines.next()) {
          text.append(line.startsWith(">") ? "N" : line.toUpperCase(Locale.ROOT));
        }
        texts.add(text.toString());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    try (var reference = new ReferenceText(samples)) {
      String sql = "SELECT sequence_at(locus, 25, 25) AS text FROM regions ORDER BY text";
      for (String text : reference.tsv(sql).lines().skip(1).toList()) {
        edges.add(text.substring(0, Math.min(text.length(), 75)));
        edges.add(text.substring(Math.max(0, text.length() - 75)));
      }
    }
  }

  public String next() {
    String matches = " FROM matches WHERE " + search("") + (coin() ? "" : " AND " + trackTest());
    String track = tracks.isEmpty() ? "" : pick(tracks);
    return switch (random.nextInt(tracks.isEmpty() ? 7 : 12)) {
      case 0, 1, 2 -> "SELECT sample, count(*) AS hits" + matches + " GROUP BY sample";
      case 3 ->
          "SELECT sample, motif, strand, mismatches, count(*) AS hits%s GROUP BY 1, 2, 3, 4"
              .formatted(matches);
      case 4, 5 -> "SELECT " + COLUMNS + matches;
      case 6 ->
          "SELECT sample, locus, sequence_at(locus, %d, %d) AS text%s"
              .formatted(random.nextInt(-3, 1500), random.nextInt(-3, 40), matches);
      case 7 ->
          "SELECT sample, %s AS test, count(*) AS hits%s GROUP BY 1, 2"
              .formatted(trackTest(), matches);
      case 8 ->
          "SELECT sample, locus, nearest(locus, '%1$s') AS found, nearest_name(locus, '%1$s', 'same') AS name%2$s"
              .formatted(track, matches);
      case 9 ->
          "SELECT m.sample, m.locus, r.name FROM matches m JOIN regions r ON %s WHERE %s AND r.track = '%s'"
              .formatted(fit("m.locus", "r.locus"), search("m."), track);
      case 10 ->
          "SELECT sample, locus, strand, name, score, type, attributes FROM regions WHERE track = '%s' AND %s"
              .formatted(track, trackTest());
      default ->
          "SELECT sample, count(*) AS hits FROM matches WHERE %s AND inside(locus, '%s') GROUP BY sample"
              .formatted(search(""), track);
    };
  }

  /** Censuses of the commonest text. They overlap, so each finds what the others left cached. */
  public Stream<String> repeats(List<String> tags) {
    Multiset<String> counts = HashMultiset.create();
    String text = texts.getFirst();
    for (int at = 0; at + REPEAT_LETTERS <= Math.min(text.length(), COUNTED_BASES); at++) {
      counts.add(text.substring(at, at + REPEAT_LETTERS));
    }
    List<String> commonest =
        Multisets.copyHighestCountFirst(counts).elementSet().stream()
            .filter(word -> word.matches("[ACGT]*"))
            .limit(COMMONEST)
            .toList();
    return Stream.generate(() -> repeatCensus(pick(commonest), tags));
  }

  private String repeatCensus(String word, List<String> tags) {
    var motif = new StringBuilder(word);
    motif.setCharAt(random.nextInt(word.length()), "ACGT".charAt(random.nextInt(4)));
    return ("SELECT sample, count(*) AS hits FROM matches WHERE motif = '%s'"
            + " AND mismatches <= %d%s%s GROUP BY sample")
        .formatted(
            motif,
            random.nextInt(1, 4),
            coin() ? "" : " AND " + trackTest(),
            tags.isEmpty() || coin() ? "" : " AND tagged(sample, '%s')".formatted(pick(tags)));
  }

  private String search(String table) {
    int kind = random.nextInt(12);
    int length =
        switch (kind) {
          case 0 -> random.nextInt(7, 12);
          case 1 -> random.nextInt(12, 24);
          case 2, 3 -> 20;
          case 4, 5 -> random.nextInt(25, 70);
          case 6 -> random.nextInt(70, 1001);
          default -> 24;
        };
    int mismatches = random.nextInt(1 + Math.min(10, length < 12 ? 0 : length / 5 - 1));
    String motifs =
        Stream.generate(() -> "'" + motif(length, mismatches) + "'")
            .limit(length > 70 || length < 12 || coin() ? 1 : random.nextInt(1, 20))
            .collect(Collectors.joining(", "));
    String more =
        switch (kind == 2 ? 0 : random.nextInt(20)) {
          case 0 ->
              " AND %spam = '%s'".formatted(table, pick(List.of("NGG", "NRG", "NNGRRT", "N")));
          case 1 -> " AND %spam5 = '%s'".formatted(table, pick(List.of("TTTV", "YN")));
          case 2 -> " AND %sstrand = '%s'".formatted(table, coin() ? "+" : "-");
          default -> "";
        };
    return "%1$smotif IN (%2$s) AND %1$smismatches <= %3$d%4$s"
        .formatted(table, motifs, mismatches, more);
  }

  /** Up to one letter more than the search allows is changed, so that near misses are tried. */
  private String motif(int length, int mismatches) {
    String text = edges.isEmpty() || coin() ? pick(texts) : pick(edges);
    text = text.length() < length ? pick(texts) : text;
    int from = random.nextInt(text.length() - length + 1);
    var motif = new StringBuilder(text.substring(from, from + length).replaceAll("[^ACGT]", "A"));
    for (int changes = random.nextInt(mismatches + 2); changes > 0; changes--) {
      motif.setCharAt(random.nextInt(length), "ACGT".charAt(random.nextInt(4)));
    }
    for (int at = random.nextInt(4) == 0 ? random.nextInt(length) : length;
        at < length;
        at += random.nextInt(1, length)) {
      String wider = AMBIGUOUS.get("ACGT".indexOf(motif.charAt(at)));
      motif.setCharAt(at, wider.charAt(random.nextInt(wider.length())));
    }
    return coin() || !motif.toString().matches("[ACGT]*")
        ? motif.toString()
        : RoughCohort.reverseComplement(motif.toString());
  }

  private String trackTest() {
    if (tracks.isEmpty()) {
      return "chrom_start > " + random.nextInt(3000);
    }
    String track = "'" + pick(tracks) + "'";
    return switch (random.nextInt(10)) {
      case 0 -> "NOT " + fit("locus", track);
      case 1 -> "(%s %s %s)".formatted(fit("locus", track), coin() ? "AND" : "OR", trackTest());
      case 2 -> "distance(locus, %s) <= %d".formatted(track, random.nextInt(400));
      default -> fit("locus", track);
    };
  }

  private String fit(String a, String b) {
    String strands = pick(List.of("", "", "", "", ", 'same'", ", 'opposite'"));
    return switch (random.nextInt(4)) {
      case 0 -> "overlapping(%s, %s%s)".formatted(a, b, strands);
      case 1 ->
          "near(%s, %s, %d%s)".formatted(a, b, random.nextInt(1 << random.nextInt(13)), strands);
      default -> "inside(%s, %s%s)".formatted(a, b, strands);
    };
  }

  private boolean coin() {
    return random.nextBoolean();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
