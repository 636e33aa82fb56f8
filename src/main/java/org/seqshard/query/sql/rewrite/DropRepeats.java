package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Union;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Adds a DISTINCT wherever only the presence of a row matters, for {@link PushCounts} to push. The
 * samples that have a hit are then asked for once each, and not once a hit.
 */
record DropRepeats() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    return switch (operator) {
      case Join join when !join.getJoinType().projectsRight() ->
          join.copy(join.getTraitSet(), List.of(join.getLeft(), Rels.distinct(join.getRight())));
      case SetOp set when !set.all && !(set instanceof Union) ->
          set.copy(set.getTraitSet(), set.getInputs().stream().map(Rels::distinct).toList());
      default -> operator;
    };
  }
}
