package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Intersect;
import org.apache.calcite.rel.core.Minus;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.scan.Bindings;
import org.seqshard.query.sql.scan.Bounds;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Field;

/**
 * Loci that a query compares, by the conditions on the rows of each. If those keep them to
 * different samples or chroms, the comparison is never true, and its answer would mislead.
 */
public record LocusCheck(Condition a, Condition b) {
  private static final Set<SqlKind> EQUALITIES =
      Set.of(
          SqlKind.EQUALS,
          SqlKind.NOT_EQUALS,
          SqlKind.IS_DISTINCT_FROM,
          SqlKind.IS_NOT_DISTINCT_FROM);

  public void run(Bindings bindings) {
    var bounds = new Bounds(bindings);
    BitSet samples = bounds.samples(a);
    BitSet others = bounds.samples(b);
    if (!samples.isEmpty() && !others.isEmpty() && !samples.intersects(others)) {
      throw neverTrue(Field.SAMPLE);
    }
    Set<String> chroms = Objects.requireNonNullElse(bounds.texts(a, Field.CHROM), Set.of());
    Set<String> rest = Objects.requireNonNullElse(bounds.texts(b, Field.CHROM), Set.of());
    if (!chroms.isEmpty() && !rest.isEmpty() && Collections.disjoint(chroms, rest)) {
      throw neverTrue(Field.CHROM);
    }
  }

  private static SeqshardException neverTrue(Field field) {
    return new SeqshardException(
        ErrorCode.BAD_QUERY,
        field == Field.CHROM
            ? "The query compares loci that it keeps to different chroms, and those never meet."
            : "The query compares loci that it keeps to different samples. A locus belongs to its"
                + " sample, so those never meet. For samples with the same coordinates, write"
                + " a.chrom = b.chrom AND a.chrom_start < b.chrom_end AND b.chrom_start < a.chrom_end.");
  }

  /** Of a plan whose scans have their conditions. Refuses at once what no value could make true. */
  static List<LocusCheck> findIn(RelNode shared) {
    // The copy of the outer rows that a subquery is given must not be taken for those rows.
    Rewrite ownScan =
        operator ->
            operator instanceof ScanRel scan
                ? new ScanRel(scan.getCluster(), scan.spec())
                : operator;
    RelNode plan = ownScan.everywhere(shared);
    List<LocusCheck> checks = new ArrayList<>();
    var origins = new Origins(plan);
    Rewrite visit =
        operator -> {
          List<List<Lineage>> compared = comparedIn(operator, origins);
          if (compared.isEmpty() || OuterValues.copy(plan, operator)) {
            return operator;
          }
          for (List<Lineage> loci : compared) {
            checks.add(
                new LocusCheck(rowsOf(loci.getFirst(), origins), rowsOf(loci.getLast(), origins)));
            Field apart = new KeptApart(plan, origins, operator, loci).by();
            if (apart != null) {
              throw neverTrue(apart);
            }
          }
          return operator;
        };
    var _ = visit.everywhere(plan);
    checks.removeIf(check -> check.a.equals(check.b));
    return checks;
  }

  /** How many comparisons of loci the plan has. */
  static int countIn(RelNode plan) {
    return countIn(plan, new Origins(plan));
  }

  private static int countIn(RelNode operator, Origins origins) {
    return comparedIn(operator, origins).size()
        + operator.getInputs().stream().mapToInt(input -> countIn(input, origins)).sum();
  }

  private static List<List<Lineage>> comparedIn(RelNode operator, Origins origins) {
    List<List<Lineage>> pairs = new ArrayList<>();
    if (operator instanceof Intersect || operator instanceof Minus) {
      for (RelDataTypeField column : operator.getRowType().getFieldList()) {
        if (Types.isLocus(column.getType())) {
          List<Lineage> inputs = new Lineage(operator, column.getIndex()).sources();
          inputs.stream().skip(1).forEach(other -> pairs.add(List.of(inputs.getFirst(), other)));
        }
      }
    }
    operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            if (call.isA(EQUALITIES) || call.isA(SqlKind.OTHER_FUNCTION)) {
              pairs.add(
                  call.getOperands().stream()
                      .filter(operand -> Types.isLocus(operand.getType()))
                      .flatMap(operand -> origins.read(operator, operand).stream())
                      .toList());
            }
            return super.visitCall(call);
          }
        });
    pairs.removeIf(loci -> loci.size() != 2);
    return pairs;
  }

  private static Condition rowsOf(Lineage locus, Origins origins) {
    if (locus.operator() instanceof ScanRel scan) {
      return new Condition.All(scan.spec().left().conditions());
    }
    List<Lineage> sources = origins.sources(locus);
    return sources.isEmpty()
        ? Condition.All.ALWAYS
        : ConditionReader.combine(
            false, sources.stream().map(source -> rowsOf(source, origins)).toList());
  }
}
