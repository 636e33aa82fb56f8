package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.io.Resources;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.seqshard.common.Cancellation;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.query.gateway.Search;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.reference.Reference;

/** Runs queries, and gives their rows in a form that tests can compare. */
final class Answers {
  static final Sql PUSHED = new Sql(Sql.Mode.CLUSTER);
  static final Sql UNPUSHED = new Sql(Sql.Mode.REFERENCE);
  static final List<Query.Motif> GUIDES =
      List.of(
          new Query.Motif("one", "ACGTA"),
          new Query.Motif("two", "GGNCC"),
          new Query.Motif("again", "ACGTA"),
          new Query.Motif("none", "ACGTACGTACGTACGT"));

  private Answers() {}

  /** What an analyst might ask of a {@link TinyCohort}. */
  static List<String> analystQueries() throws IOException {
    return Resources.readLines(
            Resources.getResource(Answers.class, "analyst.sql"), StandardCharsets.UTF_8)
        .stream()
        .filter(line -> !line.isBlank() && !line.startsWith("--"))
        .toList();
  }

  /** One line a row, in the order given. */
  static List<String> lines(Sql sql, String text, LocusEngine engine) {
    return rows(sql.run(new Query(text, GUIDES), engine, new Cancellation()).rows()).stream()
        .map(row -> row.stream().map(Answers::cell).collect(Collectors.joining(" ")))
        .toList();
  }

  static List<String> sorted(Sql sql, String text, LocusEngine engine) {
    return lines(sql, text, engine).stream().sorted().toList();
  }

  /** A generated query may keep the loci that it compares apart, which all must then refuse. */
  static List<String> orNeverMeet(ThrowingSupplier<List<String>> answer) {
    return assertDoesNotThrow(
        () -> {
          try {
            return answer.get();
          } catch (SeqshardException e) {
            if (!e.getMessage().contains("never meet")) {
              throw e;
            }
            return List.of(e.getMessage());
          }
        });
  }

  /** The reference's lines of TSV, the header among them, sorted. */
  static List<String> tsv(String text, Reference reference) throws IOException {
    var out = new ByteArrayOutputStream();
    Result result = UNPUSHED.run(new Query(text, GUIDES), reference, new Cancellation());
    try (var _ = result.rows()) {
      OutputFormat.TSV.write(result, out);
    }
    return out.toString(StandardCharsets.UTF_8).lines().sorted().toList();
  }

  static List<String> tsv(String text, TestCluster cluster, Search search) {
    var guides =
        GUIDES.stream()
            .map(guide -> Map.of("name", guide.name(), "motif", guide.letters()))
            .toList();
    Call call =
        Call.post("/v1/query", Map.of("sql", text, "motifs", guides)).with("search", search);
    return cluster.client().send(call).text().lines().sorted().toList();
  }

  static List<List<Object>> rows(RowSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (RowBatch batch = source.next(); batch != null; batch = source.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          List<Object> values = new ArrayList<>();
          for (Column column : batch.columns()) {
            values.add(column.get(row));
          }
          rows.add(values);
        }
      }
    }
    return rows;
  }

  /** Sums of reals depend on the order of their terms, so the last digits are dropped. */
  private static String cell(Object value) {
    return switch (value) {
      case Double real -> String.valueOf(real.floatValue());
      case Map<?, ?> map -> new TreeMap<>(map).toString();
      case null, default -> String.valueOf(value);
    };
  }
}
