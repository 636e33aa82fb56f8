package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.seqshard.wire.Sighting;

/** When each run of a node, known by its boot, was last heard from. Thread-safe. */
final class Sightings {
  private final Map<Long, Last> byBoot = new HashMap<>();

  record Last(long nanos, long oldestIndexInUse, boolean uncallable) {}

  synchronized void add(List<Sighting> sightings, long now) {
    for (Sighting sighting : sightings) {
      long nanos = now - MILLISECONDS.toNanos(sighting.getAgoMillis());
      byBoot.merge(
          sighting.getBoot(),
          new Last(nanos, sighting.getOldestIndexInUse(), sighting.getUncallable()),
          (known, told) -> told.nanos() - known.nanos() >= 0 ? told : known);
    }
  }

  /** A run that has not been heard from gets its time to be, and may be reading anything. */
  synchronized Last last(long boot, long now) {
    return byBoot.computeIfAbsent(boot, _ -> new Last(now, 0, false));
  }

  synchronized void retain(Set<Long> boots) {
    byBoot.keySet().retainAll(boots);
  }

  /** Forgets those that are older than the limit, and gives the rest as a relay passes them on. */
  synchronized List<Sighting> within(long limitNanos, long now) {
    byBoot.values().removeIf(last -> now - last.nanos() > limitNanos);
    return byBoot.entrySet().stream()
        .map(
            run ->
                Sighting.newBuilder()
                    .setBoot(run.getKey())
                    .setAgoMillis((int) NANOSECONDS.toMillis(now - run.getValue().nanos()))
                    .setOldestIndexInUse(run.getValue().oldestIndexInUse())
                    .setUncallable(run.getValue().uncallable())
                    .build())
        .toList();
  }
}
