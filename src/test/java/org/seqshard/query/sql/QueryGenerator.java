package org.seqshard.query.sql;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random valid queries on a {@link TinyCohort}, whose answers do not depend on the order of rows.
 */
final class QueryGenerator {
  /** A table in FROM. */
  private record Table(String alias, boolean matches) {
    String column(String name) {
      return alias + "." + name;
    }
  }

  private final TinyCohort cohort;
  private final Random random;

  QueryGenerator(TinyCohort cohort, long seed) {
    this.cohort = cohort;
    this.random = new Random(seed);
  }

  String next() {
    var a = new Table("a", random.nextInt(3) > 0);
    var b = new Table("b", random.nextInt(4) == 0);
    return switch (random.nextInt(9)) {
      case 0, 1, 2 -> select(List.of(a), "%s WHERE %s".formatted(table(a), rowsOf(a)));
      case 3 ->
          select(
              List.of(a, b),
              "%s, %s WHERE %s AND %s AND %s"
                  .formatted(table(a), table(b), rowsOf(a), on(a, b), rowsOf(b)));
      case 4, 5 ->
          select(
              List.of(a, b),
              "%s %s JOIN %s ON %s%s"
                  .formatted(
                      subQuery(a),
                      pick("", "LEFT", "RIGHT", "FULL"),
                      subQuery(b),
                      on(a, b),
                      pick("", "", " WHERE " + condition(b, 0))));
      case 6 ->
          select(
              List.of(a),
              "%s WHERE %s AND %sEXISTS (SELECT 1 FROM %s WHERE %s AND %s)"
                  .formatted(table(a), rowsOf(a), pick("", "NOT "), table(b), rowsOf(b), on(a, b)));
      case 7 ->
          select(
              List.of(a, b),
              "%s JOIN %s ON %s WHERE %s AND %s AND s.attributes['site'] = 'Oslo'"
                  .formatted(
                      pick("samples s JOIN %s", "%s JOIN samples s").formatted(table(a))
                          + " ON s.sample = a.sample",
                      table(b),
                      on(a, b),
                      rowsOf(a),
                      rowsOf(b)));
      default ->
          select(
              List.of(a),
              "samples s %s JOIN %s ON s.sample = a.sample AND %s WHERE %s"
                  .formatted(
                      pick("", "LEFT"),
                      table(a),
                      rowsOf(a),
                      pick("TRUE", "s.attributes['site'] = 'Oslo'", tagged("s.sample"))));
    };
  }

  private String select(List<Table> tables, String from) {
    String keys = some(1, 3, () -> value(pick(tables)));
    return switch (random.nextInt(6)) {
      case 0 -> "SELECT %s%s FROM %s".formatted(pick("", "DISTINCT "), keys, from);
      case 1 -> "SELECT %s FROM %s".formatted(some(1, 2, () -> aggregate(tables)), from);
      case 2 ->
          "SELECT %s, %s FROM %s ORDER BY 1 DESC, 2 LIMIT 9"
              .formatted(value(pick(tables)), value(pick(tables)), from);
      default ->
          "SELECT %s, %s FROM %s GROUP BY %s%s"
              .formatted(
                  keys,
                  some(1, 2, () -> aggregate(tables)),
                  from,
                  keys,
                  pick("", "", " HAVING count(*) > 1"));
    };
  }

  private String aggregate(List<Table> tables) {
    Table table = pick(tables);
    return pick(
        "count(*)",
        "count(*)",
        "count(%s%s)".formatted(pick("", "DISTINCT "), value(table)),
        "count(*) FILTER (WHERE %s)".formatted(condition(table, 0)),
        "%s(%s)".formatted(pick("sum", "avg", "max"), number(table)),
        "covered_bases(%s)".formatted(table.column("locus")),
        "sum(overlap_length(%s, %s))"
            .formatted(tables.getFirst().column("locus"), tables.getLast().column("locus")));
  }

  private String value(Table table) {
    return pick(
        table.column("sample"),
        table.column(pick("chrom", "strand", "locus")),
        table.column(
            table.matches ? pick("motif", "sequence") : pick("track", "name", "type", "score")),
        number(table),
        pick(
            trackTest(table),
            "%s(%s, %s%s)"
                .formatted(
                    pick("distance", "nearest", "nearest_name"),
                    table.column("locus"),
                    track(),
                    strands())));
  }

  private String number(Table table) {
    return pick(
        table.column("chrom_start"),
        table.column("chrom_end") + " - " + table.column("chrom_start"),
        table.column(table.matches ? "mismatches" : "chrom_end"));
  }

  private static String table(Table table) {
    return (table.matches ? "matches " : "regions ") + table.alias;
  }

  private String subQuery(Table table) {
    return "(SELECT * FROM %s WHERE %s) %s".formatted(table(table), rowsOf(table), table.alias);
  }

  private String rowsOf(Table table) {
    String needed =
        table.matches
            ? search(table)
            : pick(
                "TRUE",
                table.column("track") + " = " + track(),
                among(table.column("track"), this::track));
    return needed + pick("", " AND " + condition(table, 2));
  }

  private String search(Table table) {
    String motif = table.column("motif");
    String mismatches = table.column("mismatches");
    return pick(
            "%s = %s AND %s %s"
                .formatted(
                    motif, motif(5), mismatches, pick("<= 1", "< 2", "= 1", "IN (0, 1)", "<= 0")),
            "%s IN (%s, %s) AND %s <= 1".formatted(motif, motif(6), motif(40), mismatches),
            "(%1$s = %2$s AND %3$s = 0 OR %1$s = %4$s AND %3$s <= 2)"
                .formatted(motif, motif(6), mismatches, motif(8)),
            "%s IN (SELECT motif FROM motifs) AND %s = 0".formatted(motif, mismatches))
        + pick(
            "",
            "",
            "",
            " AND %s = '%s'".formatted(table.column(pick("pam", "pam5")), pick("NR", "Y")));
  }

  private String condition(Table table, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return "%s(%s %s %s)"
          .formatted(
              pick("", "NOT "),
              condition(table, depth - 1),
              pick("AND", "OR"),
              condition(table, depth - 1));
    }
    return pick("", "", "NOT ")
        + pick(
            trackTest(table),
            trackTest(table),
            tagged(table.column("sample")),
            among(table.column("sample"), () -> quote(pick(TinyCohort.SAMPLES))),
            table.column("sample") + pick(" < 'S3'", " LIKE '%1'"),
            table.column(
                pick("chrom = 'chr1'", "chrom <> 'chr2'", "strand = '+'", "strand <> '-'")),
            "%s %s %d"
                .formatted(
                    number(table),
                    pick("<", "<=", ">", ">=", "<>"),
                    random.nextInt(pick(List.of(3, 60, 1500)))),
            table.matches
                ? table.column(pick("sequence LIKE '%G'", "motif <> 'ACGTA'"))
                : pick(
                    among(table.column("name"), () -> quote("G" + random.nextInt(8))),
                    among(table.column("track"), this::track),
                    table.column(
                        pick(
                            "type = 'gene'",
                            "name IS NULL",
                            "score > 4",
                            "attributes['biotype'] = 'rna'"))));
  }

  private String on(Table a, Table b) {
    String fit =
        random.nextBoolean()
            ? fit(a.column("locus"), b.column("locus"))
            : fit(b.column("locus"), a.column("locus"));
    return fit
        + pick(
            "",
            "",
            "",
            " AND a.sample = b.sample",
            " AND a.strand <> b.strand",
            " AND " + condition(a, 0));
  }

  private String trackTest(Table table) {
    return fit(table.column("locus"), track());
  }

  private String fit(String a, String b) {
    return pick(
        "%s(%s, %s%s)".formatted(pick("inside", "overlapping"), a, b, strands()),
        "near(%s, %s, %s%s)".formatted(a, b, pick("0", "7", "60", "400"), strands()));
  }

  private String strands() {
    return pick("", "", "", ", 'same'", ", 'opposite'");
  }

  private String tagged(String sample) {
    return "tagged(%s, %s)".formatted(sample, some(1, 2, () -> quote(pick(TinyCohort.TAGS))));
  }

  private String among(String column, Supplier<String> value) {
    return "%s %s (%s)".formatted(column, pick("IN", "IN", "NOT IN"), some(1, 3, value));
  }

  private String motif(int letters) {
    return quote(cohort.motif(random, letters));
  }

  private String track() {
    return quote(pick(TinyCohort.TRACKS));
  }

  private static String quote(String text) {
    return "'" + text + "'";
  }

  private String some(int least, int most, Supplier<String> item) {
    return Stream.generate(item)
        .limit(random.nextInt(least, most + 1))
        .distinct()
        .collect(Collectors.joining(", "));
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
