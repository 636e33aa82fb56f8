package org.seqshard.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.tools.reference.Reference;

/**
 * Generated queries get PostgreSQL's answer or a refusal. The cluster and the reference both run on
 * Calcite, so comparing those two cannot show its faults.
 */
class PostgresAgreesTest {
  private static final int QUERIES = Integer.getInteger("postgres.queries", 80);
  private static final long SEED = Long.getLong("postgres.seed", 1);
  private static final String PLACE = "sample, chrom, chrom_start, chrom_end, strand, ";

  private final Random random = new Random(SEED);
  private final Reference reference =
      new Reference(
          List.of(sample("A", "gene", "peak"), sample("B", "gene", "peak"), sample("C", "gene")));

  @Test
  void generatedQueriesAgree(@TempDir Path folder) throws IOException {
    var generator = new StandardQueries(random);
    List<String> queries = Stream.generate(generator::next).limit(QUERIES).toList();
    List<String> theirs;
    try (var postgres = new Postgres(folder)) {
      postgres.script(tables());
      String script = queries.stream().map(q -> q + ";\n\\echo :ERROR;\n").collect(joining());
      theirs = Splitter.on(";\n").splitToList(postgres.script(script));
    }
    List<String> faults = new ArrayList<>();
    int compared = 0;
    for (int i = 0; i < QUERIES; i++) {
      List<String> lines = theirs.get(i).lines().toList();
      try {
        if (lines.getLast().equals("false")) {
          List<String> expected = alike(lines.subList(0, lines.size() - 1));
          List<String> ours =
              alike(
                  Answers.lines(
                      Answers.PUSHED, queries.get(i), new ScanInterpreter(reference).shuffling(i)));
          compared++;
          if (!ours.equals(expected)) {
            faults.add("%s%n  gave %s%n  for  %s".formatted(queries.get(i), ours, expected));
          }
        }
      } catch (SeqshardException e) {
        System.out.println(queries.get(i) + "\n  refused: " + e.getMessage());
        if (e.code().httpStatus() >= 500
            || e.getMessage().contains("name its motifs")
            || !isDocumented(e)) {
          faults.add(queries.get(i) + "\n  failed: " + e.getMessage());
        }
      }
    }
    System.out.printf("Compared %d answers of %d.%n", compared, QUERIES);
    faults.sort(Comparator.comparingInt(String::length));
    assertEquals("", String.join("\n", faults));
    assertTrue(compared > QUERIES * 0.8, "too many were refused");
  }

  /** The refusals that the manual gives for queries of these kinds. */
  private static boolean isDocumented(SeqshardException refusal) {
    return refusal.code() == ErrorCode.TOO_LARGE
        || Stream.of(
                "never meet",
                "ROLLUP",
                "need a frame that holds",
                "name before each column",
                "'sample' is ambiguous")
            .anyMatch(refusal.getMessage()::contains);
  }

  /** Sorted, with one spelling of each truth and number. */
  private static List<String> alike(List<String> rows) {
    return rows.stream()
        .map(
            row ->
                Splitter.on(' ')
                    .splitToStream(row)
                    .map(PostgresAgreesTest::alike)
                    .collect(joining(" ")))
        .sorted()
        .toList();
  }

  private static String alike(String value) {
    Double number = Doubles.tryParse(value);
    if (number != null) {
      return Float.toString(Math.abs(number) < 1e-9 ? 0 : number.floatValue());
    }
    return Map.of("t", "true", "f", "false").getOrDefault(value, value);
  }

  private String tables() throws IOException {
    return Resources.toString(Resources.getResource(getClass(), "postgres.sql"), UTF_8)
        + copy("samples", "sample, contigs, bases", "TRUE")
        + copy("regions", PLACE + "track, name, score", "TRUE")
        + copy("matches", PLACE + "motif, mismatches", "motif = 'ACGT' AND mismatches <= 1")
        + "UPDATE regions SET locus = (sample, chrom, chrom_start, chrom_end);"
        + "UPDATE matches SET locus = (sample, chrom, chrom_start, chrom_end);";
  }

  private String copy(String table, String columns, String condition) {
    String query = "SELECT %s FROM %s WHERE %s".formatted(columns, table, condition);
    return "COPY %s (%s) FROM stdin (DELIMITER ' ', NULL 'null');%n%s%n\\.%n"
        .formatted(
            table, columns, String.join("\n", Answers.lines(Answers.UNPUSHED, query, reference)));
  }

  /** Few and short, so that values repeat, are NULL and meet in every way. */
  private SampleInput sample(String name, String... tracks) {
    String fasta = ">c1\nACGT%s\n>c2\nACGA%s\n".formatted(letters(), letters());
    Map<String, TrackInput> beds = new HashMap<>();
    for (String track : tracks) {
      var bed = new StringBuilder();
      for (int i = 0; i < 4; i++) {
        int start = random.nextInt(12);
        bed.append("c%d\t%d\t%d".formatted(1 + i % 2, start, start + random.nextInt(12)));
        if (track.equals("gene")) {
          bed.append(
              "\tg%d\t%s\t%c"
                  .formatted(random.nextInt(3), random.nextInt(6) / 2.0, "+-".charAt(i / 2)));
        }
        bed.append('\n');
      }
      beds.put(
          track, new TrackInput(InputFile.ofText("t.bed", bed.toString()), RegionOptions.DEFAULT));
    }
    return new SampleInput(name, List.of(), Map.of(), InputFile.ofText("t.fa", fasta), beds);
  }

  private String letters() {
    return random
        .ints(random.nextInt(20, 26), 0, 4)
        .mapToObj(i -> "" + "ACGT".charAt(i))
        .collect(joining());
  }
}
