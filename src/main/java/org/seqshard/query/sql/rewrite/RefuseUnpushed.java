package org.seqshard.query.sql.rewrite;

import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.SourceBinder;
import org.seqshard.wire.Field;

/**
 * Refuses a PAM, or a condition on mismatches, that did not reach its scan. Left alone, the second
 * would quietly filter an exact search.
 */
record RefuseUnpushed() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    boolean filters = operator instanceof Filter || operator instanceof Join;
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            if (filters
                && Lineage.read(operator, column)
                    .getFirst()
                    .sometimes(RefuseUnpushed::isExactSearch)) {
              throw SourceBinder.unboundedMismatches();
            }
            return column;
          }

          @Override
          public RexNode visitCall(RexCall call) {
            if (call.getOperator().equals(Functions.PAM3)
                || call.getOperator().equals(Functions.PAM5)) {
              throw new SeqshardException(
                  ErrorCode.BAD_QUERY,
                  "A search of matches takes one pam = '...' and one pam5 = '...', each joined to its motifs by AND.");
            }
            return super.visitCall(call);
          }
        });
  }

  private static boolean isExactSearch(Lineage origin) {
    return origin.isScanned(Field.MISMATCHES)
        && !((ScanRel) origin.operator()).spec().left().inexact();
  }
}
