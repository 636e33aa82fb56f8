package org.seqshard.server.routes;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.upkeep.Backups;
import org.seqshard.upkeep.ClusterCheck;

/** Check, backup and restore. */
public record UpkeepRoutes(ClusterCheck check, Backups backups, Runnable awaitMigration) {
  /** Names the files that the client has already. */
  public record BackupRequest(@Nullable Set<String> have) {}

  public record Restored(long version) {}

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/check", Access.ADMIN, exchange -> exchange.sendJson(check.run())),
        Route.post("/v1/backup", Access.ADMIN, this::backup),
        Route.post("/v1/restore", Access.ADMIN, this::restore));
  }

  private void backup(Exchange exchange) throws IOException {
    Set<String> have = exchange.json(BackupRequest.class).have();
    exchange.send(
        "application/octet-stream",
        out -> backups.write(exchange.parameter("version"), have == null ? Set.of() : have, out));
  }

  private void restore(Exchange exchange) throws IOException {
    long version = backups.restore(exchange.bodyStream(Long.MAX_VALUE));
    awaitMigration.run();
    exchange.sendJson(new Restored(version));
  }
}
