package org.seqshard.query.sql;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.language.Frontend;
import org.seqshard.query.sql.language.Statement;
import org.seqshard.query.sql.rewrite.LocusCheck;
import org.seqshard.query.sql.rewrite.Metadata;
import org.seqshard.query.sql.rewrite.NameCheck;
import org.seqshard.query.sql.rewrite.RefuseUnpushed;
import org.seqshard.query.sql.rewrite.Rewriter;
import org.seqshard.query.sql.rewrite.Slots;
import org.seqshard.query.sql.rewrite.SubQueryKeys;
import org.seqshard.query.sql.rewrite.SubQueryKeys.Choice;
import org.seqshard.query.sql.run.Compiler;
import org.seqshard.query.sql.run.Execution;
import org.seqshard.query.sql.run.Program;
import org.seqshard.query.sql.scan.Operand;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.query.sql.shape.Shape;
import org.seqshard.query.sql.shape.SourceMap;

/**
 * All that the queries of one shape have in common. It depends on no dataset and no value.
 *
 * @param otherKeys with which to plan again if this needs too much memory
 */
record Plan(
    List<Heading> headings,
    List<NameCheck> checks,
    List<LocusCheck> locusChecks,
    List<Program> feeds,
    List<ScanSpec> scans,
    Program program,
    List<Choice> otherKeys) {

  static Plan of(Shape shape, boolean pushdown, Choice choice, Runnable checkpoint) {
    Statement statement = Frontend.analyze(shape, Metadata::new, checkpoint);
    var slots = new Slots(statement.operators().getCluster(), shape.values().size());
    List<NameCheck> checks = NameCheck.findIn(statement, slots);
    var keys = new SubQueryKeys(choice);
    Rewriter.Rewritten rewritten =
        new Rewriter(slots, pushdown, keys).rewrite(statement.operators());
    List<RelNode> parts = rewritten.parts();
    RefuseUnpushed.checkSharedSearches(
        parts.stream().flatMap(part -> scansOf(part).stream()).toList());
    RelNode main = parts.getFirst();
    List<RelNode> feeds = parts.subList(1, parts.size());
    return new Plan(
        statement.explain() ? Explanation.HEADINGS : statement.headings(),
        checks,
        rewritten.checks(),
        feeds.stream().map(Compiler::compile).toList(),
        scansOf(main),
        statement.explain()
            ? new Explanation(main, feeds, shape.values().size())
            : Compiler.compile(main),
        keys.others());
  }

  private static List<ScanSpec> scansOf(RelNode operator) {
    return operator instanceof ScanRel scan
        ? List.of(scan.spec())
        : operator.getInputs().stream().flatMap(input -> scansOf(input).stream()).toList();
  }

  /** Checks every value before the first row, so that a mistake never follows part of an answer. */
  RowSource open(Execution execution, SourceMap source) {
    for (NameCheck check : checks) {
      try {
        check.run(execution, execution.chroms()::add);
      } catch (SeqshardException e) {
        throw check.names() instanceof Operand.Slot(int slot) ? source.atSlot(slot, e) : e;
      }
    }
    scans.forEach(execution::bound);
    locusChecks.forEach(check -> check.run(execution));
    return execution.chroms().checked(program.open(execution), execution.engine());
  }
}
