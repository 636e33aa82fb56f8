package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql2rel.RelFieldTrimmer;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.wire.Field;

/** Drops the columns that nothing reads, down to the scans. Calcite calls it by reflection. */
public final class PushProjection extends RelFieldTrimmer {
  PushProjection(RelNode plan) {
    super(null, Rels.builder(plan));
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
