package org.seqshard.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.cli.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start a cluster on this machine, or the nodes of it that are not running.",
    footer = "%nThe options from --copies on count only when the cluster is new.")
final class UpCommand implements Callable<Integer> {
  private static final int USUAL_NODES = 3;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes (default: as before, or 3).")
  private @Nullable Integer nodes;

  @Mixin private final FolderOption dir = new FolderOption();

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Node i answers on P+i; all ports are below P+4N (default: 7400).")
  private @Nullable Integer port;

  @Option(
      names = "--recover",
      description = "Start though some voters are gone for good. See docs/consistency.md.")
  private boolean recover;

  @Mixin private final SettingsOptions settings = new SettingsOptions();

  @Override
  public Integer call() throws IOException {
    ClusterFolder folder = dir.folder();
    int count = nodes != null ? nodes : folder.exists() ? folder.layout().nodes() : USUAL_NODES;
    SettingsOptions.require("--nodes", count, 1, 1000);
    if (settings.settings().getMinCopies() > count && !folder.exists()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "One node holds one copy, so its disk's loss loses the data. Add --copies 1 to accept that.");
    }
    try (var cluster = new LocalCluster(folder)) {
      cluster.up(count, port, settings.arguments(), recover);
    }
    announce(folder, count);
    return ExitCode.OK;
  }

  static void announce(ClusterFolder folder, int count) throws IOException {

    var urls = folder.urls();
    System.out.println(
        count == 1
            ? "1 node serves at " + urls.getFirst()
            : "%d nodes serve at %s to %d"
                .formatted(count, urls.getFirst(), urls.get(count - 1).getPort()));
    System.out.println("The admin token is in " + folder.tokenFile());
  }
}
