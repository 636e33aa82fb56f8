package org.seqshard.cluster.catalog.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;

/**
 * The nodes through which this one hears the voters: its squad's relays, and while those have no
 * news, a spare drawn from the whole cluster. Turning to the voters instead would bring them a
 * connection from every node just when the cluster is overloaded. Thread-safe.
 */
final class Relays {
  private static final int MAX_DOUBLINGS = 3;

  private final Squads squads;
  private final LongSupplier clock;
  private final Predicate<String> isOpening;
  private final RandomGenerator random;
  private List<String> own = List.of();
  private boolean waiting;
  private long waitingSinceNanos;
  private @Nullable String spare;
  private long spareTrustedNanos;
  private int fruitlessSpares;

  /** The predicate says whether a connection to a node is being made. */
  Relays(String name, LongSupplier nanoClock, Predicate<String> isOpening, RandomGenerator random) {
    this.squads = new Squads(name);
    this.clock = nanoClock;
    this.isOpening = isOpening;
    this.random = random;
  }

  /** As {@link #current}, and from now on they owe this node news. */
  synchronized List<String> ask(CatalogState state, Predicate<String> isUp) {
    List<String> relays = current(state, isUp);
    waitingSinceNanos = waiting ? waitingSinceNanos : clock.getAsLong();
    waiting = !relays.isEmpty();
    return relays;
  }

  /** None if this node is to call the voters itself. */
  synchronized List<String> current(CatalogState state, Predicate<String> isUp) {
    long now = clock.getAsLong();
    own = squads.ownRelays(state, isUp);
    List<String> relays = new ArrayList<>(own);
    Intervals intervals = Intervals.of(state);
    if (waiting && !own.isEmpty() && now - waitingSinceNanos > intervals.renewalNanos() * 3 / 4) {
      long trust = (intervals.leaseNanos() / 2) << Math.min(fruitlessSpares, MAX_DOUBLINGS);
      // Another spare would need a handshake too, and make this one slower.
      if (spare == null || (now - spareTrustedNanos > trust && !isOpening.test(spare))) {
        List<String> others = new ArrayList<>(squads.callersOfVoters(state, isUp));
        others.removeAll(own);
        fruitlessSpares += spare == null ? 0 : 1;
        spare = others.get(random.nextInt(others.size()));
        spareTrustedNanos = now;
      }
      relays.add(spare);
    }
    return relays;
  }

  /** The relay has passed on recent replies from a majority of the voters. */
  synchronized void hadNews(String relay) {
    fruitlessSpares = 0;
    spareTrustedNanos = clock.getAsLong();
    waiting &= !own.contains(relay);
  }
}
