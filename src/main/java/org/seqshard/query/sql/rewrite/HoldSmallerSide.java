package org.seqshard.query.sql.rewrite;

import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.rules.JoinCommuteRule;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanRel;

/** A hash join holds its right input in memory, so a listing of a scan's rows goes on the left. */
record HoldSmallerSide() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    RelNode swapped =
        operator instanceof Join join
                && join.getJoinType().projectsRight()
                && !listsRows(join.getLeft())
                && listsRows(join.getRight())
            ? JoinCommuteRule.swap(join, true, Rels.builder(join))
            : null;
    return swapped == null ? operator : swapped;
  }

  private static boolean listsRows(RelNode operator) {
    return switch (operator) {
      case ScanRel scan -> !scan.spec().grouped();
      case Aggregate _ -> false;
      case Sort sort when sort.fetch != null -> false;
      default -> operator.getInputs().stream().anyMatch(HoldSmallerSide::listsRows);
    };
  }
}
