package org.seqshard.server.routes;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.net.Timing;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.common.api.CallState;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.Command;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.NodeRecord;

/** The cluster's nodes and ranges. */
public record ClusterRoutes(Catalog catalog, Activities activities) {
  /**
   * How far a node's drain had come at an index of the catalog.
   *
   * @param empty it has no range and no vote, and gets no range again
   * @param oldestIndexInUse work that began before this index no longer needs the node
   */
  public record Drain(String node, boolean empty, long index, long oldestIndexInUse) {}

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/status", Access.READER, this::status).evenWithoutQuorum(),
        Route.get("/v1/nodes", Access.READER, this::urls).evenWithoutQuorum(),
        Route.get("/v1/calls", Access.READER, this::callState).evenWithoutQuorum(),
        Route.get("/v1/drain", Access.ADMIN, this::reportDrain),
        Route.post("/v1/drain", Access.ADMIN, exchange -> drain(exchange, true)),
        Route.delete("/v1/drain", Access.ADMIN, exchange -> drain(exchange, false)));
  }

  private void status(Exchange exchange) throws IOException {
    boolean quorum = hasQuorum(catalog);
    var reports = activities.gather();
    CatalogState state = catalog.current();
    int neededCopies = Placement.of(state, catalog::downFor).neededCopies();
    exchange.sendJson(ClusterStatus.of(state, reports, this::isLost, quorum, neededCopies));
  }

  private boolean isLost(String node) {
    return catalog.downFor(node).compareTo(Timing.LOST) >= 0;
  }

  private void callState(Exchange exchange) throws IOException {
    exchange.sendJson(new CallState(activities.anyNodeHas(exchange.required("id"))));
  }

  /** Whether a query could hold a version now. */
  static boolean hasQuorum(Catalog catalog) {
    try (StateHold _ = catalog.hold()) {
      return true;
    } catch (SeqshardException _) {
      return false;
    }
  }

  /** A client turns to the others only if it finds its own node among them. */
  private void urls(Exchange exchange) throws IOException {
    String self = catalog.self().getNode();
    exchange.sendJson(
        catalog.current().nodes().values().stream()
            .filter(node -> node.getName().equals(self) || catalog.isUp(node.getName()))
            .filter(node -> !node.getDraining())
            .map(NodeRecord::getHttpUrl)
            .toList());
  }

  private void drain(Exchange exchange, boolean draining) throws IOException {
    String named = exchange.required("node");
    new ChangeCalls(catalog)
        .submit(
            exchange,
            () -> {
              var drain = DrainNode.newBuilder().setNode(known(named)).setDraining(draining);
              if (draining) {
                requireOthersToStay(drain.getNode());
              }
              return Command.newBuilder().setDrainNode(drain);
            });
    // By the time of a repeat, the node may have left.
    exchange.sendJson(drainOf(find(named, catalog.current().nodes()).orElse(named)));
  }

  /** The catalog counts the nodes that stay, but cannot know which of them are lost. */
  private void requireOthersToStay(String leaving) {
    CatalogState state = catalog.current();
    List<String> working =
        state.nodes().values().stream()
            .filter(node -> !node.getDraining())
            .map(NodeRecord::getName)
            .filter(node -> !isLost(node))
            .toList();
    int copies = state.settings().getMinCopies();
    if (working.contains(leaving) && working.size() <= copies) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          "Too few nodes would be left to hold %d copies, not counting lost ones. Add a node first."
              .formatted(copies));
    }
  }

  /** A node that is out of touch, or behind, does not know what the other holds. */
  private void reportDrain(Exchange exchange) throws IOException {
    catalog.hold().close();
    exchange.number("index", 0, Long.MAX_VALUE).ifPresent(catalog::awaitIndex);
    String node = exchange.required("node");
    CatalogState state = catalog.current();
    boolean left = state.head().getFormerNodesList().contains(node);
    exchange.sendJson(drainOf(left ? node : known(node)));
  }

  private Drain drainOf(String named) {
    CatalogState state = catalog.current();
    String node =
        state.nodes().values().stream()
            .filter(
                moved ->
                    moved.getDrainedAsList().contains(named) && !state.nodes().containsKey(named))
            .map(NodeRecord::getName)
            .findAny()
            .orElse(named);
    boolean left = !state.nodes().containsKey(node);
    boolean empty = left || (state.drainedNodes().contains(node) && !state.voters().contains(node));
    if (left || !catalog.isUp(node)) {
      return new Drain(node, empty, state.index(), state.index());
    }
    // A build holds no state while it pauses between its tries.
    long oldest =
        Math.min(
            catalog.oldestIndexInUse(),
            state.build().filter(this::goesOn).map(BuildRecord::getWork).orElse(Long.MAX_VALUE));
    // A build may also have left its work on the node.
    boolean othersCanDoWithout = catalog.keepsFilesSince(oldest, state) && !state.head().hasBuild();
    if (empty) {
      long own = activities.oldestIndexAt(node);
      oldest = othersCanDoWithout ? own : Math.min(own, oldest);
    }
    return new Drain(node, empty, state.index(), oldest);
  }

  private boolean goesOn(BuildRecord build) {
    return build.hasBuilder() && catalog.isUp(build.getBuilder().getNode());
  }

  private static Optional<String> find(String nameOrUrl, Map<String, NodeRecord> nodes) {
    return nodes.values().stream()
        .filter(node -> node.getName().equals(nameOrUrl) || node.getHttpUrl().equals(nameOrUrl))
        .map(NodeRecord::getName)
        .findAny();
  }

  private String known(String nameOrUrl) {
    CatalogState state = catalog.current();
    return find(nameOrUrl, state.nodes())
        .orElseThrow(
            () ->
                new SeqshardException(
                    ErrorCode.UNKNOWN_NAME,
                    "No node has the name or URL \"%s\".%s"
                        .formatted(
                            nameOrUrl, Suggestion.didYouMean(nameOrUrl, state.nodes().keySet()))));
  }
}
