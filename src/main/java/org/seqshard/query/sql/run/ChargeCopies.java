package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Has each call that copies text charge for its last long result. One row can hold hundreds of
 * copies of a sequence before any {@link Guard} sees it.
 */
final class ChargeCopies implements Rewrite {
  private static final Set<SqlOperator> COPYING =
      Set.of(
          Functions.REVCOMP,
          SqlStdOperatorTable.LOWER,
          SqlStdOperatorTable.SUBSTRING,
          SqlStdOperatorTable.TRIM,
          SqlStdOperatorTable.UPPER,
          SqlLibraryOperators.LEFT,
          SqlLibraryOperators.REVERSE,
          SqlLibraryOperators.RIGHT,
          SqlLibraryOperators.SPLIT_PART);

  @Override
  public RelNode apply(RelNode operator) {
    RexBuilder rex = Rels.rex(operator);
    Map<RexNode, Long> numbers = new HashMap<>();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall original) {
            RexNode call = super.visitCall(original);
            if (!COPYING.contains(original.getOperator())) {
              return call;
            }
            long number =
                numbers.computeIfAbsent(
                    call, _ -> ((long) operator.getId() << Integer.SIZE) + numbers.size());
            return RowFunction.call(
                rex,
                call.getType(),
                "copied",
                List.of(call, rex.makeBigintLiteral(BigDecimal.valueOf(number))));
          }
        });
  }
}
