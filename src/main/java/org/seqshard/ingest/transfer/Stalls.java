package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.toSet;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.DiskReport;
import org.seqshard.wire.DiskRequest;
import org.seqshard.wire.IngestGrpc;

/**
 * Finds the nodes whose disks have <i>stalled</i>, which still answer pings. A node says so of
 * itself only if the disks of others answer: where all are slow, going round one gains nothing.
 */
public final class Stalls {
  public static final int AFTER_SECONDS = 4;

  private static final int REPORTED_AFTER_SECONDS = 10;
  private static final int COMPARED_DISKS = 8;
  private static final Duration LONGEST_COMPARISON = Duration.ofSeconds(10);
  private static final Duration BELIEVED_FOR = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Peers peers;
  private final Set<String> stalled =
      Collections.newSetFromMap(
          Caffeine.newBuilder().expireAfterWrite(BELIEVED_FOR).<String, Boolean>build().asMap());
  private final Rota waitedFor = new Rota(8, 10);
  private final Rota pressing = new Rota(8, 10);

  Stalls(Catalog catalog, Peers peers) {
    this.catalog = catalog;
    this.peers = peers;
  }

  boolean has(String node) {
    return stalled.contains(node);
  }

  public DiskReport ownReport() {
    OwnDisk disk = peers.ownDisk();
    return DiskReport.newBuilder()
        .setSilentSeconds(disk.silentSeconds())
        .setStalled(disk.isStalled())
        .build();
  }

  /** Call it several times a second, from one thread. */
  public void judgeOwnDisk() {
    OwnDisk disk = peers.ownDisk();
    disk.beginComparison(LONGEST_COMPARISON);
    disk.setStalled(disk.silentSeconds() >= AFTER_SECONDS && (disk.isStalled() || othersCanDo()));
    disk.setSilenceShared(disk.silentSeconds() >= AFTER_SECONDS && othersAreSilent());
  }

  public Optional<String> problem() {
    int seconds = peers.ownDisk().silentSeconds();
    return seconds < REPORTED_AFTER_SECONDS
        ? Optional.empty()
        : Optional.of("has not been able to write to its disk for " + seconds + " s.");
  }

  /**
   * Those that seem down are asked too: with their disks the voters may have stopped. Nodes whose
   * reads hang may not answer at all.
   */
  private boolean othersAreSilent() {
    List<String> asked = othersByLot().limit(COMPARED_DISKS).toList();
    List<DiskReport> disks = askAll(asked);
    return !asked.isEmpty()
        && (2 * countSilent(disks) >= disks.size() || 2 * disks.size() < asked.size());
  }

  /** On platform threads, since reads that hang can hold every carrier. */
  private List<DiskReport> askAll(List<String> nodes) {
    return InParallel.map(nodes, nodes.size(), this::ask).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static long countSilent(List<DiskReport> disks) {
    return disks.stream().filter(disk -> disk.getSilentSeconds() >= AFTER_SECONDS).count();
  }

  private Stream<String> othersByLot() {
    List<String> others = new ArrayList<>(catalog.current().nodes().keySet());
    others.remove(catalog.self().getNode());
    Collections.shuffle(others);
    return others.stream();
  }

  private boolean othersCanDo() {
    List<String> others = othersByLot().filter(catalog::isUp).toList();
    int needed = Math.max(2, catalog.current().settings().getMinCopies());
    return others.size() >= needed
        && others.stream()
            .limit(needed)
            .map(this::ask)
            .allMatch(answer -> answer.filter(disk -> disk.getSilentSeconds() == 0).isPresent());
  }

  /** Asks these nodes, those that have stalled, and a builder whose turn this node waits for. */
  void askSome(Set<String> awaited) {
    CatalogState state = catalog.current();
    List<String> queue = state.head().getBuildQueueList();
    Stream<String> ahead =
        queue.contains(catalog.self().getNode())
            ? Stream.concat(
                state
                    .build()
                    .filter(b -> b.hasBuilder())
                    .map(b -> b.getBuilder().getNode())
                    .stream(),
                queue.stream().limit(1))
            : Stream.empty();
    Sets.union(
            waitedFor.next(awaited),
            pressing.next(Stream.concat(ahead, stalled.stream()).collect(toSet())))
        .forEach(node -> Thread.startVirtualThread(() -> update(node)));
  }

  private void update(String node) {
    ask(node)
        .ifPresent(
            disk -> {
              if (disk.getStalled()) {
                stalled.add(node);
              } else {
                stalled.remove(node);
              }
            });
  }

  private Optional<DiskReport> ask(String node) {
    try {
      return Optional.of(
          IngestGrpc.newBlockingStub(peers.channel(node))
              .withDeadlineAfter(Timing.BRIEF_CALL)
              .reportDisk(DiskRequest.getDefaultInstance()));
    } catch (StatusRuntimeException | SeqshardException _) {
      return Optional.empty();
    }
  }
}
