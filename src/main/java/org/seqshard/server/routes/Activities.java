package org.seqshard.server.routes;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;
import org.seqshard.wire.ActivityGrpc;
import org.seqshard.wire.ActivityReport;
import org.seqshard.wire.ActivityRequest;
import org.seqshard.wire.QueryCancellation;

/** Tells other nodes what this one is doing, and asks them. */
public final class Activities extends ActivityGrpc.ActivityImplBase {

  /** Added to each query's number, which starts again in every run of the node. */
  private final long firstId = ThreadLocalRandom.current().nextLong(1L << 40);

  private final Catalog catalog;
  private final Peers peers;
  private final Admission admission;
  private final OpenCalls calls;
  private final Supplier<List<String>> tasks;
  private final Supplier<List<String>> problems;
  private final BooleanSupplier servesLongRequest;

  public Activities(
      Catalog catalog,
      Peers peers,
      Admission admission,
      OpenCalls calls,
      Supplier<List<String>> tasks,
      Supplier<List<String>> problems,
      BooleanSupplier servesLongRequest) {
    this.catalog = catalog;
    this.peers = peers;
    this.admission = admission;
    this.calls = calls;
    this.tasks = tasks;
    this.problems = problems;
    this.servesLongRequest = servesLongRequest;
  }

  /** The reports of the nodes that answer, by name. */
  Map<String, ActivityReport> gather() {
    return gather(ActivityRequest.getDefaultInstance());
  }

  private Map<String, ActivityReport> gather(ActivityRequest request) {
    return Calls.poll(
        catalog.current().nodes().keySet(), (node, reply) -> at(node).report(request, reply));
  }

  /** Behind a load balancer, the call may be at another node than the question. */
  boolean anyNodeHas(String call) {
    return calls.has(call)
        || gather(ActivityRequest.newBuilder().setCall(call).build()).values().stream()
            .anyMatch(ActivityReport::getHasCall);
  }

  /**
   * The index of the oldest state that the node's own work holds; 0 if it does not answer, or
   * serves a long request, which needs it whenever that began.
   */
  long oldestIndexAt(String node) {
    return Calls.<ActivityReport>ask(
            node, reply -> at(node).report(ActivityRequest.getDefaultInstance(), reply))
        .thenApply(ActivityReport::getOldestIndex)
        .exceptionally(_ -> 0L)
        .join();
  }

  void cancel(String node, QueryCancellation request) {
    Calls.await(Calls.<ActivityReport>ask(node, reply -> at(node).cancelQuery(request, reply)));
  }

  private ActivityGrpc.ActivityStub at(String node) {
    return ActivityGrpc.newStub(peers.channel(node))
        .withDeadlineAfter(Timing.BRIEF_CALL.toSeconds(), SECONDS);
  }

  @Override
  public void report(ActivityRequest request, StreamObserver<ActivityReport> reply) {
    Calls.answer(
        reply,
        () ->
            request.hasCall()
                ? ActivityReport.newBuilder().setHasCall(calls.has(request.getCall())).build()
                : reportNow());
  }

  @Override
  public void cancelQuery(QueryCancellation request, StreamObserver<ActivityReport> reply) {
    Calls.answer(
        reply,
        () -> {
          admission
              .ticket(request.getId() - firstId)
              .filter(ticket -> request.getAdmin() || ticket.user().equals(request.getUser()))
              .orElseThrow(Activities::noSuchQuery)
              .cancellation()
              .cancel(ErrorCode.CANCELLED, "The query was cancelled by " + request.getUser() + ".");
          return reportNow();
        });
  }

  static SeqshardException noSuchQuery() {
    return new SeqshardException(
        ErrorCode.NOT_FOUND, "No query that you may cancel has this id. It may have ended.");
  }

  private ActivityReport reportNow() {
    var report =
        ActivityReport.newBuilder()
            .setBoot(catalog.self().getBoot())
            .addAllTasks(tasks.get())
            .addAllProblems(problems.get())
            .setOldestIndex(servesLongRequest.getAsBoolean() ? 0 : catalog.oldestOwnIndex());
    for (LaneTicket ticket : admission.tickets()) {
      report
          .addQueriesBuilder()
          .setId(firstId + ticket.id())
          .setUser(ticket.user())
          .setState(ticket.state())
          .setMillis(ticket.age().toMillis())
          .setSql(ticket.sql());
    }
    return report.build();
  }
}
