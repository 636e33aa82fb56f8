package org.seqshard.tools.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterRoutes.Named;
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

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      Call call = undo ? Call.delete("/v1/drain") : Call.post("/v1/drain");
      String name = client.administer(call.with("node", node), Named.class).node();
      if (!undo && !Patience.await(Duration.ofSeconds(waitSeconds), () -> isEmpty(client, name))) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE,
            name + " is not empty yet, and goes on draining. Do not stop it.");
      }
      System.out.println(name + (undo ? " takes ranges again." : " is empty and can be stopped."));
    }
    return ExitCode.OK;
  }

  private static boolean isEmpty(Client client, String name) {
    return StatusCommand.fetch(client).nodes().stream()
        .filter(node -> node.name().equals(name))
        .allMatch(node -> node.draining() && node.ranges() == 0 && !node.voter());
  }
}
