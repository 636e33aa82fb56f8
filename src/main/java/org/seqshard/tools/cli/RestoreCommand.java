package org.seqshard.tools.cli;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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
      System.out.println("version " + client.administer(call, Restored.class).version());
    }
    return ExitCode.OK;
  }

  private static InputStream open(ByteSource backup) {
    try {
      return backup.openStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
