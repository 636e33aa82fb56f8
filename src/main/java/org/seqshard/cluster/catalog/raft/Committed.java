package org.seqshard.cluster.catalog.raft;

import java.util.Optional;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.Command;

/** What this node knows to be committed, from Raft or from other nodes. It only moves forward. */
public interface Committed {
  Optional<CatalogState> known();

  /** The command led to this state. */
  void learn(Command command, CatalogState after);

  void learn(CatalogState state);
}
