package org.seqshard.query.shard;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.GroupTotals;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.wire.Scan;
import org.seqshard.wire.ShardReply;

/** The groups of a scan from several ranges, summed into one reply. Thread-safe. */
public final class Totals {
  private final GroupTotals groups;
  private final LongConsumer take = WorkMemory.taker();
  private final int rowBytes;

  /** The first batch, until a second comes. Alone it needs no summing. */
  private @Nullable RowBatch only;

  private boolean started;

  public Totals(Scan scan) {
    this.groups = new GroupTotals(scan.getOutputsCount(), scan.getMeasuresCount(), take);
    this.rowBytes = Long.BYTES * (scan.getOutputsCount() + scan.getMeasuresCount());
  }

  public synchronized void add(RowBatch batch) {
    if (!started) {
      started = true;
      take.accept((long) rowBytes * batch.rows());
      only = batch;
      return;
    }
    if (only != null) {
      groups.add(only);
      only = null;
    }
    groups.add(batch);
  }

  public synchronized ShardReply.Builder answer() {
    take.accept((long) rowBytes * groups.size());
    RowBatch all = only != null ? only : groups.rows(Integer.MAX_VALUE).next();
    var reply = ShardReply.newBuilder();
    return all == null ? reply : reply.setRows(RowCodec.pack(all));
  }
}
