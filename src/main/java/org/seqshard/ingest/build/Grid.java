package org.seqshard.ingest.build;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * A cluster's nodes laid out as a square, in order of name. Any two reach each other through the
 * node in the row of one and the column of the other. So each of n nodes needs only 2 sqrt(n)
 * connections, and the same ones for every build.
 */
public final class Grid {
  private final List<String> nodes;
  private final Predicate<String> usable;
  private final int side;

  /** Nodes that are not usable keep their places, so that a fault moves no other. */
  public Grid(Collection<String> nodes, Predicate<String> usable) {
    this.nodes = nodes.stream().sorted().toList();
    this.usable = usable;
    this.side = (int) Math.ceil(Math.sqrt(nodes.size()));
  }

  public int row(String node) {
    return place(node) / side;
  }

  int column(String node) {
    return place(node) % side;
  }

  /** The node where the row and the column cross, or else the next usable one in the row. */
  public String crossing(String ofRow, String ofColumn) {
    int first = row(ofRow) * side;
    List<String> row = nodes.subList(first, Math.min(first + side, nodes.size()));
    for (int step = 0; step < row.size(); step++) {
      String node = row.get((column(ofColumn) + step) % row.size());
      if (usable.test(node)) {
        return node;
      }
    }
    return ofRow;
  }

  /** A node that has joined since shares a neighbour's place. */
  private int place(String node) {
    int found = Collections.binarySearch(nodes, node);
    return found >= 0 ? found : Math.min(-found - 1, nodes.size() - 1);
  }
}
