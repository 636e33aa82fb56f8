package org.seqshard.query.join;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.GroupTotals;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.NamedColumns;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.wire.Scan;

/** A join at any distance: one side is indexed on disk, and each row of the other looks it up. */
final class ExchangeJoin implements RowSource {
  private final JoinWorkspace workspace;
  private final boolean keepsRight;
  private final FitWindow window;
  private final LocusIndex kept;
  private final FetchedRows streamed;
  private final Queue<RowBatch> ready = new ArrayDeque<>();
  private final RowCollector pairs;
  private final NamedColumns names;
  private boolean ended;

  private ExchangeJoin(Scan scan, JoinWorkspace workspace) {
    var plan = ExchangePlan.of(scan, workspace.shards().dataset());
    this.workspace = workspace;
    this.keepsRight = plan.keepsRight();
    this.window = new FitWindow(plan.fit());
    this.pairs = RowCollector.of(scan, ready::add);
    this.names = new NamedColumns(scan, workspace.shards().dataset());
    var footprint = new Footprint();
    this.kept = LocusIndex.load(plan.kept(), workspace, footprint);
    try {
      Side nearby = footprint.confine(plan.streamed(), FitWindow.distance(plan.fit()));
      this.streamed = new FetchedRows(nearby, workspace);
    } catch (RuntimeException e) {
      kept.close();
      throw e;
    }
  }

  static RowSource run(Scan scan, JoinWorkspace workspace) {
    var pairs = new ExchangeJoin(scan, workspace);
    return scan.getMeasuresCount() == 0
        ? pairs
        : GroupTotals.sum(
            pairs, scan.getOutputsCount(), scan.getMeasuresCount(), MemoryBudget.OF_HEAP);
  }

  @Override
  public @Nullable RowBatch next() {
    while (ready.isEmpty() && !ended) {
      step();
    }
    return ready.isEmpty() ? null : names.apply(ready.remove());
  }

  /** Makes one pair at most, since a single row may have more partners than fit in the heap. */
  private void step() {
    workspace.cancellation().check();
    Row partner = kept.next(window);
    if (partner != null) {
      pairs.add(keepsRight ? streamed : partner, keepsRight ? partner : streamed);
    } else if (streamed.next()) {
      window.aim(streamed.start, streamed.end, streamed.strand);
      kept.find(streamed, window);
    } else {
      ended = true;
      pairs.finish();
    }
  }

  @Override
  public void close() {
    try (kept) {
      streamed.close();
    }
  }
}
