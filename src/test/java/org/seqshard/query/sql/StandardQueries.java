package org.seqshard.query.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random typed queries that mean the same to PostgreSQL, and whose answers do not depend on the
 * order of rows. Where {@link QueryGenerator} varies what scans take, this varies the SQL above.
 */
final class StandardQueries {
  private enum Type {
    INTEGER,
    REAL,
    TEXT,
    LOCUS
  }

  private record Value(String sql, Type type) {}

  /** A FROM, what it needs in WHERE, and its columns. */
  private record From(String sql, String where, List<Value> columns) {}

  private static final List<Type> PLAIN = List.of(Type.INTEGER, Type.REAL, Type.TEXT);
  private static final String PLACE = "sample:2 chrom:2 strand:2 chrom_start:0 chrom_end:0 locus:3";
  private static final String INFINITY = "CAST('Infinity' AS DOUBLE PRECISION)";
  private static final String SEARCH = "%1$smotif = 'ACGT' AND %1$smismatches <= 1";

  /** Nothing guards it, and it fails for one of its column's values. */
  static final Pattern FAILING = Pattern.compile("\\(13 / \\(([\\w.]+) - (\\d)\\)\\)");

  private final Random random;
  private final boolean mayFail;
  private int aliases;

  /** Whether the query has a WITH table for its selects to read. */
  private boolean hasWith;

  StandardQueries(Random random, boolean mayFail) {
    this.mayFail = mayFail;
    this.random = random;
  }

  String next() {
    aliases = 0;
    hasWith = false;
    if (random.nextInt(5) > 0) {
      return query();
    }
    String with =
        "WITH w AS (%s) ".formatted(pick(() -> select(PLAIN, List.of(), 1), () -> limited(1)));
    hasWith = true;
    return with + query();
  }

  /** Rows that tie on all their columns are alike, so it does not matter which are kept. */
  private String limited(int depth) {
    String order = " ORDER BY " + pick("1, 2, 3", "2 DESC, 3, 1", "3 NULLS FIRST, 1 DESC, 2");
    String query =
        select(PLAIN, List.of(), depth)
            + order
            + pick("", " LIMIT 5", " OFFSET 1", " LIMIT 6 OFFSET 2");
    for (int outer = random.nextInt(3); outer > 0; outer--) {
      query =
          "SELECT * FROM (%s) t%d%s"
              .formatted(query, aliases++, pick(" LIMIT 4", " OFFSET 2", " LIMIT 3 OFFSET 1"));
    }
    return query;
  }

  /** The same whichever rows the WITH takes, as long as all its readers see the same ones. */
  private String openChoice() {
    String rows =
        pick(
                "SELECT * FROM (%s) t LIMIT 3",
                "SELECT * FROM (%s) t ORDER BY v0 LIMIT 3",
                "SELECT *, row_number() OVER (ORDER BY v1) AS n FROM (%s) t",
                "SELECT v0, string_agg(v2, '/') AS n FROM (%s) t GROUP BY v0")
            .formatted(select(PLAIN, List.of(), 1));
    return "WITH c AS (%s) SELECT count(*) FROM (SELECT * FROM c EXCEPT SELECT * FROM c) d"
        .formatted(rows);
  }

  private String query() {
    if (!hasWith && random.nextInt(25) == 0) {
      return openChoice();
    }
    List<Type> types = Stream.generate(() -> pick(PLAIN)).limit(random.nextInt(1, 4)).toList();
    String query = select(types, List.of(), 2);
    return switch (random.nextInt(8)) {
      case 0 ->
          "(%s) %s (%s)"
              .formatted(
                  query,
                  pick("UNION", "UNION ALL", "EXCEPT", "INTERSECT"),
                  select(types, List.of(), 1));
      case 1 ->
          IntStream.rangeClosed(1, types.size())
              .mapToObj(column -> column + pick("", " DESC", " NULLS FIRST"))
              .collect(joining(", ", query + " ORDER BY ", " LIMIT 4 OFFSET 1"));
      default -> query;
    };
  }

  private String select(List<Type> types, List<Value> outer, int depth) {
    From from = from(depth);
    // A failure travels in another way where only a key ties the subquery to its outer row.
    boolean keyed = mayFail && has(Type.INTEGER, outer) && random.nextInt(4) > 0;
    List<Value> scope = keyed ? from.columns : both(from.columns, outer);
    String rest =
        " FROM %s WHERE %s AND %s"
            .formatted(from.sql, from.where, pick(() -> "TRUE", () -> condition(scope, depth)));
    if (keyed) {
      Type key = pick(PLAIN);
      rest += " AND %s = %s".formatted(column(key, from.columns), column(key, outer));
    }
    List<Value> visible = scope;
    int kind = random.nextInt(6);
    if (kind < 2) {
      List<Value> plain = from.columns.stream().filter(c -> c.type != Type.LOCUS).toList();
      List<Value> keys = Stream.generate(() -> pick(plain)).limit(random.nextInt(3)).toList();
      visible = both(keys, PLAIN.stream().map(type -> aggregate(type, from.columns)).toList());
      visible = both(visible, (outer.isEmpty() || keyed) ? List.of() : List.of(pick(outer)));
      if (!keys.isEmpty()) {
        String list = keys.stream().map(Value::sql).collect(joining(", "));
        rest += pick(" GROUP BY %s", " GROUP BY %s", " GROUP BY ROLLUP(%s)").formatted(list);
      }
      rest +=
          " HAVING count(*) >= %d AND %s"
              .formatted(
                  random.nextInt(2),
                  random.nextBoolean()
                      ? "TRUE"
                      : condition(visible, rest.contains("ROLLUP") ? 0 : depth));
    } else if (kind == 2) {
      List<String> named = new ArrayList<>();
      visible =
          both(
              List.of(pick(scope)),
              PLAIN.stream().map(type -> window(type, from.columns, named)).toList());
      rest += named.isEmpty() ? "" : " WINDOW " + String.join(", ", named);
    }
    List<String> items = new ArrayList<>();
    for (Type type : types) {
      items.add(value(type, visible, kind < 3 ? 0 : depth) + " AS v" + items.size());
    }
    return pick("SELECT ", "SELECT ", "SELECT DISTINCT ") + String.join(", ", items) + rest;
  }

  private From from(int depth) {
    From left = table(depth);
    if (depth == 0 || random.nextBoolean()) {
      // Without their table's name, its columns are called as the select list's aliases are.
      return left.columns.getFirst().sql.endsWith(".v0") && random.nextBoolean()
          ? new From(
              left.sql,
              left.where,
              PLAIN.stream().map(type -> new Value("v" + PLAIN.indexOf(type), type)).toList())
          : left;
    }
    From join = join(left, table(depth - 1));
    if (random.nextInt(6) > 0) {
      return join;
    }
    From first = table("(VALUES (1), (4))", "t%d".formatted(aliases++), "TRUE", "k:0");
    if (random.nextInt(3) == 0) {
      String lateral =
          "LATERAL (SELECT * FROM regions WHERE chrom_start > %s)"
              .formatted(first.columns.getFirst().sql);
      join = join(table(lateral, "t" + aliases++, "TRUE", PLACE + " name:2 score:1"), table(0));
    }
    return new From(first.sql + "(k), " + join.sql, join.where, both(first.columns, join.columns));
  }

  private From join(From left, From right) {
    String kind = pick("", "", "LEFT", "RIGHT", "FULL");
    String tables = "%s %s JOIN %s".formatted(left.sql, kind, right.sql);
    String where = left.where + " AND " + right.where;
    List<Value> columns = both(left.columns, right.columns);
    if (random.nextInt(3) == 0
        && Stream.of(left, right)
            .allMatch(side -> side.columns.getFirst().sql.endsWith(".sample"))) {
      List<Value> shared = Collections.nCopies(5, new Value("sample", Type.TEXT));
      return new From(tables + " USING (sample)", where, both(shared, columns));
    }
    Type key = pick(PLAIN);
    String on = column(key, left.columns) + " = " + column(key, right.columns);
    if (!kind.equals("FULL")
        && has(Type.LOCUS, left.columns)
        && has(Type.LOCUS, right.columns)
        && random.nextBoolean()) {
      on = fit(left.columns, right.columns);
    }
    return new From(
        tables + " ON " + on + pick(() -> "", () -> " AND " + condition(columns, 0)),
        where,
        columns);
  }

  private From table(int depth) {
    String alias = "t" + aliases++;
    if (hasWith && random.nextBoolean()) {
      return table("w", alias, "TRUE", "v0:0 v1:1 v2:2");
    }
    return switch (random.nextInt(depth > 0 ? 10 : 8)) {
      case 0 -> table("samples", alias, "TRUE", "sample:2 contigs:0 bases:0");
      case 1 -> table("matches", alias, SEARCH.formatted(alias + "."), PLACE + " mismatches:0");
      case 2 ->
          table(
              "(SELECT * FROM matches WHERE " + SEARCH.formatted("") + ")",
              alias,
              "TRUE",
              PLACE + " mismatches:0");
      case 5 ->
          table(
              pick(
                  "(SELECT * FROM regions WHERE track = 'peak' AND 2 / (position(sample IN 'CAB') - 1) > 1)",
                  "(SELECT * FROM regions WHERE sample || '.' <> 'B.' AND chrom || '.' LIKE '_1.')",
                  "regions"),
              alias,
              "TRUE",
              PLACE + " name:2 score:1");
      case 6 ->
          table(
              "(SELECT * FROM regions WHERE chrom_start NOT IN (4, 99) AND 24 / (chrom_start - 4) < 9)",
              alias,
              "TRUE",
              PLACE + " name:2 score:1");
      case 7 ->
          table(
              "(SELECT chrom_start AS v0, CASE strand WHEN '+' THEN (score - 1) * %s ELSE score END AS v1, name AS v2 FROM regions)"
                  .formatted(INFINITY),
              alias,
              "TRUE",
              "v0:0 v1:1 v2:2");
      case 8 -> table("(" + limited(depth - 1) + ")", alias, "TRUE", "v0:0 v1:1 v2:2");
      case 9 ->
          table("(" + select(PLAIN, List.of(), depth - 1) + ")", alias, "TRUE", "v0:0 v1:1 v2:2");
      default -> table("regions", alias, "TRUE", PLACE + " name:2 score:1");
    };
  }

  /** The columns are each a name, a colon and the number of a type. */
  private static From table(String table, String alias, String where, String columns) {
    List<Value> values =
        Splitter.on(' ').withKeyValueSeparator(':').split(columns).entrySet().stream()
            .map(
                c ->
                    new Value(
                        alias + "." + c.getKey(), Type.values()[Integer.parseInt(c.getValue())]))
            .toList();
    return new From(table + " " + alias, where, values);
  }

  /** PostgreSQL would make decimals of some of these, which divide in another way. */
  private Value aggregate(Type type, List<Value> rows) {
    String x = column(type, rows);
    String any = column(pick(PLAIN), rows);
    String number = column(pick(List.of(Type.INTEGER, Type.REAL)), rows);
    // Between an infinity and another value, PostgreSQL's percentiles are NaN.
    String finite = "CASE WHEN abs(%1$s) < 1e300 THEN %1$s END".formatted(number);
    String call =
        switch (type) {
          case INTEGER ->
              pick(
                      "count(*)",
                      "count(%2$s)",
                      "count(DISTINCT %2$s)",
                      "sum(%s)",
                      "sum(DISTINCT %s)",
                      "sum(12 / (%1$s - 2)) FILTER (WHERE %1$s <> 2)",
                      "max(%s)")
                  .formatted(x, any);
          case REAL ->
              pick(
                      "sum(%s)",
                      "avg(%2$s)",
                      "min(%s)",
                      "var_samp(%2$s)",
                      "max(%s)",
                      "median(%3$s)",
                      "median(DISTINCT %3$s)",
                      "corr(%s, %3$s)",
                      "percentile_cont(0.25) WITHIN GROUP (ORDER BY %3$s)",
                      "percentile_cont(0.875) WITHIN GROUP (ORDER BY %3$s DESC)")
                  .formatted(x, number, finite);
          default -> pick("min(%s)", "max(%s)", "string_agg(%s, '/' ORDER BY %1$s)").formatted(x);
        };
    boolean filtered =
        random.nextInt(3) == 0 && !call.startsWith("string_agg") && !call.contains("FILTER");
    call += filtered ? " FILTER (WHERE " + condition(rows, 0) + ")" : "";
    // DISTINCT would tell PostgreSQL's last digits apart.
    return cast(type == Type.REAL ? "floor(" + call + " * 1024 + 0.37) / 1024" : call, type);
  }

  /** May add to the windows that the select must name. */
  private Value window(Type type, List<Value> rows, List<String> named) {
    String x = column(type, rows);
    String order = "ORDER BY " + x + pick("", " DESC");
    String call =
        pick(
            type == Type.INTEGER
                ? List.of("rank()", "dense_rank()", "count(%s)", "sum(%s)")
                : List.of("min(%s)", "max(%s)", "first_value(%s)"));
    String partition = pick("", "PARTITION BY " + column(pick(PLAIN), rows) + " ");
    String frame =
        call.contains("rank")
            ? ""
            : pick("", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", " RANGE CURRENT ROW");
    List<String> parts = List.of(partition, order, frame);
    String window = String.join("", parts);
    int inName = random.nextInt(-2, 3);
    if (inName >= 0) {
      String name = "w" + named.size();
      named.add("%s AS (%s)".formatted(name, String.join("", parts.subList(0, inName))));
      window = name + " " + String.join("", parts.subList(inName, parts.size()));
    }
    String over = "%s OVER (%s)".formatted(call.formatted(x), window);
    return cast(
        type == Type.INTEGER
            ? pick("%s", "CASE WHEN %s IN (1, 3) THEN 1 END").formatted(over)
            : over,
        type);
  }

  private static Value cast(String sql, Type type) {
    String name = type == Type.INTEGER ? "BIGINT" : "DOUBLE PRECISION";
    return new Value(type == Type.TEXT ? sql : "CAST(%s AS %s)".formatted(sql, name), type);
  }

  private String value(Type type, List<Value> scope, int depth) {
    String a = column(type, scope);
    if (mayFail && type == Type.INTEGER && random.nextInt(3) == 0) {
      return failing(a);
    }
    String b = pick(column(type, scope), literal(type));
    return switch (random.nextInt(depth > 0 ? 11 : 10)) {
      case 0 -> "%s(%s, %s)".formatted(pick("coalesce", "nullif", "greatest", "least"), a, b);
      case 1 ->
          "CASE WHEN %s THEN %s%s END"
              .formatted(condition(scope, depth - 1), a, pick("", " ELSE " + b));
      case 2, 3 ->
          (switch (type) {
                case INTEGER ->
                    pick(
                        "(%s + %s)",
                        "(%s * %s)",
                        "(%s / nullif(%s, 0))",
                        "(%s %% 3)",
                        "CAST(CAST(%s AS TEXT) AS BIGINT)");
                case REAL ->
                    pick(
                        "(%s - %s)", "abs(%s)", "(%s / 4)", "floor(%s)", "(%s * " + INFINITY + ")");
                default ->
                    pick(
                        "(%s || %s)",
                        "upper(%s)",
                        "left(%s, 1)",
                        "concat(%s, '_', %s)",
                        "(%s || 1 + length(%s) * 2)",
                        "substr(%s, 0, 3)");
              })
              .formatted(a, b);
      case 10 ->
          "(SELECT max(v0) FROM (%s) t%d)".formatted(subQuery(type, scope, depth), aliases++);
      default -> a;
    };
  }

  private String failing(String column) {
    String division = "(13 / (%s - %d))".formatted(column, random.nextInt(10));
    return FAILING.matcher(division).matches() ? division : column;
  }

  private String subQuery(Type type, List<Value> scope, int depth) {
    List<Value> outer = scope.stream().filter(column -> column.sql.contains(".")).toList();
    return select(List.of(type), random.nextInt(4) == 0 ? List.of() : outer, depth - 1);
  }

  private String condition(List<Value> scope, int depth) {
    Type type = pick(List.of(Type.INTEGER, Type.INTEGER, Type.TEXT, Type.TEXT, Type.REAL));
    String a = column(type, scope);
    String b = pick(column(type, scope), literal(type));
    String operator = pick("=", "=", "<>", "<", ">=");
    if (mayFail && random.nextInt(4) == 0) {
      String other = pick(column(Type.INTEGER, scope), "1");
      return "%s %s %s AND %s"
          .formatted(
              failing(column(Type.INTEGER, scope)), operator, other, condition(scope, depth));
    }
    List<Value> samples = scope.stream().filter(column -> column.sql.endsWith(".sample")).toList();
    if (samples.size() > 1 && random.nextInt(6) == 0) {
      // This may keep loci apart, or only seem to.
      return "%s %s %s".formatted(pick(samples).sql, pick("=", "<>", "<"), pick(samples).sql);
    }
    return switch (random.nextInt(depth > 0 ? 12 : 7)) {
      case 0 -> column(pick(PLAIN), scope) + pick(" IS NULL", " IS NOT NULL", " IS NOT NULL");
      case 1 ->
          pick(
                  "%s IN (%s, %s)",
                  "%s NOT IN (%s, %s)", "%s BETWEEN %s AND %s", "%s IS DISTINCT FROM %s")
              .formatted(a, b, column(type, scope));
      case 2 ->
          "%s(%s %s %s)"
              .formatted(
                  pick("", "NOT "),
                  condition(scope, depth - 1),
                  pick("AND", "OR"),
                  condition(scope, depth - 1));
      case 3 ->
          has(Type.LOCUS, scope)
              ? pick("", "NOT ")
                  + pick(
                      fit(scope, scope),
                      "inside(%s, '%s')".formatted(column(Type.LOCUS, scope), pick("gene", "peak")))
              : "TRUE";
      case 4 ->
          "CASE WHEN %1$s <> 2 THEN 12 / (%1$s - 2) < 4 END".formatted(column(Type.INTEGER, scope));
      case 7, 8 -> "%sEXISTS (%s)".formatted(pick("", "NOT "), subQuery(type, scope, depth));
      case 9, 10 ->
          "%s %s (%s)"
              .formatted(
                  a,
                  pick("IN", "NOT IN", operator + " ANY", operator + " ALL"),
                  subQuery(type, scope, depth));
      default -> "%s %s %s".formatted(value(type, scope, depth), operator, b);
    };
  }

  private String fit(List<Value> a, List<Value> b) {
    return pick("inside(%s, %s)", "overlapping(%s, %s)", "near(%s, %s, 2)")
        .formatted(column(Type.LOCUS, a), column(Type.LOCUS, b));
  }

  private static boolean has(Type type, List<Value> scope) {
    return scope.stream().anyMatch(column -> column.type == type);
  }

  /** If there is none of the type, a value made from one that there is. */
  private String column(Type type, List<Value> scope) {
    return has(type, scope)
        ? pick(scope.stream().filter(column -> column.type == type).toList()).sql
        : cast(column(Type.INTEGER, scope), type).sql;
  }

  /** Text is computed, or comparing it with a sample or chrom would be refused as a slip. */
  private String literal(Type type) {
    return switch (type) {
      case INTEGER -> "" + random.nextInt(9);
      case REAL -> cast(pick("0.5", "2.0", "0.5", "2.0", "'NaN'", "'-Infinity'"), type).sql;
      default -> "nullif(%s, 'x')".formatted(pick("'A'", "'c1'", "'g1'", "'+'", "'x'"));
    };
  }

  private static List<Value> both(List<Value> some, List<Value> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  @SafeVarargs
  private String pick(Supplier<String>... choices) {
    return choices[random.nextInt(choices.length)].get();
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
