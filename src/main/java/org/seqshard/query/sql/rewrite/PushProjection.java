package org.seqshard.query.sql.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql2rel.RelFieldTrimmer;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.wire.Field;

/** Drops the columns that nothing reads, down to the scans. Calcite calls it by reflection. */
public final class PushProjection extends RelFieldTrimmer {
  /** The columns that some reader takes from each {@link OnceRel}, by its number. */
  private final Map<Integer, ImmutableBitSet> stored = new HashMap<>();

  private PushProjection(RelNode plan) {
    super(null, Rels.builder(plan));
  }

  /** Of a query and its feeds, which may read the same stored rows. */
  static List<RelNode> in(List<RelNode> plans) {
    var trimmer = new PushProjection(plans.getFirst());
    while (true) {
      Map<Integer, ImmutableBitSet> known = Map.copyOf(trimmer.stored);
      List<RelNode> trimmed = plans.stream().map(trimmer::trim).toList();
      if (known.equals(trimmer.stored)) {
        return trimmed;
      }
    }
  }

  /** Any reader may be the one that stores the rows, so all must have the same columns. */
  public TrimResult trimFields(OnceRel once, ImmutableBitSet used, Set<RelDataTypeField> extra) {
    ImmutableBitSet read = stored.merge(once.number(), used, ImmutableBitSet::union);
    ImmutableBitSet kept = read.isEmpty() ? ImmutableBitSet.of(0) : read;
    TrimResult input = trimChild(once, once.getInput(), kept, Set.of());
    List<RexNode> columns = Rels.columns(input.left);
    RelNode rows =
        Rels.project(
            input.left,
            kept.asList().stream().map(input.right::getTarget).map(columns::get).toList());
    // A window that nobody reads is gone, and its choice with it.
    return result(
        Rels.contains(rows, OpenChoices::chooses) ? new OnceRel(rows, once.number()) : rows,
        createMapping(kept, Rels.width(once)));
  }

  /** Calcite's own loses columns that a subquery reads, so these outer rows stay whole. */
  @Override
  public TrimResult trimFields(
      LogicalCorrelate join, ImmutableBitSet used, Set<RelDataTypeField> extra) {
    return trimFields((RelNode) join, used, extra);
  }

  /** Calcite's own merges an OFFSET into a LIMIT below it, which then gives too many rows. */
  @Override
  public TrimResult trimFields(Sort sort, ImmutableBitSet used, Set<RelDataTypeField> extra) {
    if (sort.offset == null || sort.fetch != null || !sort.getSortExps().isEmpty()) {
      return super.trimFields(sort, used, extra);
    }
    TrimResult input = trimChild(sort, sort.getInput(), used, Set.of());
    return result(sort.copy(sort.getTraitSet(), List.of(input.left)), input.right);
  }

  public TrimResult trimFields(
      SmallTableRel small, ImmutableBitSet used, Set<RelDataTypeField> extra) {
    ImmutableBitSet kept = used.isEmpty() ? ImmutableBitSet.of(0) : used;
    var narrow = new SmallTableRel(small.getCluster(), small.table().keeping(kept.asList()));
    return result(narrow, createMapping(kept, small.getRowType().getFieldCount()));
  }

  public TrimResult trimFields(ScanRel scan, ImmutableBitSet used, Set<RelDataTypeField> extra) {
    List<ScanColumn> columns = scan.spec().columns();
    ImmutableBitSet kept = scan.spec().grouped() ? ImmutableBitSet.range(columns.size()) : used;
    if (kept.isEmpty()) {
      // Calcite's operators need at least one column, and this one is the cheapest.
      kept =
          ImmutableBitSet.of(
              columns.stream().map(column -> column.is(Field.SAMPLE)).toList().indexOf(true));
    }
    var narrow =
        new ScanRel(
            scan.getCluster(),
            scan.spec().withColumns(kept.asList().stream().map(columns::get).toList()));
    return result(narrow, createMapping(kept, columns.size()));
  }
}
