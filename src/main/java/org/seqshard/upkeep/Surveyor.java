package org.seqshard.upkeep;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;

/** Makes a {@link Survey}, and makes it again only once something has changed. Thread-safe. */
final class Surveyor {
  private final Catalog catalog;
  private @Nullable Survey last;
  private Map<String, Duration> lastAbsent = Map.of();

  Surveyor(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Nothing while this run of the node has not joined, or is out of touch with the voters. */
  synchronized Optional<Survey> survey() {
    CatalogState state = catalog.current();
    Holder self = catalog.self();
    NodeRecord record = state.nodes().get(self.getNode());
    if (record == null || record.getBoot() != self.getBoot() || !catalog.isUp(self.getNode())) {
      return Optional.empty();
    }
    Map<String, Duration> absent = new HashMap<>();
    for (String node : state.nodes().keySet()) {
      Duration down = catalog.downFor(node);
      if (!down.isZero()) {
        // A placement tells only the lost from those that have just gone down.
        boolean lost = down.compareTo(Placement.LOST_AFTER) >= 0;
        absent.put(node, lost ? Placement.LOST_AFTER : Duration.ofNanos(1));
      }
    }
    if (last == null || last.state().index() != state.index() || !absent.equals(lastAbsent)) {
      var placement = Placement.of(state, node -> absent.getOrDefault(node, Duration.ZERO));
      last = Survey.of(self.getNode(), state, placement);
      lastAbsent = absent;
    }
    return Optional.of(last);
  }
}
