package org.seqshard.query.shard;

import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.ShardReply;

/**
 * Sends one range's batches as numbered parts. Every replica makes the same parts from the same
 * files, so a gateway can go on from one replica where another stopped.
 *
 * <p>A reader goes on with bytes that it checked before a wait for the client. So later batches are
 * sent only if nothing has written to the files, and after a long wait these are checked anew.
 */
final class PartStream implements Consumer<RowBatch> {
  private static final long LONG_WAIT_NANOS = 1_000_000_000;

  private final Target target;
  private final OpenRanges ranges;
  private final Replies replies;
  private int parts;

  PartStream(Target target, OpenRanges ranges, Replies replies) {
    this.target = target;
    this.ranges = ranges;
    this.replies = replies;
  }

  @Override
  public void accept(RowBatch batch) {
    if (parts >= target.read().getSkipParts()) {
      var part = ShardReply.newBuilder().setMore(true).setRows(RowCodec.pack(batch));
      long start = System.nanoTime();
      send(part);
      if (System.nanoTime() - start > LONG_WAIT_NANOS) {
        target.range().files().forEach(StoredFile::checkWhole);
      }
    }
    parts++;
  }

  void finish() {
    send(ShardReply.newBuilder());
  }

  private void send(ShardReply.Builder part) {
    if (parts > 0 && part.hasRows()) {
      ranges.requireIntact(List.of(target));
    }
    replies.send(part.addRanges(target.read().getRange()).setPart(parts).build());
  }
}
