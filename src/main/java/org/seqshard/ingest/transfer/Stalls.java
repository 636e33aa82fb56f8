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

  /** Those that seem down are asked too: with their disks the voters may have stopped. */
  public static List<String> compared(Catalog catalog) {
    return othersByLot(catalog).limit(COMPARED_DISKS).toList();
  }

  /** For a node that stands still. Others that do not answer may stand still for the same cause. */
  public static boolean mostWork(Peers peers, List<String> nodes, Duration patience) {
    List<DiskReport> disks = askAll(peers, nodes, patience);
    return nodes.isEmpty() || 2 * (disks.size() - countSilent(disks)) > nodes.size();
  }

  /** Nodes whose reads hang may not answer at all. */
  private boolean othersAreSilent() {
    List<String> asked = compared(catalog);
    List<DiskReport> disks = askAll(peers, asked, Timing.BRIEF_CALL);
    return !asked.isEmpty()
        && (2 * countSilent(disks) >= disks.size() || 2 * disks.size() < asked.size());
  }

  /** On platform threads, since reads that hang can hold every carrier. */
  private static List<DiskReport> askAll(Peers peers, List<String> nodes, Duration patience) {
    return InParallel.map(nodes, nodes.size(), node -> ask(peers, node, patience)).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static long countSilent(List<DiskReport> disks) {
    return disks.stream().filter(disk -> disk.getSilentSeconds() >= AFTER_SECONDS).count();
  }

  private static Stream<String> othersByLot(Catalog catalog) {
    List<String> others = new ArrayList<>(catalog.current().nodes().keySet());
    others.remove(catalog.self().getNode());
    Collections.shuffle(others);
    return others.stream();
  }

  private boolean othersCanDo() {
    List<String> others = othersByLot(catalog).filter(catalog::isUp).toList();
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
    return ask(peers, node, Timing.BRIEF_CALL);
  }

  private static Optional<DiskReport> ask(Peers peers, String node, Duration patience) {
    try {
      return Optional.of(
          IngestGrpc.newBlockingStub(peers.channel(node))
              .withDeadlineAfter(patience)
              .reportDisk(DiskRequest.getDefaultInstance()));
    } catch (StatusRuntimeException | SeqshardException _) {
      return Optional.empty();
    }
  }
}
