package org.seqshard.cluster.catalog.voters;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets only one node recover, however many were told to. Two without a vote freeze no node in
 * common, and would each form a catalog. So a node shows a claim before it asks the others, and
 * goes on only if none of them shows one. Of several, the first by name keeps its claim: this is
 * Burns's lock of one bit.
 */
final class RecoveryTurn {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryTurn.class);

  private final String name;
  private final Consumer<Boolean> show;
  private boolean claimed;
  private boolean taken;
  private Set<String> reported = Set.of();

  RecoveryTurn(String name, Consumer<Boolean> show) {
    this.name = name;
    this.show = show;
  }

  /**
   * Whether this node may go on, given those that showed a claim when asked after the last call.
   */
  boolean take(Set<String> claimants) {
    taken |= claimed && claimants.stream().allMatch(name::equals);
    claimed = taken || claimants.stream().noneMatch(other -> other.compareTo(name) < 0);
    show.accept(claimed);
    Set<String> others = Set.copyOf(Sets.difference(claimants, Set.of(name)));
    if (!taken && !reported.containsAll(others)) {
      reported = others;
      LOG.info("{} were also given --recover. Only one node acts on it.", others);
    }
    return taken;
  }
}
