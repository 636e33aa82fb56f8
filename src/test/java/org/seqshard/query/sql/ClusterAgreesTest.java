package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.query.gateway.Search;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.reference.Reference;

/** Real nodes with tiny bins and halos answer all kinds of SQL as the reference does. */
class ClusterAgreesTest {
  private static final TinyCohort COHORT = new TinyCohort(1);
  private static final Reference REFERENCE = new Reference(COHORT.samples());
  private static TestCluster cluster;

  @BeforeAll
  static void loadInTwoBatches(@TempDir Path folder) {
    cluster = new TestCluster(folder, 2);
    cluster.load(COHORT.samples().subList(0, 2));
    cluster.load(COHORT.samples().subList(2, 5));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("org.seqshard.query.sql.Answers#analystQueries")
  void analystsQueryAgrees(String query) {
    assertAgrees(query, Search.AUTO);
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12})
  void generatedQueriesAgree(long seed) {
    var queries = new QueryGenerator(COHORT, seed);
    for (int i = 0; i < 25; i++) {
      assertAgrees(queries.next(), i % 2 == 0 ? Search.SEEK : Search.SCAN);
    }
  }

  private static void assertAgrees(String query, Search search) {
    assertEquals(
        Answers.orNeverMeet(() -> Answers.tsv(query, REFERENCE)),
        Answers.orNeverMeet(() -> Answers.tsv(query, cluster, search)),
        query);
  }
}
