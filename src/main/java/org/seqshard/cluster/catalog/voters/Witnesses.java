package org.seqshard.cluster.catalog.voters;

import java.util.Optional;
import java.util.Set;
import org.seqshard.cluster.catalog.CatalogState;

/** The nodes besides the voters that may know a later state, and so other voters. */
public interface Witnesses {
  /**
   * What they said.
   *
   * @param awaited the silent nodes without whose word the state may be a rolled-back one
   * @param silent all that were asked in vain
   * @param voters those that answered, by their present names
   * @param recovering the nodes that claim a recovery
   */
  record Testimony(
      Set<String> awaited, Set<String> silent, Set<String> voters, Set<String> recovering) {}

  /** What this node tells those who ask it, until it has joined. */
  void claimRecovery(boolean claimed);

  /** Empty if one knows better, in which case this node is catching up. Blocks. */
  Optional<Testimony> ask(CatalogState known, boolean everyNode);
}
