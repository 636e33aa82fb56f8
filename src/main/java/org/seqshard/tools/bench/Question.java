package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.seqshard.formats.sheet.SampleInput;

/** A query whose rows start with a sample's name, and add up to one figure for each sample. */
public sealed interface Question {
  /** What {@link #text} gives. */
  Pattern TEXT =
      Pattern.compile(
          "(anywhere|promoter|gene|peak) \\d [ACGT]{1,31}(,[ACGT]{1,31})*+|(peaks|letters) gene\\d+");

  String sql();

  /** For a file of counts. */
  String text();

  /** Questions of the same pass are worked out in one reading of a sample. */
  String pass();

  /** The right figures of a sample, for questions of this one's pass. */
  long[] figures(SampleInput sample, List<Question> questions) throws IOException;

  /** What a row adds to its sample's figure, given its other cells. A listing is hashed. */
  default long figure(String cells) {
    return Hashing.crc32().hashString(cells, US_ASCII).padToLong();
  }

  /** Takes what matches {@link #TEXT}. */
  static Question parse(String text) {
    List<String> words = Splitter.on(' ').splitToList(text);
    return switch (words.getFirst()) {
      case "peaks" -> new PeaksNear(words.get(1));
      case "letters" -> new PromoterLetters(words.get(1));
      default ->
          new Hits(
              words.get(0),
              Integer.parseInt(words.get(1)),
              Splitter.on(',').splitToList(words.get(2)));
    };
  }

  /** The hits of some different motifs, all of one length, inside a track or anywhere. */
  record Hits(String track, int mismatches, List<String> motifs) implements Question {
    static final String ANYWHERE = "anywhere";

    private String rows() {
      String which = "'" + String.join("', '", motifs) + "'";
      return " FROM matches WHERE motif "
          + (motifs.size() == 1 ? "= " + which : "IN (" + which + ")")
          + " AND mismatches <= "
          + mismatches
          + (track.equals(ANYWHERE) ? "" : " AND inside(locus, '" + track + "')");
    }

    @Override
    public String sql() {
      return "SELECT sample, count(*)" + rows() + " GROUP BY sample";
    }

    /** A row for each hit in these samples. */
    String listing(List<String> samples) {
      return "SELECT sample, chrom, chrom_start%s AND sample IN ('%s')"
          .formatted(rows(), String.join("', '", samples));
    }

    @Override
    public String text() {
      return track + " " + mismatches + " " + String.join(",", motifs);
    }

    @Override
    public String pass() {
      return track + " " + mismatches + " " + motifs.getFirst().length();
    }

    @Override
    public long figure(String cells) {
      return Long.parseLong(cells);
    }

    @Override
    public long[] figures(SampleInput sample, List<Question> questions) throws IOException {
      return CensusCounter.count(sample, questions.stream().map(Hits.class::cast).toList());
    }
  }

  /** Every sample's peaks within 5 kb of its gene of this name. */
  record PeaksNear(String gene) implements Question {
    static final int DISTANCE = 5000;

    @Override
    public String sql() {
      return "SELECT p.sample, p.chrom, p.chrom_start, p.chrom_end FROM regions g JOIN regions p"
          + " ON near(p.locus, g.locus, %d)".formatted(DISTANCE)
          + " WHERE g.track = 'gene' AND g.name = '%s' AND p.track = 'peak'".formatted(gene);
    }

    @Override
    public String text() {
      return pass() + " " + gene;
    }

    @Override
    public String pass() {
      return "peaks";
    }

    @Override
    public long[] figures(SampleInput sample, List<Question> questions) throws IOException {
      return GeneRows.peaks(sample, questions.stream().map(PeaksNear.class::cast).toList());
    }
  }

  /** The text of this gene's promoter in every sample. */
  record PromoterLetters(String gene) implements Question {
    @Override
    public String sql() {
      return "SELECT sample, sequence_at(locus) FROM regions"
          + " WHERE track = 'promoter' AND name = '%s'".formatted(gene);
    }

    @Override
    public String text() {
      return pass() + " " + gene;
    }

    @Override
    public String pass() {
      return "letters";
    }

    @Override
    public long[] figures(SampleInput sample, List<Question> questions) throws IOException {
      return GeneRows.letters(sample, questions.stream().map(PromoterLetters.class::cast).toList());
    }
  }
}
