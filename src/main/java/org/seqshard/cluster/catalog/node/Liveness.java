package org.seqshard.cluster.catalog.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.node.Reports.Report;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.NodeRecord;

/**
 * What the voters say of the nodes. A node is down when most of the voters that answer miss it.
 * Without a majority the last view stands. Thread-safe.
 */
final class Liveness {
  private final LongSupplier clock;
  private final Consumer<String> onReturn;
  private volatile Map<Long, Long> absentSinceByBoot = Map.of();
  private volatile long oldestIndexInUse;
  private Map<String, Long> downSinceByName = Map.of();
  private List<Long> countedDigests = List.of();

  Liveness(LongSupplier nanoClock, Consumer<String> onReturn) {
    this.clock = nanoClock;
    this.onReturn = onReturn;
  }

  synchronized void review(Reports reports, CatalogState state) {
    long now = clock.getAsLong();
    long downAfter = Intervals.of(state).downAfterNanos();
    List<GlanceReply> replies =
        reports.ofMajority(state, now - downAfter / 2).stream().map(Report::reply).toList();
    if (replies.isEmpty()) {
      return;
    }
    oldestIndexInUse =
        replies.stream().mapToLong(GlanceReply::getOldestIndexInUse).min().orElseThrow();
    List<Long> digests = replies.stream().map(reply -> reply.getAbsentees().getDigest()).toList();
    if (!digests.equals(countedDigests)) {
      countedDigests = digests;
      count(replies, now - downAfter);
      noteReturns(state, now - 2 * downAfter);
    }
  }

  private void count(List<GlanceReply> replies, long lastHeardNanos) {
    Multiset<Long> missed = HashMultiset.create();
    replies.forEach(reply -> missed.addAll(reply.getAbsentees().getBootsList()));
    Map<Long, Long> next = new HashMap<>();
    for (Long boot : missed.elementSet()) {
      if (missed.count(boot) > replies.size() / 2) {
        next.put(boot, absentSinceByBoot.getOrDefault(boot, lastHeardNanos));
      }
    }
    absentSinceByBoot = next;
  }

  /**
   * Tells only of nodes that were away for long, since TCP has then backed off as long. One that
   * was missed briefly may be short of CPU, and a new connection from every node would keep it so.
   */
  private void noteReturns(CatalogState state, long awayBeforeNanos) {
    Map<String, Long> down = new HashMap<>();
    for (NodeRecord node : state.nodes().values()) {
      Long since = absentSinceByBoot.get(node.getBoot());
      if (since != null) {
        down.put(node.getName(), since);
      }
    }
    downSinceByName.forEach(
        (node, since) -> {
          if (!down.containsKey(node) && since - awayBeforeNanos < 0) {
            onReturn.accept(node);
          }
        });
    downSinceByName = down;
  }

  Duration downFor(String node, CatalogState state) {
    var record = state.nodes().get(node);
    if (record == null) {
      return Duration.ofNanos(Long.MAX_VALUE);
    }
    Long since = absentSinceByBoot.get(record.getBoot());
    return since == null ? Duration.ZERO : Duration.ofNanos(clock.getAsLong() - since);
  }

  long oldestIndexInUse() {
    return oldestIndexInUse;
  }
}
