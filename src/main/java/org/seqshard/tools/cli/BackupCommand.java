package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.UpkeepRoutes.BackupRequest;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.upkeep.BackupFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Copy one version of the data to a folder.")
final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER")
  private Path path = Path.of("");

  @Option(
      names = "--at",
      paramLabel = "VERSION",
      description = "A number or a pin (default: the newest).")
  private @Nullable String version;

  @Option(
      names = "--update",
      description = "Bring this cluster's backup up to date, copying only the files that it lacks.")
  private boolean update;

  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    var folder = new BackupFolder(path);
    try (Client client = connection.open();
        var writer = folder.write()) {
      if (!update && folder.holdsBackup()) {
        throw new SeqshardException(
            ErrorCode.CONFLICT, path + " holds a backup. Give --update to replace it.");
      }
      Call call =
          Call.post("/v1/backup", new BackupRequest(writer.soundFiles())).with("version", version);
      try (Answer answer = client.send(call)) {
        BackupFolder.Received received = writer.receive(answer.body());
        if (!received.purged()) {
          System.err.println(
              "The backup may also hold data that its version does not show, such as removed samples."
                  + " To be rid of that, purge, and then update the backup to the newest version.");
        }
        BackupFolder.Label label = received.label();
        System.out.printf("%,d samples, %,d bytes%n", label.samples(), label.bytes());
        System.out.println("version " + label.version());
      } catch (IOException e) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE,
            "The backup broke off (%s). Run the same command again to finish it.".formatted(e),
            e);
      }
    }
    return ExitCode.OK;
  }
}
