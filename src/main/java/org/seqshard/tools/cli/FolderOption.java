package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.seqshard.tools.cli.local.ClusterFolder;
import picocli.CommandLine.Option;

/** Which local cluster a command is about. */
final class FolderOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's folder (default: the one last started).")
  private @Nullable Path dir;

  ClusterFolder folder() throws IOException {
    return dir != null
        ? new ClusterFolder(dir)
        : ClusterFolder.lastStarted()
            .orElse(new ClusterFolder(ClusterFolder.home().resolve("cluster")));
  }

  /** Refuses a folder that holds no cluster. */
  ClusterFolder existing() throws IOException {
    ClusterFolder folder = folder();
    var _ = folder.layout();
    return folder;
  }
}
