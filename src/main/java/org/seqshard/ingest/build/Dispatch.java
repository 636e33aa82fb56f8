package org.seqshard.ingest.build;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.common.InParallel;
import org.seqshard.wire.Order;
import org.seqshard.wire.TaskResult;

/**
 * Sends a coordinator's orders. To many nodes it sends one call for each row of the grid.
 *
 * @param mostDirect the most nodes that one node calls, or is called by, without a go-between
 */
record Dispatch(String self, OrderSender couriers, Grid grid, int mostDirect) {
  /** Returns the results in order, once all are done. A failure names the node at fault. */
  List<TaskResult> run(List<Order> orders) {
    if (orders.stream().map(Order::getNode).distinct().count() <= mostDirect) {
      return couriers.deliver(orders);
    }
    var rows =
        IntStream.range(0, orders.size())
            .boxed()
            .collect(groupingBy(i -> grid.row(orders.get(i).getNode())));
    var results = new TaskResult[orders.size()];
    var _ =
        InParallel.sideBySide(
            List.copyOf(rows.values()),
            row -> {
              List<TaskResult> own = forward(row.stream().map(orders::get).toList());
              IntStream.range(0, row.size()).forEach(i -> results[row.get(i)] = own.get(i));
              return row;
            });
    return List.of(results);
  }

  private List<TaskResult> forward(List<Order> row) {
    return couriers.deliverThrough(grid.crossing(row.getFirst().getNode(), self), row);
  }
}
