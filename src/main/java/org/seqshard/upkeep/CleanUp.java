package org.seqshard.upkeep;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Claims;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.Command;
import org.seqshard.wire.EndBuild;
import org.seqshard.wire.FileRef;

/**
 * Deletes the files that this node no longer needs. A file goes through three stages:
 *
 * <ol>
 *   <li>It is spare: this node neither is nor should be a replica of a range that has it, and that
 *       range, if there is one, has all its copies.
 *   <li>It is sealed: the catalog's fence is above every claim on it and no build that old is
 *       registered, so no command can make it this node's again without a new claim.
 *   <li>It is deleted, once no pin in the cluster is older than the seal.
 * </ol>
 *
 * <p>All that trusts the catalog, so two rules stand above it, for a catalog that is wrong: nothing
 * is deleted while any range has no live replica, and {@link LostVersions} keeps the files of a
 * version that has vanished.
 *
 * <p>A new claim or a new write starts it afresh. Clocks only decide when the fence is raised: a
 * node that is paused, or has an old catalog, deletes later but never wrongly. Not thread-safe.
 */
final class CleanUp {
  /** The fence stays at least this far behind, so that it rarely refuses a command. */
  static final Duration FENCE_LAG = Duration.ofSeconds(15);

  private static final long NOT_SEALED = Long.MAX_VALUE;

  private final Catalog catalog;
  private final FileStore store;
  private final Claims claims;
  private final Surveyor surveyor;
  private final InstantSource clock;
  private final Unmapper unmapper;
  private final LostVersions lostVersions;
  private Map<String, Spare> spares = Map.of();
  private Instant notedAt;
  private long notedIndex;
  private BuildRecord orphan = BuildRecord.getDefaultInstance();
  private Instant orphanedAt = Instant.MIN;

  /** The index is that of the last claim, or of the state in which the file was found spare. */
  private record Spare(long index, long writtenMillis, long sealedIndex) {}

  CleanUp(Catalog catalog, FileStore store, Claims claims, Surveyor surveyor, InstantSource clock) {
    this.catalog = catalog;
    this.store = store;
    this.claims = claims;
    this.surveyor = surveyor;
    this.clock = clock;
    this.unmapper = new Unmapper(store, clock);
    this.lostVersions = new LostVersions(store);
    this.notedAt = clock.instant();
  }

  void step() {
    unmapper.step();
    // Files first, so that the state is no older than the build that wrote one.
    Map<String, Long> written = new HashMap<>();
    store.names().forEach(name -> written.put(name, store.path(name).toFile().lastModified()));
    surveyor
        .survey()
        .ifPresent(
            survey -> {
              lostVersions.follow(survey.state());
              if (survey.concerns().stream().anyMatch(range -> survey.live(range).isEmpty())) {
                written.clear();
              }
              written.keySet().removeAll(needed(survey));
              sweep(survey.state(), written);
              raiseFence(survey.state());
              survey.state().build().ifPresent(this::endIfAbandoned);
            });
  }

  private static Set<String> needed(Survey survey) {
    return survey.concerns().stream()
        .flatMap(range -> range.getFilesList().stream())
        .map(FileRef::getName)
        .collect(toSet());
  }

  private void sweep(CatalogState state, Map<String, Long> written) {
    long oldestLiveClaim =
        Math.min(
            state.head().getFence(),
            state.build().map(BuildRecord::getWork).orElse(Long.MAX_VALUE));
    long oldestPin = catalog.oldestIndexInUse();
    Map<String, Spare> kept = new HashMap<>();
    written.forEach(
        (name, writtenMillis) -> {
          Spare spare = spares.get(name);
          long claim = claims.on(name);
          if (spare == null || spare.index < claim || spare.writtenMillis != writtenMillis) {
            spare = new Spare(Math.max(state.index(), claim), writtenMillis, NOT_SEALED);
          }
          if (spare.sealedIndex == NOT_SEALED && spare.index < oldestLiveClaim) {
            spare = new Spare(spare.index, writtenMillis, state.index());
          }
          if (spare.sealedIndex > oldestPin || !delete(name, spare)) {
            kept.put(name, spare);
          }
        });
    spares = kept;
  }

  private boolean delete(String name, Spare spare) {
    long bytes = store.path(name).toFile().length();
    boolean deleted = claims.deleteUnlessClaimed(name, spare.index + 1);
    if (deleted) {
      unmapper.noteDeleted(bytes);
    }
    return deleted;
  }

  private void raiseFence(CatalogState state) {
    Instant now = clock.instant();
    if (now.isBefore(notedAt.plus(FENCE_LAG))) {
      return;
    }
    // Work that holds a pin is alive, and is not worth refusing.
    long ripe = Math.min(notedIndex, catalog.oldestIndexInUse());
    notedAt = now;
    notedIndex = state.index();
    long fence = state.head().getFence();
    if (spares.values().stream().anyMatch(spare -> fence <= spare.index && spare.index <= ripe)) {
      var _ = catalog.submit(Command.newBuilder().setRaiseFence(ripe + 1));
    }
  }

  /** A lost node's build would otherwise hold up clean-up until the next load. */
  private void endIfAbandoned(BuildRecord build) {
    if (build.hasBuilder() || !build.equals(orphan)) {
      orphan = build;
      orphanedAt = clock.instant();
    }
    Duration down =
        build.hasBuilder()
            ? catalog.downFor(build.getBuilder().getNode())
            : Duration.between(orphanedAt, clock.instant());
    if (catalog.isLeader() && down.compareTo(Placement.LOST_AFTER) >= 0) {
      var end = EndBuild.newBuilder().setBuild(build.getId());
      var _ = catalog.submit(Command.newBuilder().setEndBuild(end));
    }
  }
}
