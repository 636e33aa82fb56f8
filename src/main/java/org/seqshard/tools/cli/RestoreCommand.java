package org.seqshard.tools.cli;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.seqshard.common.FullDisk;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.UpkeepRoutes.Restored;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.upkeep.BackupFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Fill a new cluster from a backup.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER")
  private Path path = Path.of("");

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    var folder = new BackupFolder(path);
    try (var _ = folder.keepAsItIs();
        Client client = connection.open()) {
      ByteSource backup = folder.stream();
      var call = new Call("POST", "/v1/restore", BodyPublishers.ofInputStream(() -> open(backup)));
      System.out.println("version " + restore(client, call).version());
    }
    return ExitCode.OK;
  }

  /** The backup passes through a node's disk. If the given nodes have no room, others may. */
  private static Restored restore(Client client, Call call) {
    try {
      return client.administer(call, Restored.class);
    } catch (SeqshardException e) {
      Client all = FullDisk.isOwnRefusal(e) ? client.widened() : client;
      if (all.nodes().size() <= client.nodes().size()) {
        throw e;
      }
      return all.administer(call, Restored.class);
    }
  }

  private static InputStream open(ByteSource backup) {
    try {
      return backup.openStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
