package org.seqshard.cluster.catalog;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.seqshard.wire.Command;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Range;

/** One node's way to the catalog. Thread-safe. */
public interface Catalog {
  /** This node's name and boot. */
  Holder self();

  /** The newest state that this node has heard of: committed, but perhaps not the last. */
  CatalogState current();

  /**
   * The state for a query. Its version is at least any that was acknowledged, or held on any node,
   * before this call. Nearly always returns at once; throws NO_QUORUM if the node is out of touch
   * with the voters.
   */
  StateHold hold();

  /** Waits until {@link #current} has at least this index. Throws NO_QUORUM if it cannot. */
  CatalogState awaitIndex(long index);

  /**
   * Blocks until the outcome is known, trying again across elections. After {@link Outcome.Done},
   * {@link #current} shows the change, and every node's {@link #hold} shows a new version or user.
   */
  Outcome submit(Command.Builder command);

  /** How long the node has been out of touch with the voters; zero while it is in touch. */
  Duration downFor(String node);

  default boolean isUp(String node) {
    return downFor(node).isZero();
  }

  /**
   * No node that is up has, or will take, a hold on a state below this index. So files that had
   * left the catalog by this index can go.
   */
  long oldestIndexInUse();

  /** The same for this node's own holds. */
  long oldestOwnIndex();

  /** Who may have the files of a range of an earlier state: its replicas then, and later ones. */
  List<String> holdersOf(Range earlier);

  /** Whether this state still names every file that the states from that index on have named. */
  boolean keepsFilesSince(long index, CatalogState state);

  /** Whether this node leads the voters. Two may think so for a moment, so it is only a hint. */
  boolean isLeader();

  /** Whether this node passes on the voters' words to its squad, as far as it knows. */
  boolean isRelay();

  /** Whether this node's catalog files still hold records from before the last purge. */
  boolean holdsPurgedRecords();

  /** Calls the listener with new states, in order, perhaps skipping some. It must not block. */
  void onChange(Consumer<CatalogState> listener);
}
