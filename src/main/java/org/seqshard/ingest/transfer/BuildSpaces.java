package org.seqshard.ingest.transfer;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;

/**
 * This node's scratch space for each build. It lasts as long as the catalog shows the build, so a
 * coordinator that dies leaves neither files nor running work behind. Thread-safe.
 */
public final class BuildSpaces {
  private static final String ENDED = "The build has ended.";

  private final Catalog catalog;
  private final Path scratch;
  private final Map<Long, Site> byBuild = new HashMap<>();

  public record Site(Workspace workspace, Cancellation ended) {
    public FileStore store() {
      return workspace.store();
    }
  }

  public BuildSpaces(Catalog catalog, Path scratch) {
    this.catalog = catalog;
    this.scratch = scratch;
  }

  public Site of(long build) {
    var _ = catalog.awaitIndex(build);
    synchronized (this) {
      if (!isRegistered(build, catalog.current())) {
        throw ended();
      }
      return byBuild.computeIfAbsent(
          build, _ -> new Site(Workspace.within(scratch), new Cancellation()));
    }
  }

  public static SeqshardException ended() {
    return new SeqshardException(ErrorCode.UNAVAILABLE, ENDED);
  }

  public synchronized void clearEnded() {
    CatalogState state = catalog.current();
    byBuild.forEach(
        (build, site) -> {
          if (!isRegistered(build, state)) {
            site.ended().cancel(ErrorCode.UNAVAILABLE, ENDED);
            site.workspace().close();
          }
        });
    byBuild.values().removeIf(site -> site.ended().isCancelled());
  }

  private static boolean isRegistered(long build, CatalogState state) {
    return state.build().filter(registered -> registered.getId() == build).isPresent();
  }
}
