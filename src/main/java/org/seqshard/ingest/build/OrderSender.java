package org.seqshard.ingest.build;

import java.util.List;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.common.InParallel;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.Order;
import org.seqshard.wire.Orders;
import org.seqshard.wire.TaskResult;

/** Takes orders straight to their nodes, all at once, and brings back the results in order. */
public record OrderSender(NodeCalls calls, FileCopy copy) {
  public List<TaskResult> deliver(List<Order> orders) {
    return InParallel.sideBySide(orders, this::deliver);
  }

  /** Has another node deliver them. */
  List<TaskResult> deliverThrough(String node, List<Order> orders) {
    Orders all = Orders.newBuilder().addAllOrders(orders).build();
    return calls.call(node, stub -> stub.forward(all)).getResultsList();
  }

  private TaskResult deliver(Order order) {
    String node = order.getNode();
    return switch (order.getTaskCase()) {
      case RELAY_UPLOADS -> calls.call(node, stub -> stub.relayUploads(order.getRelayUploads()));
      case BUILD_BINS -> calls.call(node, stub -> stub.buildBins(order.getBuildBins()));
      case SAMPLE_SUFFIXES ->
          calls.call(node, stub -> stub.sampleSuffixes(order.getSampleSuffixes()));
      case MERGE_SUFFIXES -> calls.call(node, stub -> stub.mergeSuffixes(order.getMergeSuffixes()));
      case SPREAD -> calls.call(node, stub -> stub.spread(order.getSpread()));
      case FETCH -> {
        NodeCalls.blaming(node, () -> copy.fetch(node, order.getFetch()));
        yield TaskResult.getDefaultInstance();
      }
      case TASK_NOT_SET -> throw new IllegalArgumentException("an order without a task");
    };
  }
}
