package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.tools.reference.Reference;

/**
 * Whatever slip a query has, it is answered alike in both modes or refused as the user's mistake.
 */
class SqlFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000) / 10;
  private static final Reference REFERENCE = new Reference(new TinyCohort(1).samples());
  private static final List<String> PIECES =
      List.of(
          "",
          "",
          "'",
          "\"",
          "(",
          ")",
          ",",
          "--",
          "/*",
          "*/",
          "\n",
          "?",
          ".",
          "-",
          "1e9",
          "99999999999999999999",
          "\0",
          "\u00e9",
          " NULL ",
          " NOT ",
          ";");

  @Test
  void mistypedQueryIsNeverAnInternalError() throws IOException {
    var random = new SplittableRandom(1);
    List<String> queries = Answers.analystQueries();
    for (int round = 0; round < ROUNDS; round++) {
      var text = new StringBuilder(queries.get(random.nextInt(queries.size())));
      int from = random.nextInt(text.length());
      text.replace(from, from + random.nextInt(4), PIECES.get(random.nextInt(PIECES.size())));
      String query = text.toString();

      assertEquals(
          outcome(Answers.UNPUSHED, query, REFERENCE),
          outcome(Answers.PUSHED, query, new ScanInterpreter(REFERENCE)),
          query);
    }
  }

  /** Only the number of rows, since a slip can leave a LIMIT without its order. */
  private static String outcome(Sql sql, String query, LocusEngine engine) {
    try {
      return Answers.lines(sql, query, engine).size() + " rows";
    } catch (SeqshardException refusal) {
      assertTrue(refusal.code().httpStatus() < 500, () -> query + ": " + refusal);
      return "refused";
    }
  }
}
