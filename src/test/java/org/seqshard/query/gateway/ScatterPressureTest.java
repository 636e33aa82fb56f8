package org.seqshard.query.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.gateway.ScriptedShard.Served;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;
import org.seqshard.simulation.Machine;
import org.seqshard.simulation.Simulation;
import org.seqshard.wire.PartialSumGrpc;
import org.seqshard.wire.Range;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** Scatters in simulated time, short of memory or among busy, slow and restarted nodes. */
class ScatterPressureTest {
  private static final long BUDGET_BYTES = 64 << 20;

  private final Simulation world = new Simulation(1);
  private final Machine gateway = world.start("gateway");
  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, BUDGET_BYTES);
  private final NodeLink.Shared shared = new NodeLink.Shared(gateway, budget, route -> route);
  private final Map<Integer, List<Integer>> parts = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();

  private record Node(Machine machine, ScriptedShard shard, NodeLink link) {}

  @Test
  void listingThatWaitsForAPlaceHoldsNothingAndThenGoesOn() {
    var admission = new Admission(1, () -> 1, () -> false, world::now);
    List<LaneTicket> heavy =
        Stream.generate(() -> admission.admit("ada", new Cancellation())).limit(4).toList();
    heavy.forEach(LaneTicket::becomeHeavy);
    LaneTicket ticket = admission.admit("ada", new Cancellation());
    Scatter scatter = scatter(false, ticket, listings(8));
    world.runFor(SECOND);
    take(scatter.poll());
    assertFalse(isFree(BUDGET_BYTES - 15 * ScriptedShard.PART_BYTES));

    // This runs after the scatter's own action, and ends the wait before it begins.
    var _ = ticket.beforeEachWait(heavy.getFirst()::close);
    ticket.becomeHeavy();
    world.runFor(SECOND);

    assertTrue(isFree(BUDGET_BYTES - 2 * ScriptedShard.PART_BYTES));
    assertTrue(nodes.stream().allMatch(node -> node.shard.open.isEmpty()));
    finish(scatter);
    assertEveryPartCameOnce(8);
    assertEquals("ada", nodes.getFirst().shard.requests.getLast().getUser());
  }

  @Test
  void stalledListingOfManyNodesHoldsFewBatches() {
    Scatter scatter = scatter(false, Account.NONE, listings(30));
    world.runFor(SECOND);

    assertTrue(isFree(BUDGET_BYTES - 17 * ScriptedShard.PART_BYTES));
    finish(scatter);
    assertEveryPartCameOnce(30);
    assertTrue(isFree(BUDGET_BYTES));
  }

  @Test
  void listingGoesOnABatchAtATimeWhileOthersHoldTheMemory() {
    try (var others = budget.new Lease("others")) {
      others.take(BUDGET_BYTES);
      finish(scatter(false, Account.NONE, listings(3)));
    }

    assertEveryPartCameOnce(3);
    assertEquals(1, nodes.getLast().shard.requests.getLast().getWindow());
    assertTrue(isFree(BUDGET_BYTES));
  }

  @Test
  void largeCountIsRefusedWhileOthersHoldTheMemory() {
    try (var others = budget.new Lease("others")) {
      others.take(BUDGET_BYTES);
      assertEquals(ErrorCode.OVERLOADED, failure(listings(1)).code());
    }
  }

  @Test
  void countWithinAnAnswerThatHasBegunGoesOnWhileOthersHoldTheMemory() {
    List<Route> routes =
        IntStream.range(0, 5).mapToObj(id -> route(id, node(Served::countManyGroups))).toList();
    try (var others = budget.new Lease("others")) {
      others.take(BUDGET_BYTES);
      finish(scatter(true, begun(), routes));
    }

    assertEquals(Collections.nCopies(5, List.of(0)), List.copyOf(parts.values()));
    assertTrue(isFree(BUDGET_BYTES));
  }

  @Test
  void listingThatHasBegunWaitsForAPlaceOnTheShards() {
    Node full = node(call -> call.fail(ErrorCode.OVERLOADED));
    world.after(20 * SECOND, () -> full.shard.script = Served::list);

    finish(scatter(false, begun(), List.of(route(0, full))));
    assertEveryPartCameOnce(1);
  }

  @Test
  void listingThatWaitsForAPlaceOnTheShardsNamesARangeThatIsThenLost() {
    Node full = node(call -> call.fail(ErrorCode.OVERLOADED));
    world.after(3 * SECOND, full.machine::kill);

    Scatter scatter = scatter(false, begun(), List.of(route(0, full)));
    assertEquals("[0]", assertThrows(SeqshardException.class, () -> finish(scatter)).getMessage());
  }

  @Test
  @ExpectedToFail("A node that work has ended cannot be told from a machine that was killed")
  void callThatEndsOneReplicaDoesNotEndTheOther() {
    Route route = route(0, node(Served::count), node(Served::count));
    nodes.forEach(node -> node.shard.script = _ -> node.machine.kill());

    var _ = failure(List.of(route));

    assertEquals(1, nodes.stream().filter(node -> node.machine.isDead()).count());
  }

  private Account begun() {
    LaneTicket ticket =
        new Admission(1, () -> 1, () -> false, world::now).admit("ada", new Cancellation());
    ticket.beginAnswer();
    return ticket;
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_QUORUM", "TOO_LARGE"})
  void troubleOfADelegateFailsNoCount(ErrorCode trouble) {
    List<Route> routes =
        IntStream.range(0, 4).mapToObj(id -> route(id, node(Served::count))).toList();
    var delegate = new ScriptedShard(call -> call.fail(trouble));
    for (Node node : nodes) {
      node.machine.serve(
          new PartialSumGrpc.PartialSumImplBase() {
            @Override
            public StreamObserver<ShardAsk> gather(StreamObserver<ShardAnswer> answers) {
              return delegate.read(answers);
            }
          });
    }

    finish(new Scatter(work(true, routes), context(1, Account.NONE)));
    assertFalse(delegate.requests.isEmpty());
    assertEquals(4, parts.size());
  }

  @Test
  void callThatCrawlsIsAskedOfAnotherReplicaAndThenCancelled() {
    Node crawling = node(this::crawl);
    Node sound = node(Served::count);
    while (shared.hedges().spend()) {}
    long start = world.now();

    Scatter scatter =
        scatter(
            true,
            Account.NONE,
            List.of(
                route(0, crawling, sound),
                route(1, node(call -> world.after(3 * SECOND, call::count)))));
    runUntil(scatter, () -> parts.containsKey(0));
    assertTrue(world.now() - start < 2 * SECOND);
    world.runFor(100 * MILLI);
    assertTrue(crawling.shard.open.isEmpty());
  }

  @Test
  void nodeThatCrawlsGetsItsShareOfLongSteps() {
    Node crawling = node(this::crawl);
    Node sound = node(Served::count);
    finish(scatter(true, Account.NONE, List.of(route(0, crawling, sound))));

    var needs =
        IntStream.range(0, 70)
            .mapToObj(id -> NeededRange.whole(route(id, crawling, sound)))
            .toList();
    assertEquals(
        10,
        ReplicaChoice.assign(needs, 50 * MILLI, gateway.nanos())
            .getOrDefault(crawling.link, List.of())
            .size(),
        1);
  }

  private void crawl(Served call) {
    call.report(64 * MILLI, 6);
    world.after(400 * MILLI, () -> crawl(call));
  }

  @Test
  void listingLeavesANodeThatAnswersPingsButSendsNothing() {
    finish(scatter(false, Account.NONE, List.of(route(0, node(_ -> {}), node(Served::list)))));
    assertEveryPartCameOnce(1);
  }

  @Test
  void rangeThatIsOnlyBusyIsNotNamedBesideOneThatIsRefused() {
    Node busy = node(Served::count);
    busy.machine.pause(1_800 * MILLI);

    var error =
        failure(List.of(route(0, node(call -> call.fail(ErrorCode.OVERLOADED))), route(1, busy)));
    assertEquals(ErrorCode.OVERLOADED, error.code());
  }

  @Test
  void rangeThatIsOnlyBusyIsNotNamedBesideOneThatIsLost() {
    Node busy = node(Served::count);
    Node dead = node(Served::count);
    busy.machine.pause(1_800 * MILLI);
    dead.machine.kill();

    assertEquals("[0]", failure(List.of(route(0, dead), route(1, busy))).getMessage());
  }

  @Test
  void replicaThatKeepsRefusingAfterSomeWorkGivesOverload() {
    Node full = node(call -> world.after(300 * MILLI, () -> call.fail(ErrorCode.OVERLOADED)));
    assertEquals(ErrorCode.OVERLOADED, failure(List.of(route(0, full))).code());
  }

  private Node node(Consumer<Served> script) {
    Machine machine = world.start("n" + nodes.size());
    var shard = new ScriptedShard(script);
    machine.serve(shard);
    var link = new NodeLink(machine.name(), shared, () -> true, null);
    link.ping();
    assertTrue(world.runUntil(link::connected, 60 * SECOND));
    nodes.add(new Node(machine, shard, link));
    return nodes.getLast();
  }

  private static Route route(int id, Node... replicas) {
    return new Route(
        Range.newBuilder().setId(id).build(), id, Stream.of(replicas).map(Node::link).toList());
  }

  private List<Route> listings(int count) {
    return IntStream.range(0, count).mapToObj(id -> route(id, node(Served::list))).toList();
  }

  private static RangeWork work(boolean counts, List<Route> routes) {
    var request = ShardRequest.newBuilder().setScan(ScanWork.newBuilder().setCombine(counts));
    return new RangeWork(
        request.setRangeNanos(100 * MILLI).build(),
        routes.stream().map(NeededRange::whole).toList());
  }

  private Scatter.Context context(int maxFanOut, Account account) {
    return new Scatter.Context(
        shared,
        maxFanOut,
        new Cancellation(),
        account,
        missing ->
            new SeqshardException(
                ErrorCode.RANGES_UNAVAILABLE,
                missing.stream().map(route -> route.range().getId()).toList().toString()));
  }

  private Scatter scatter(boolean counts, Account account, List<Route> routes) {
    return new Scatter(work(counts, routes), context(Integer.MAX_VALUE, account));
  }

  private SeqshardException failure(List<Route> routes) {
    return assertThrows(SeqshardException.class, () -> finish(scatter(true, Account.NONE, routes)));
  }

  private void finish(Scatter scatter) {
    try (scatter) {
      runUntil(scatter, scatter::isDone);
    }
  }

  private void runUntil(Scatter scatter, BooleanSupplier done) {
    long end = world.now() + 30 * SECOND;
    while (!done.getAsBoolean()) {
      assertTrue(world.now() < end, "the scatter does not end");
      world.runFor(MILLI);
      take(scatter.poll());
    }
  }

  private void take(@Nullable ShardReply reply) {
    if (reply != null) {
      reply
          .getRangesList()
          .forEach(
              range -> parts.computeIfAbsent(range, _ -> new ArrayList<>()).add(reply.getPart()));
    }
  }

  private void assertEveryPartCameOnce(int ranges) {
    for (int range = 0; range < ranges; range++) {
      assertEquals(IntStream.range(0, ScriptedShard.PARTS).boxed().toList(), parts.get(range));
    }
  }

  private boolean isFree(long bytes) {
    try (var probe = budget.new Lease("a probe")) {
      return probe.tryTake(bytes);
    }
  }
}
