package org.seqshard.ingest.purge;

import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.DiskRequest;
import org.seqshard.wire.RoomReport;

/** Tells whether the nodes' disks can take a rebuild that does not save room. */
public record FreeRoom(NodeCalls calls, FileStore store) {
  /**
   * Before the commit an entry of the suffix array is staged, and sorted, and once more in pieces.
   */
  private static final int AMPLE_COPIES = 3;

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private record Disk(RoomReport room, long heldBytes) {}

  public RoomReport ownReport() {
    return RoomReport.newBuilder()
        .setFreeBytes(store.freeBytes())
        .setDisk(machine() + " " + store.folder().toFile().getTotalSpace())
        .build();
  }

  /** Disks that are taken for one only make a rebuild save room that it need not. */
  private static String machine() {
    try {
      return Files.readString(BOOT_ID).strip();
    } catch (IOException _) {
      return "";
    }
  }

  /** Goes by the nodes that answer. */
  boolean isShort(CatalogState state) {
    return isAnyShort(askAll(state));
  }

  /** A replica that is silent now may be back in time for its share. */
  boolean mayBeShort(CatalogState state) {
    List<Disk> disks = askAll(state);
    long held = disks.stream().mapToLong(Disk::heldBytes).sum();
    long all = state.ranges().stream().mapToLong(r -> Ranges.bytes(r) * r.getReplicasCount()).sum();
    return held < all || isAnyShort(disks);
  }

  private List<Disk> askAll(CatalogState state) {
    return InParallel.sideBySide(List.copyOf(state.nodes().keySet()), node -> ask(node, state))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean isAnyShort(List<Disk> disks) {
    return Multimaps.index(disks, disk -> disk.room.getDisk()).asMap().values().stream()
        .anyMatch(FreeRoom::isShort);
  }

  private static boolean isShort(Collection<Disk> shared) {
    long held = shared.stream().mapToLong(Disk::heldBytes).sum();
    return shared.stream().anyMatch(disk -> disk.room.getFreeBytes() < AMPLE_COPIES * held);
  }

  private Optional<Disk> ask(String node, CatalogState state) {
    long held =
        state.ranges().stream()
            .filter(range -> range.getReplicasList().contains(node))
            .mapToLong(Ranges::bytes)
            .sum();
    try {
      RoomReport room =
          calls.call(
              node,
              stub ->
                  stub.withDeadlineAfter(Timing.COLD_CALL)
                      .reportRoom(DiskRequest.getDefaultInstance()));
      return Optional.of(new Disk(room, held));
    } catch (SeqshardException _) {
      return Optional.empty();
    }
  }
}
