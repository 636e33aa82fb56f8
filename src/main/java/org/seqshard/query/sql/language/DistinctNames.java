package org.seqshard.query.sql.language;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Names the columns of one table or answer from left to right, so that no two are alike. */
final class DistinctNames {
  private final Set<String> given;
  private final Set<String> taken = new HashSet<>();

  /** A name that is made up gives way to these, wherever they stand. */
  DistinctNames(Collection<String> given) {
    this.given = Set.copyOf(given);
  }

  String ofGiven(String name) {
    return taken.add(name) ? name : ofMadeUp(name);
  }

  String ofMadeUp(String base) {
    String name = base;
    for (int copy = 2; given.contains(name) || !taken.add(name); copy++) {
      name = base + "_" + copy;
    }
    return name;
  }
}
