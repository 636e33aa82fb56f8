package org.seqshard.query.sql.rewrite;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.seqshard.common.engine.Dataset;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.query.sql.language.Statement;
import org.seqshard.query.sql.scan.Bindings;
import org.seqshard.query.sql.scan.Operand;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Field;

/** Names in a query that the version must know, even if no row would ever reach them. */
public record NameCheck(Kind kind, Operand names) {
  /** What the names are of. */
  public enum Kind {
    TAG,
    TRACK,
    SAMPLE,
    CHROM
  }

  /** Only the shards know the chroms, so those are just handed on. */
  public void run(Bindings bindings, Consumer<String> chroms) {
    Dataset dataset = bindings.dataset();
    Consumer<String> check =
        switch (kind) {
          case TAG -> dataset::tagged;
          case TRACK -> dataset::track;
          case SAMPLE -> dataset::sample;
          case CHROM -> chroms;
        };
    names.texts(bindings).forEach(check);
  }

  /** The checks of a query as it was written, before any part of it is simplified away. */
  public static List<NameCheck> findIn(Statement query, Slots slots) {
    List<NameCheck> checks = new ArrayList<>();
    Map<CorrelationId, RelNode> outerRows = new HashMap<>();
    Rewrite survey =
        operator -> {
          operator.getVariablesSet().forEach(id -> outerRows.put(id, operator.getInput(0)));
          return operator;
        };
    Rewrite visit = operator -> operator.accept(new Finder(operator, outerRows, slots, checks));
    for (RelNode part : Iterables.concat(List.of(query.operators()), query.selects())) {
      var _ = survey.everywhere(part);
      var _ = visit.everywhere(part);
    }
    return checks.stream().distinct().toList();
  }

  private static final class Finder extends RexShuttle {
    private final RelNode operator;
    private final Map<CorrelationId, RelNode> outerRows;
    private final Slots slots;
    private final List<NameCheck> checks;

    Finder(
        RelNode operator,
        Map<CorrelationId, RelNode> outerRows,
        Slots slots,
        List<NameCheck> checks) {
      this.outerRows = outerRows;
      this.operator = operator;
      this.slots = slots;
      this.checks = checks;
    }

    @Override
    public RexNode visitCall(RexCall call) {
      List<RexNode> operands = call.getOperands();
      LocusCall locusCall = LocusCall.of(call);
      if (locusCall != null) {
        add(Kind.TRACK, locusCall.b());
      } else if (call.getOperator().equals(Functions.TAGGED)) {
        add(Kind.SAMPLE, operands.getFirst());
        operands.stream().skip(1).forEach(tag -> add(Kind.TAG, tag));
      } else if (call.isA(SqlKind.SEARCH)) {
        RexUtil.expandSearch(Rels.rex(operator), null, call).accept(this);
      } else if (call.getOperator().equals(Functions.IN_SET) || isEquality(call.getKind())) {
        compared(operands.get(0), operands.get(1));
        compared(operands.get(1), operands.get(0));
      }
      return super.visitCall(call);
    }

    private static boolean isEquality(SqlKind kind) {
      return switch (kind) {
        case EQUALS, NOT_EQUALS, IS_DISTINCT_FROM, IS_NOT_DISTINCT_FROM -> true;
        default -> false;
      };
    }

    private void compared(RexNode column, RexNode names) {
      for (Lineage lineage : lineages(column)) {
        if (lineage.always(Lineage::isSample)) {
          add(Kind.SAMPLE, names);
        } else if (lineage.always(origin -> origin.isScanned(Field.TRACK))) {
          add(Kind.TRACK, names);
        } else if (lineage.always(origin -> origin.isScanned(Field.CHROM))) {
          add(Kind.CHROM, names);
        }
      }
    }

    private List<Lineage> lineages(RexNode column) {
      if (column instanceof RexFieldAccess access
          && access.getReferenceExpr() instanceof RexCorrelVariable row) {
        RelNode outer = outerRows.get(row.id);
        return outer != null && outer.getRowType().equals(row.getType())
            ? List.of(new Lineage(outer, access.getField().getIndex()))
            : List.of();
      }
      return Lineage.read(operator, column);
    }

    private void add(Kind kind, RexNode names) {
      Operand operand = Types.isText(names.getType()) ? slots.operand(names) : null;
      if (operand != null) {
        checks.add(new NameCheck(kind, operand));
      }
    }
  }
}
