package org.seqshard.query.sql;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.run.Execution;
import org.seqshard.query.sql.run.Program;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.query.sql.scan.ScanText;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.query.sql.scan.TriedRel;
import org.seqshard.wire.Scan;

/** The answer to EXPLAIN: one row a line, each operator above its inputs. */
final class Explanation implements Program {
  static final List<Heading> HEADINGS = List.of(new Heading("plan", ColumnType.TEXT));

  private static final Pattern COLUMN = Pattern.compile("\\$(\\d{1,6})");
  private static final Pattern SLOT = Pattern.compile("\\?(\\d{1,6})");
  private static final int VALUE_CHARS = 40;

  private record Line(String indent, String text, @Nullable ScanSpec scan) {}

  private final List<Line> lines = new ArrayList<>();
  private final int liftedSlots;

  Explanation(RelNode main, List<RelNode> feeds, int liftedSlots) {
    this.liftedSlots = liftedSlots;
    add("", main);
    for (int i = 0; i < feeds.size(); i++) {
      lines.add(new Line("", "Before that, ?" + (liftedSlots + i) + " from", null));
      add("  ", feeds.get(i));
    }
  }

  private void add(String indent, RelNode operator) {
    List<String> columns =
        operator.getInputs().stream()
            .flatMap(input -> input.getRowType().getFieldNames().stream())
            .toList();
    String text =
        substitute(
            COLUMN,
            describe(operator).replace(" CHARACTER SET \"UTF-8\"", ""),
            columns.size(),
            columns::get);
    lines.add(new Line(indent, text, operator instanceof ScanRel scan ? scan.spec() : null));
    operator.getInputs().forEach(input -> add(indent + "  ", input));
  }

  private static String describe(RelNode operator) {
    return switch (operator) {
      case ScanRel scan -> "Scan for " + scan.getRowType().getFieldNames();
      case SmallTableRel small -> "Read " + small.table().name();
      case Project project -> "Compute " + project.getProjects();
      case Filter filter -> "Filter " + filter.getCondition();
      case Join join ->
          "Hash join (" + join.getJoinType().lowerName + ") on " + join.getCondition();
      case OnceRel once -> "Run once for all readers, as table " + once.number();
      case TriedRel _ -> "Keep a failure until the value is read";
      case Correlate _ -> "For each row of the first input, run the second";
      case Aggregate groups ->
          "Group by "
              + groups.getGroupSet().asList().stream().map(key -> "$" + key).toList()
              + " for "
              + groups.getAggCallList();
      case Sort sort ->
          (sort.getSortExps().isEmpty() ? "Take" : "Sort by " + sort.getSortExps())
              + (sort.fetch == null ? "" : " limit " + sort.fetch)
              + (sort.offset == null ? "" : " offset " + sort.offset);
      default -> operator.getRelTypeName().replace("Logical", "");
    };
  }

  @Override
  public RowSource open(Execution execution) {
    List<String> rows = new ArrayList<>();
    for (Line line : lines) {
      rows.add(
          line.indent()
              + substitute(SLOT, line.text(), liftedSlots, slot -> show(execution.value(slot))));
      if (line.scan() != null) {
        explain(execution.bound(line.scan()).scans(), execution)
            .forEach(row -> rows.add(line.indent() + "  " + row));
      }
    }
    return RowSource.of(
        List.of(new RowBatch(rows.size(), List.of(new Column.Boxed(rows.toArray())))));
  }

  private static List<String> explain(List<Scan> scans, Execution execution) {
    List<String> rows = new ArrayList<>();
    for (Scan scan : scans) {
      rows.addAll(ScanText.lines(scan, execution.dataset()));
      execution.engine().explain(scan).lines().forEach(row -> rows.add("  " + row));
    }
    return scans.isEmpty() ? List.of("nothing: no row can qualify") : rows;
  }

  private static String show(Object value) {
    return value instanceof Set<?> set
        ? set.size() + " values"
        : Ascii.truncate(value.toString(), VALUE_CHARS, "...");
  }

  private static String substitute(
      Pattern reference, String text, int known, IntFunction<String> names) {
    return reference
        .matcher(text)
        .replaceAll(
            found -> {
              int index = Integer.parseInt(found.group(1));
              return Matcher.quoteReplacement(index < known ? names.apply(index) : found.group());
            });
  }
}
