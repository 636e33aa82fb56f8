package org.seqshard.tools.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterRoutes.Drain;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = "Move a node's ranges and its vote to others, so that it can leave.")
final class DrainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "Its name or its URL, as status shows them.")
  private String node = "";

  @Option(
      names = "--wait",
      paramLabel = "S",
      description = "How long to wait for the node to be empty (${DEFAULT-VALUE}).")
  private long waitSeconds = 3600;

  @Option(names = "--undo", description = "Let the node hold ranges again.")
  private boolean undo;

  @Mixin private final Connection connection = new Connection();

  private long emptySince = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      Call call = undo ? Call.delete("/v1/drain") : Call.post("/v1/drain");
      Drain begun = client.administer(call.with("node", node), Drain.class);
      String name = begun.node();
      if (!undo && !Patience.await(Duration.ofSeconds(waitSeconds), () -> isDone(client, begun))) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE,
            name
                + " is not empty yet, or running work may still read from it. It goes on draining. Do not stop it.");
      }
      System.out.println(name + (undo ? " takes ranges again." : " is empty and can be stopped."));
    }
    return ExitCode.OK;
  }

  private boolean isDone(Client client, Drain begun) {
    Call call =
        Call.get("/v1/drain")
            .with("node", begun.node())
            .with("index", String.valueOf(begun.index()));
    Drain now;
    try {
      now = client.send(call).json(Drain.class);
    } catch (SeqshardException e) {
      if (e.code().httpStatus() < 500) {
        throw e;
      }
      return false;
    }
    emptySince = now.empty() ? Math.min(emptySince, now.index()) : Long.MAX_VALUE;
    return now.oldestIndexInUse() >= emptySince;
  }
}
