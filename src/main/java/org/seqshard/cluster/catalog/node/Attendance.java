package org.seqshard.cluster.catalog.node;

import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.Absentees;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Sighting;

/** Whom one voter hears of, and which states they still read. Thread-safe. */
final class Attendance {
  private final LongSupplier clock;
  private final Sightings sightings = new Sightings();
  private Roll roll = new Roll(Absentees.getDefaultInstance(), 0);
  private long rolledNanos;
  private boolean rolled;

  record Roll(Absentees absentees, long oldestIndexInUse) {}

  Attendance(LongSupplier nanoClock) {
    this.clock = nanoClock;
  }

  synchronized Roll attend(List<Sighting> told, CatalogState state) {
    long now = clock.getAsLong();
    Intervals intervals = Intervals.of(state);
    if (now - rolledNanos > intervals.downAfterNanos() / 2) {
      // Nobody has called, not even this node, so it was paused or was no voter.
      sightings.retain(Set.of());
    }
    sightings.add(told, now);
    if (!rolled || now - rolledNanos > intervals.renewalNanos() / 2) {
      roll = call(state, now, intervals.downAfterNanos());
      rolledNanos = now;
      rolled = true;
    }
    return roll;
  }

  private Roll call(CatalogState state, long now, long downAfterNanos) {
    Set<Long> boots = new HashSet<>();
    var absentees = Absentees.newBuilder();
    long oldest = state.index();
    for (NodeRecord node : state.nodes().values()) {
      boots.add(node.getBoot());
      Sightings.Last last = sightings.last(node.getBoot(), now);
      boolean heard = now - last.nanos() <= downAfterNanos;
      if (!heard || last.uncallable()) {
        absentees.addBoots(node.getBoot());
      }
      if (heard) {
        oldest = Math.min(oldest, last.oldestIndexInUse());
      }
    }
    sightings.retain(boots);
    long digest =
        Hashing.farmHashFingerprint64().hashBytes(absentees.build().toByteArray()).asLong();
    return new Roll(absentees.setDigest(digest).build(), oldest);
  }
}
