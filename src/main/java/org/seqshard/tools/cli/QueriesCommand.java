package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.server.routes.RunningQueryRoutes;
import org.seqshard.server.routes.RunningQueryRoutes.Running;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "queries", description = "List the running queries, or cancel one.")
final class QueriesCommand implements Callable<Integer> {
  @Option(names = "--cancel", paramLabel = "ID", description = "The query to cancel.")
  private @Nullable String cancel;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      if (cancel != null) {
        client.send(Call.delete("/v1/queries").with("id", cancel)).close();
        System.out.println("Cancelled " + cancel);
      } else {
        Answer answer = client.send(Call.get("/v1/queries"));
        Terminal.table(
            List.of("id", "user", "state", "seconds", "sql"),
            Stream.of(answer.json(Running[].class))
                .map(
                    q ->
                        List.of(
                            q.id(),
                            q.user(),
                            q.state(),
                            q.millis() / 1000.0,
                            q.sql().replaceAll("\\s+", " ")))
                .toList());
        answer
            .header(RunningQueryRoutes.UNHEARD)
            .ifPresent(
                nodes ->
                    System.err.println(
                        "These nodes did not answer, so their queries are not listed: " + nodes));
      }
    }
    return ExitCode.OK;
  }
}
