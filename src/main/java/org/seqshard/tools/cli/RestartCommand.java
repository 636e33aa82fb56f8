package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.seqshard.tools.cli.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "restart",
    description = "Restart a cluster on this machine node by node, while it serves.")
final class RestartCommand implements Callable<Integer> {
  @Mixin private final FolderOption dir = new FolderOption();

  @Override
  public Integer call() throws IOException {
    try (var cluster = new LocalCluster(dir.existing())) {
      cluster.restart(
          System.getenv("SEQSHARD_TOKEN"), node -> System.out.println("Restarted node " + node));
    }
    return ExitCode.OK;
  }
}
