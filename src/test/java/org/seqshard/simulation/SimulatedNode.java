package org.seqshard.simulation;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.node.SimulatedCatalog;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.query.gateway.SimulatedGateway;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;

/** Takes a query through admission, a lease and its scatters, as the query route does. */
record SimulatedNode(
    Machine machine, SimulatedCatalog catalog, SimulatedGateway gateway, Admission admission) {
  /** For HTTP and the token, which a refusal costs too. */
  private static final long REQUEST_CPU = 150_000;

  /** For the plan and the rows. */
  private static final long QUERY_CPU = 900_000;

  /** One scatter of a query. */
  record Step(List<Integer> ranges, long rangeNanos) {}

  /** The query's user and steps, and what to tell of the version that it read or of its failure. */
  record Query(String user, List<Step> steps, LongConsumer answered, Consumer<ErrorCode> failed) {}

  static SimulatedNode on(Machine machine, CatalogState state) {
    var catalog = new SimulatedCatalog(machine, state);
    return new SimulatedNode(
        machine,
        catalog,
        new SimulatedGateway(machine, catalog::isUp),
        new Admission(1, () -> state.nodes().size(), () -> false, machine::nanos));
  }

  /** As if it had answered for a long time. */
  void pretendToBeWarm() {
    for (int query = 0; query <= Admission.COLD_QUERIES; query++) {
      admission.ask(Traffic.USER, new Cancellation()).close();
    }
  }

  void serve(Query query) {
    machine.compute(REQUEST_CPU, () -> new Run(query).begin());
  }

  private final class Run {
    private final Query query;
    private final LaneTicket ticket;
    private long version;

    Run(Query query) {
      this.query = query;
      this.ticket = admission.ask(query.user, new Cancellation());
    }

    void begin() {
      oncePlaced(
          () ->
              catalog.hold(
                  hold -> {
                    version = hold.state().version();
                    hold.close();
                    machine.compute(QUERY_CPU, () -> step(0));
                  },
                  failure -> fail(failure.code())));
    }

    private void step(int index) {
      if (index == query.steps.size()) {
        ticket.close();
        query.answered.accept(version);
        return;
      }
      Step step = query.steps.get(index);
      ticket.bill((SimulatedGateway.CALL_NANOS + step.rangeNanos) * step.ranges.size());
      oncePlaced(
          () ->
              gateway.scatter(
                  step.ranges,
                  step.rangeNanos,
                  ticket,
                  () -> step(index + 1),
                  failure -> fail(failure.code())));
    }

    private void oncePlaced(Runnable action) {
      Consumer<Boolean> goOn =
          given -> (given ? action : (Runnable) () -> fail(ErrorCode.OVERLOADED)).run();
      if (ticket.place().isDone()) {
        goOn.accept(ticket.place().join());
      } else {
        var _ = ticket.place().thenAccept(given -> machine.compute(0, () -> goOn.accept(given)));
      }
    }

    private void fail(ErrorCode code) {
      ticket.close();
      query.failed.accept(code);
    }
  }
}
