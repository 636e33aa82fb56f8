package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.seqshard.tools.cli.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop a cluster on this machine. Its data stays.")
final class DownCommand implements Callable<Integer> {
  @Mixin private final FolderOption dir = new FolderOption();

  @Override
  public Integer call() throws IOException {
    try (var cluster = new LocalCluster(dir.existing())) {
      System.out.println("Nodes stopped: " + cluster.down());
    }
    return ExitCode.OK;
  }
}
