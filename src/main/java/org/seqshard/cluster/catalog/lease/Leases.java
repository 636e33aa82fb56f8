package org.seqshard.cluster.catalog.lease;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.Forecast;

/**
 * The newest state of each epoch that may still be read, and when it may. Times are nanoseconds on
 * one clock of this node's. Not thread-safe.
 */
public final class Leases {
  private final Map<String, VoterForecast> testimonies = new HashMap<>();
  private final NavigableMap<Long, Lease> leases = new TreeMap<>();

  /** A majority shows at least the state's epoch from one time, and at most it until the other. */
  private record Lease(CatalogState state, long from, long until) {}

  public void learn(CatalogState state) {
    leases.put(state.epoch(), lease(state));
  }

  public void hear(String voter, Forecast forecast, Moment spoken) {
    testimonies.computeIfAbsent(voter, _ -> new VoterForecast()).add(forecast, spoken);
    leases.replaceAll((_, lease) -> lease(lease.state()));
    leases.values().stream()
        .filter(lease -> lease.from() <= spoken.latestNanos())
        .map(lease -> lease.state().epoch())
        .max(Long::compare)
        .ifPresent(shown -> leases.headMap(shown).clear());
  }

  /**
   * The state for a read that began at one time and ends now. Every read that ended before it began
   * had a majority at or above its epoch, and one of those voters is still at or below this one.
   */
  public Optional<CatalogState> readable(long began, long now) {
    for (Lease lease : leases.descendingMap().values()) {
      if (lease.from() <= now) {
        return began <= lease.until() ? Optional.of(lease.state()) : Optional.empty();
      }
    }
    return Optional.empty();
  }

  /** When another state next becomes readable without more news, or Long.MAX_VALUE. */
  public long nextStart(long now) {
    return leases.values().stream()
        .mapToLong(Lease::from)
        .filter(from -> from > now)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether a majority has spoken for any moment since this one. */
  public boolean reachPast(long time) {
    return leases.values().stream().anyMatch(lease -> lease.until() >= time);
  }

  /** The states that may still be read, oldest first. */
  public List<CatalogState> states() {
    return leases.values().stream().map(Lease::state).toList();
  }

  private Lease lease(CatalogState state) {
    long[] from = sorted(state, voter -> voter.reaches(state.epoch()));
    long[] until = sorted(state, voter -> voter.stays(state.epoch()));
    int majority = from.length / 2 + 1;
    return new Lease(state, from[majority - 1], until[until.length - majority]);
  }

  private long[] sorted(CatalogState state, ToLongFunction<VoterForecast> time) {
    return state.voters().stream()
        .map(voter -> testimonies.computeIfAbsent(voter, _ -> new VoterForecast()))
        .mapToLong(time)
        .sorted()
        .toArray();
  }
}
