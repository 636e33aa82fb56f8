package org.seqshard.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.reference.Reference;

/** The docs' examples work as they are printed. */
class DocsTest {
  private static final Pattern COMMAND_AND_OUTPUT =
      Pattern.compile("```sh\n([^`]*)```\n```text\n([^`]*)```");
  private static final Pattern QUERY = Pattern.compile("```sql\n([^`]*)```");

  /** The test's own cluster stands in for up and down, which would take fixed ports. */
  @Test
  void eachCommandPrintsWhatTheTutorialShows(@TempDir Path folder) throws Exception {
    List<MatchResult> steps = blocks("tutorial.md", COMMAND_AND_OUTPUT);
    assertTrue(steps.size() > 5);
    try (var cluster = new TestCluster(folder, 1)) {
      for (MatchResult step : steps) {
        String java = "\"$JAVA\" -XX:TieredStopAtLevel=1 " + Main.class.getName();
        var bash =
            new ProcessBuilder(
                "bash", "-o", "pipefail", "-c", step.group(1).replace("./seqshard", java));
        bash.environment()
            .putAll(
                Map.of(
                    "JAVA", Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "CLASSPATH", System.getProperty("java.class.path"),
                    "SEQSHARD_URL", cluster.url(0).toString(),
                    "SEQSHARD_TOKEN", cluster.token()));
        Path errors = folder.resolve("errors");
        Process process = bash.redirectError(errors.toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertEquals(0, process.waitFor(), Files.readString(errors));
        assertEquals(step.group(2), output, step.group(1));
      }
    }
  }

  @Test
  void eachQueryOfTheManualRunsAlikeInBothModes() throws IOException {
    var reference = new Reference(new TinyCohort(1).samples());
    List<MatchResult> queries = blocks("sql.md", QUERY);
    assertTrue(queries.size() > 5);
    for (MatchResult block : queries) {
      String query = block.group(1);
      assertEquals(
          Answers.sorted(Answers.UNPUSHED, query, reference),
          Answers.sorted(Answers.PUSHED, query, new ScanInterpreter(reference)),
          query);
    }
  }

  private static List<MatchResult> blocks(String page, Pattern pattern) throws IOException {
    return pattern.matcher(Files.readString(Path.of("docs", page))).results().toList();
  }
}
