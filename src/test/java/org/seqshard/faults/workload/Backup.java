package org.seqshard.faults.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Set;
import org.seqshard.server.routes.UpkeepRoutes.BackupRequest;
import org.seqshard.server.routes.UpkeepRoutes.Restored;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.upkeep.BackupFolder;

/** Backs up and restores with the calls that the command line makes. */
public record Backup(Path folder) {
  /** Runs {@code meanwhile} once the transfer has begun, and reads it only afterwards. */
  public void take(Client client, int node, Runnable meanwhile) {
    try (var backup = new BackupFolder(folder).write()) {
      Set<String> sound = backup.soundFiles();
      Call call = Call.post("/v1/backup", new BackupRequest(sound));
      try (Answer answer = client.send(client.nodes().get(node), call)) {
        meanwhile.run();
        backup.receive(answer.body());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the restored version. */
  public long restoreTo(Client client) {
    try (InputStream in = new BackupFolder(folder).stream().openStream()) {
      var call = new Call("POST", "/v1/restore", BodyPublishers.ofInputStream(() -> in));
      return client.send(call).json(Restored.class).version();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
