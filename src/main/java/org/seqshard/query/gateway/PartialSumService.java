package org.seqshard.query.gateway;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.shard.Conversation;
import org.seqshard.query.shard.Replies;
import org.seqshard.query.shard.Totals;
import org.seqshard.wire.PartialSumGrpc;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/**
 * An inner node of the merge tree. Its reply lists the ranges that it summed, and the gateway reads
 * any others itself, so a delegate that is stale, slow or dead costs only time.
 */
final class PartialSumService extends PartialSumGrpc.PartialSumImplBase {
  private final Gateway gateway;

  PartialSumService(Gateway gateway) {
    this.gateway = gateway;
  }

  @Override
  public StreamObserver<ShardAsk> gather(StreamObserver<ShardAnswer> answers) {
    return new Conversation(
        answers,
        Rumours.NONE,
        (request, replies) ->
            replies.serve(
                Thread::startVirtualThread,
                () -> WorkMemory.call(MemoryBudget.OF_SHARDS, () -> gather(request, replies))));
  }

  private static Account onBehalfOf(String user) {
    return new Account() {
      @Override
      public void charge(double cpuNanos) {}

      @Override
      public String user() {
        return user;
      }
    };
  }

  private ShardReply gather(ShardRequest request, Replies replies) {
    Layout layout = gateway.currentLayout();
    List<NeededRange> needs = new ArrayList<>();
    for (RangeRead read : request.getRangesList()) {
      Route route = layout.route(read.getRange(), r -> r.whole().getFileSet() == read.getFileSet());
      if (route != null) {
        needs.add(new NeededRange(route, read));
      }
    }
    var errand = new RangeWork(request.toBuilder().clearRanges().build(), needs);
    var totals = new Totals(request.getScan().getScan());
    try (RowSource rows =
        ScanRunner.rows(
            errand,
            gateway.direct(replies.cancellation(), onBehalfOf(request.getUser())),
            replies::spent)) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        totals.add(batch);
      }
    }
    ShardReply.Builder reply = totals.answer();
    needs.forEach(need -> reply.addRanges(need.route().range().getId()));
    return reply.build();
  }
}
