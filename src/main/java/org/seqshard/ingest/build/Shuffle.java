package org.seqshard.ingest.build;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.ingest.transfer.Parts;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.Supply;
import org.seqshard.wire.TaskResult;

/**
 * Has every builder take its ranges' share of every supply, be it uploads or suffixes. Only names
 * of files pass through the coordinator.
 *
 * <p>Among few nodes, builders pull from the suppliers. Among many, that would join every pair, so
 * each node of the {@link Grid} first gathers what its row has for the builders of its column. The
 * bytes then travel twice.
 */
public final class Shuffle {
  private final Dispatch dispatch;
  private final Map<String, List<Range>> byBuilder;

  /** Makes the order to do something with the supplies' shares of these ranges. */
  interface Step {
    Order.Builder order(List<Range> ranges, List<Supply> supplies);
  }

  record Done(String builder, List<Range> ranges, TaskResult result) {
    List<BuiltFiles> made() {
      return BuiltFiles.of(ranges, builder, result.getMadeList());
    }
  }

  private record Relay(Order order, List<String> builders) {}

  Shuffle(Dispatch dispatch, Map<String, List<Range>> byBuilder) {
    this.dispatch = dispatch;
    this.byBuilder = byBuilder;
  }

  /**
   * @param relay gathers each range's share into files, which serve as a supply in turn
   */
  List<Done> run(List<Supply> supplies, Step relay, Step build) {
    Map<String, List<Supply>> suppliesOf =
        Math.max(supplies.size(), byBuilder.size()) <= dispatch.mostDirect()
            ? Maps.toMap(byBuilder.keySet(), _ -> supplies)
            : gather(planRelays(supplies, relay));
    List<Order> orders = new ArrayList<>();
    byBuilder.forEach(
        (builder, ranges) -> {
          List<Supply> own = suppliesOf.getOrDefault(builder, List.of());
          orders.add(build.order(ranges, own).setNode(builder).build());
        });
    var results = dispatch.run(orders).iterator();
    return byBuilder.entrySet().stream()
        .map(own -> new Done(own.getKey(), own.getValue(), results.next()))
        .toList();
  }

  private List<Relay> planRelays(List<Supply> supplies, Step step) {
    Grid grid = dispatch.grid();
    var rows = supplies.stream().collect(groupingBy(supply -> grid.row(supply.getNode()))).values();
    List<Relay> relays = new ArrayList<>();
    for (var column : byBuilder.keySet().stream().collect(groupingBy(grid::column)).values()) {
      List<Range> ranges =
          Parts.boundsOf(column.stream().flatMap(b -> rangesOf(b).stream()).toList());
      for (List<Supply> row : rows) {
        String node = grid.crossing(row.getFirst().getNode(), column.getFirst());
        relays.add(new Relay(step.order(ranges, row).setNode(node).build(), column));
      }
    }
    return relays;
  }

  private Map<String, List<Supply>> gather(List<Relay> relays) {
    var results = dispatch.run(relays.stream().map(Relay::order).toList()).iterator();
    Map<String, List<Supply>> suppliesOf = new HashMap<>();
    for (Relay relay : relays) {
      var made = results.next().getMadeList().iterator();
      for (String builder : relay.builders()) {
        var supply = Supply.newBuilder().setNode(relay.order().getNode());
        rangesOf(builder).forEach(_ -> supply.addAllFiles(made.next().getFilesList()));
        if (supply.getFilesCount() > 0) {
          suppliesOf.computeIfAbsent(builder, _ -> new ArrayList<>()).add(supply.build());
        }
      }
    }
    return suppliesOf;
  }

  private List<Range> rangesOf(String builder) {
    return byBuilder.getOrDefault(builder, List.of());
  }
}
