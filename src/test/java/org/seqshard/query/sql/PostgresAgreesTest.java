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
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  private static final Pattern TWO_LOCI =
      Pattern.compile("(inside|overlapping|near)(?=\\([\\w.]+, [\\w.]+locus)");

  /** Words of a refusal, and what a query must hold to earn it. */
  private static final Map<String, String> REFUSALS =
      Map.of(
          "subqueries make a plan of over", "(\\(SELECT .*){4}",
          "ROLLUP", "ROLLUP",
          "need a frame that holds", "first_value",
          "name before each column", "\\(SELECT ");

  private final Random random = new Random(SEED);
  private final Reference reference =
      new Reference(
          List.of(sample("A", "gene", "peak"), sample("B", "gene", "peak"), sample("C", "gene")));

  @Test
  void generatedQueriesAgree(@TempDir Path folder) throws IOException {
    var generator = new StandardQueries(random, false);
    List<String> queries = Stream.generate(generator::next).limit(QUERIES).toList();
    List<String> faults = new ArrayList<>();
    int compared = 0;
    try (var postgres = new Postgres(folder)) {
      postgres.script(tables());
      List<Optional<List<String>>> theirs = answers(postgres, queries);
      for (int i = 0; i < QUERIES; i++) {
        String query = queries.get(i);
        if (theirs.get(i).isEmpty()) {
          continue;
        }
        List<String> expected = theirs.get(i).orElseThrow();
        try {
          List<String> ours =
              alike(
                  Answers.lines(
                      Answers.PUSHED, query, new ScanInterpreter(reference).shuffling(i)));
          compared++;
          if (!ours.equals(expected)) {
            faults.add("%s%n  gave %s%n  for  %s".formatted(query, ours, expected));
          }
        } catch (SeqshardException e) {
          System.out.println(query + "\n  refused: " + e.getMessage());
          boolean right =
              e.getMessage().contains("never meet")
                  ? answers(postgres, withLociApart(query)).contains(theirs.get(i))
                  : isDocumented(e, query);
          if (!right) {
            faults.add(query + "\n  failed: " + e.getMessage());
          }
        }
      }
    }
    System.out.printf("Compared %d answers of %d.%n", compared, QUERIES);
    faults.sort(Comparator.comparingInt(String::length));
    assertEquals("", String.join("\n", faults));
    assertTrue(compared > QUERIES * 0.8, "too many were refused");
  }

  /** A query may pass over a failure only if no value in its place would change the answer. */
  @Test
  void noAnswerRestsOnAFailure(@TempDir Path folder) throws IOException {
    var generator = new StandardQueries(random, true);
    List<String> queries =
        Stream.generate(generator::next)
            .filter(StandardQueries.FAILING.asPredicate())
            .limit(QUERIES)
            .toList();
    List<String> faults = new ArrayList<>();
    int answered = 0;
    try (var postgres = new Postgres(folder)) {
      postgres.script(tables());
      List<List<Optional<List<String>>>> theirs = new ArrayList<>();
      for (String value : List.of("-99", "1", "99")) {
        String mended = "(CASE WHEN $1 = $2 THEN %s ELSE $0 END)".formatted(value);
        theirs.add(
            answers(
                postgres,
                queries.stream()
                    .map(query -> StandardQueries.FAILING.matcher(query).replaceAll(mended))
                    .toList()));
      }
      for (int i = 0; i < QUERIES; i++) {
        String query = queries.get(i);
        try {
          List<String> ours =
              alike(
                  Answers.lines(
                      Answers.PUSHED, query, new ScanInterpreter(reference).shuffling(i)));
          answered++;
          for (var all : theirs) {
            if (!all.get(i).orElse(ours).equals(ours)) {
              faults.add("%s%n  gave %s%n  for  %s".formatted(query, ours, all.get(i)));
              break;
            }
          }
        } catch (SeqshardException e) {
          if (theirs.getFirst().get(i).isPresent()
              && !e.getMessage().contains("divides by zero")
              && !e.getMessage().contains("never meet")
              && !isDocumented(e, query)) {
            faults.add(query + "\n  failed: " + e.getMessage());
          }
        }
      }
    }
    System.out.printf("Answered %d of %d.%n", answered, QUERIES);
    faults.sort(Comparator.comparingInt(String::length));
    assertEquals("", String.join("\n", faults));
    assertTrue(answered > QUERIES * 0.3, "too many failed");
  }

  /** Empty for a query that fails. */
  private static List<Optional<List<String>>> answers(Postgres postgres, List<String> queries)
      throws IOException {
    String script = queries.stream().map(q -> q + ";\n\\echo :ERROR;\n").collect(joining());
    return Splitter.on(";\n")
        .splitToStream(postgres.script(script))
        .limit(queries.size())
        .map(answer -> answer.lines().toList())
        .map(
            lines ->
                Optional.of(alike(lines.subList(0, lines.size() - 1)))
                    .filter(_ -> lines.getLast().equals("false")))
        .toList();
  }

  /**
   * The query with each comparison of two loci in turn made never true. If the loci of one never
   * meet, that changes no row.
   */
  private static List<String> withLociApart(String query) {
    return TWO_LOCI
        .matcher(query)
        .results()
        .map(call -> query.substring(0, call.start()) + "never" + query.substring(call.end()))
        .toList();
  }

  /** The refusals that the manual gives for queries of these kinds. */
  private static boolean isDocumented(SeqshardException refusal, String query) {
    return refusal.code().httpStatus() < 500
        && REFUSALS.entrySet().stream()
            .anyMatch(
                kind ->
                    refusal.getMessage().contains(kind.getKey())
                        && Pattern.compile(kind.getValue()).matcher(query).find());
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
