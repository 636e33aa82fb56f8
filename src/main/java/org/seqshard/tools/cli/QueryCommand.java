package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.formats.output.UnalignedStream;
import org.seqshard.formats.sheet.MotifFile;
import org.seqshard.server.routes.QueryBody;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Run SQL on the cluster. With no SQL, open a shell.")
final class QueryCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SQL",
      arity = "0..1",
      description = "The query, or - to read it from standard input.")
  private @Nullable String sql;

  @Mixin private final QueryOptions options = new QueryOptions();

  @Option(
      names = "--at",
      paramLabel = "VERSION",
      description = "Read an earlier version, by its number or its pin.")
  private @Nullable String version;

  @Option(
      names = "--timeout",
      paramLabel = "S",
      description = "Stop the query after this many seconds (default: 600).")
  private @Nullable Long timeoutSeconds;

  @Option(
      names = "--search",
      paramLabel = "WAY",
      description = "Force seek, local or scan instead of choosing by cost.")
  private @Nullable String search;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws Exception {
    List<MotifFile.Entry> motifs = options.motifs();
    try (Client client = connection.open()) {
      if (sql == null && Terminal.present()) {
        new SqlShell(client, text -> callFor(text, motifs)).run();
      } else {
        print(client, callFor(QueryOptions.sql(sql == null ? "-" : sql), motifs));
      }
    }
    return ExitCode.OK;
  }

  private Call callFor(String text, List<MotifFile.Entry> motifs) {
    Call call =
        motifs.isEmpty()
            ? Client.queryCall(text)
            : Call.post(
                "/v1/query",
                new QueryBody(
                    text,
                    motifs.stream()
                        .<QueryBody.@Nullable Motif>map(
                            m -> new QueryBody.Motif(m.name(), m.letters()))
                        .toList()));
    return call.with("format", options.format())
        .with("version", version)
        .with("timeout", timeoutSeconds)
        .with("search", search);
  }

  static void print(Client client, Call query) throws IOException {
    long start = System.nanoTime();
    Answer answer = client.send(query);
    if (answer.hasType(OutputFormat.ARROW.contentType())) {
      // A node that dies may leave off at any byte.
      var out = new UnalignedStream(Terminal.results());
      answer.copyTo(out);
      out.finish();
    } else {
      answer.copyTo(Terminal.results());
    }
    if (Terminal.present()) {
      System.err.printf(
          "version %d, %.3f s%n", answer.version(), (System.nanoTime() - start) / 1e9);
    }
  }
}
