package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.SeqshardException;

/** An ON sees the tables since the last comma, then an outer query's, and only then the others. */
class OnAfterCommaTest {
  private static final String QUERY =
      """
      SELECT (SELECT count(*) FROM (VALUES (1, 5), (2, 5), (3, 5)) %s(n, own),
                                   (VALUES 1) a(k) JOIN (VALUES 1) b(j) ON %s)
      FROM (VALUES 1) o(n)
      """;

  @ParameterizedTest
  @CsvSource({"n = k, 3", "o.n = k, 3", "r.n = k, 1", "own = k + 4, 3", "k IN (SELECT n), 3"})
  void nameThatAnOuterQueryHasMeansItsColumn(String condition, String count) {
    KnownAnswersTest.assertBothModesGive(QUERY.formatted("r", condition), count);
  }

  @Test
  void tableThatBothHaveIsRefused() {
    var refusal =
        assertThrows(
            SeqshardException.class,
            () -> KnownAnswersTest.assertBothModesGive(QUERY.formatted("o", "o.n = k"), "3"));

    assertTrue(refusal.getMessage().contains("aliases that differ"), refusal.getMessage());
  }
}
