package org.seqshard.server.routes;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.upkeep.Backups;
import org.seqshard.upkeep.ClusterCheck;

/** Check, backup and restore. */
public record UpkeepRoutes(
    ClusterCheck check, Backups backups, Runnable awaitMigration, ChangeCalls changes) {
  /** Less than a revocation takes to return. */
  private static final Duration TOKEN_CHECKED_EVERY = Duration.ofMillis(100);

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
    InputStream body =
        new ProxyInputStream(exchange.bodyStream(Long.MAX_VALUE)) {
          private final Stopwatch sinceCheck = Stopwatch.createStarted();

          @Override
          protected void afterRead(int bytes) {
            if (sinceCheck.elapsed().compareTo(TOKEN_CHECKED_EVERY) > 0) {
              exchange.authorizeAgain();
              sinceCheck.reset().start();
            }
          }
        };
    exchange.sendJson(changes.makeFromStream(exchange, open -> restore(body, open)));
  }

  private Restored restore(InputStream body, OpenChange open) {
    long version = backups.restore(body, open);
    // If it was made before, the client is still sending, and looks for no reply until it has.
    var _ = Uncheck.get(() -> body.transferTo(OutputStream.nullOutputStream()));
    awaitMigration.run();
    return new Restored(version);
  }
}
