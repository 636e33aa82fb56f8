package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.tools.reference.Reference;

/** Pushing work into scans never changes an answer. */
class PushdownTest {
  private static final Reference REFERENCE = new Reference(new TinyCohort(1).samples());

  @ParameterizedTest
  @MethodSource("org.seqshard.query.sql.Answers#analystQueries")
  void analystsQueryAgrees(String query) {
    agreedAnswer(query, REFERENCE);
    assertFalse(Answers.lines(Answers.UNPUSHED, query, REFERENCE).isEmpty(), query);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void generatedQueriesAgree(long seed) {
    var cohort = new TinyCohort(seed);
    var reference = new Reference(cohort.samples());
    var queries = new QueryGenerator(cohort, seed);
    for (int i = 0; i < 30; i++) {
      agreedAnswer(queries.next(), reference);
    }
  }

  private static List<String> agreedAnswer(String query, Reference reference) {
    var engine = new ScanInterpreter(reference);
    List<String> expected =
        Answers.orNeverMeet(() -> Answers.sorted(Answers.UNPUSHED, query, reference));
    assertEquals(
        expected, Answers.orNeverMeet(() -> Answers.sorted(Answers.PUSHED, query, engine)), query);
    assertEquals(0, engine.openScans, query);
    return expected;
  }
}
