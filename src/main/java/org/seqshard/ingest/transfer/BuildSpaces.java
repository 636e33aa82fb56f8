package org.seqshard.ingest.transfer;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.Stage;
import org.seqshard.wire.TaskResult;

/**
 * What this node keeps for a build, and for those that take it over. It lasts as long as the
 * catalog shows their work, so a coordinator that dies leaves nothing behind for long. Thread-safe.
 */
public final class BuildSpaces {
  private static final String ENDED = "The build has ended.";

  private final Catalog catalog;
  private final Path scratch;
  private final Map<Long, Site> byWork = new HashMap<>();

  /** The stages, the tasks and the means to stop each are by their keys. */
  public record Site(
      Workspace workspace,
      Map<Long, Cancellation> stops,
      Map<Long, Stage> stages,
      Map<Long, CompletableFuture<TaskResult>> tasks) {
    public FileStore store() {
      return workspace.store();
    }
  }

  public BuildSpaces(Catalog catalog, Path scratch) {
    this.catalog = catalog;
    this.scratch = scratch;
  }

  public Site of(long work) {
    var _ = catalog.awaitIndex(work);
    synchronized (this) {
      if (!isRegistered(work, catalog.current())) {
        throw ended();
      }
      return byWork.computeIfAbsent(
          work,
          _ ->
              new Site(
                  Workspace.within(scratch),
                  new ConcurrentHashMap<>(),
                  new ConcurrentHashMap<>(),
                  new ConcurrentHashMap<>()));
    }
  }

  public static SeqshardException ended() {
    return new SeqshardException(ErrorCode.UNAVAILABLE, ENDED);
  }

  public synchronized void clearEnded() {
    CatalogState state = catalog.current();
    byWork.forEach(
        (work, site) -> {
          if (!isRegistered(work, state)) {
            site.stops().values().forEach(stop -> stop.cancel(ErrorCode.UNAVAILABLE, ENDED));
            site.workspace().close();
          }
        });
    byWork.keySet().removeIf(work -> !isRegistered(work, state));
  }

  private static boolean isRegistered(long work, CatalogState state) {
    return state.build().filter(registered -> registered.getWork() == work).isPresent();
  }
}
