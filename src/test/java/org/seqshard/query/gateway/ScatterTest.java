package org.seqshard.query.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;
import org.seqshard.query.gateway.FakeShard.Manner;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

class ScatterTest {
  private static final int RANGES = 30;

  private final Security security = new Security("s".repeat(32));
  private final Peers peers = new Peers(security);
  private final NodeLink.Shared shared = new NodeLink.Shared(peers);
  private final Cancellation cancellation = new Cancellation();
  private final List<FakeShard> shards = new ArrayList<>();
  private final Map<Manner, NodeLink> links = new EnumMap<>(Manner.class);

  @AfterEach
  void stop() {
    peers.close();
    shards.forEach(FakeShard::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachPartOfEachRangeComesOnceAndInOrderWhateverTheOtherReplicasDo(long seed) {
    var parts = partsByRange(routesWithOneGoodReplica(seed), false, Integer.MAX_VALUE);

    assertEquals(each(IntStream.range(0, FakeShard.PARTS).boxed().toList()), parts, "seed " + seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noRangeIsInTwoSums(long seed) {
    var parts = partsByRange(routesWithOneGoodReplica(seed), true, Integer.MAX_VALUE);

    assertEquals(each(List.of(0)), parts, "seed " + seed);
  }

  @Test
  void rangesOfAFailedDelegateAreReadDirectly() {
    // No fake node serves as a delegate, so every delegated call fails.
    assertEquals(each(List.of(0)), partsByRange(routesWithOneGoodReplica(4), true, 1));
  }

  @Test
  void errorNamesExactlyTheRangesThatNoReplicaAnswersFor() {
    List<Route> routes =
        List.of(
            route(0, Manner.DEAD, Manner.HEALTHY),
            route(1, Manner.DEAD, Manner.EMPTY),
            route(2, Manner.PAUSED, Manner.DEAD),
            route(3));

    var error =
        assertThrows(SeqshardException.class, () -> partsByRange(routes, true, Integer.MAX_VALUE));

    assertEquals(ErrorCode.RANGES_UNAVAILABLE, error.code());
    assertEquals(
        List.of(1, 2, 3),
        ((List<?>) error.details().get("missing_ranges"))
            .stream().map(range -> ((Map<?, ?>) range).get("id")).toList());
  }

  @Test
  void busyReplicasGiveOverloadButDoNotHideAMissingRange() {
    Route busy = route(0, Manner.OVERLOADED);

    var alone =
        assertThrows(
            SeqshardException.class, () -> partsByRange(List.of(busy), true, Integer.MAX_VALUE));
    var beside =
        assertThrows(
            SeqshardException.class,
            () -> partsByRange(List.of(busy, route(1, Manner.DEAD)), true, Integer.MAX_VALUE));

    assertEquals(ErrorCode.OVERLOADED, alone.code());
    assertEquals(ErrorCode.RANGES_UNAVAILABLE, beside.code());
  }

  @Test
  void rollCallNamesSilentRangesWithinItsLimit() {
    var context =
        new Scatter.Context(
            shared,
            Integer.MAX_VALUE,
            cancellation,
            _ -> {},
            missing -> MissingRanges.error(missing, MissingRanges.Example.NONE));
    List<Route> routes = List.of(route(0, Manner.PAUSED));

    var error =
        assertThrows(
            SeqshardException.class,
            () -> Scatter.rollCall(routes, context, Duration.ofSeconds(2)));

    assertEquals(ErrorCode.RANGES_UNAVAILABLE, error.code());
    assertTrue(cancellation.isCancelled(), "it ended before the usual 5 s of silence");
  }

  @Test
  void cancellationEndsTheWaitForAPausedNode() {
    cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "too late");

    var error =
        assertThrows(
            SeqshardException.class,
            () -> partsByRange(List.of(route(0, Manner.PAUSED)), true, Integer.MAX_VALUE));

    assertEquals(ErrorCode.DEADLINE_EXCEEDED, error.code());
  }

  private static Map<Integer, List<Integer>> each(List<Integer> parts) {
    Map<Integer, List<Integer>> expected = new TreeMap<>();
    IntStream.range(0, RANGES).forEach(range -> expected.put(range, parts));
    return expected;
  }

  private List<Route> routesWithOneGoodReplica(long seed) {
    var random = new Random(seed);
    List<Route> routes = new ArrayList<>();
    for (int id = 0; id < RANGES; id++) {
      var bad = new ArrayList<>(List.of(Manner.EMPTY, Manner.BREAKS, Manner.PAUSED, Manner.DEAD));
      Collections.shuffle(bad, random);
      Manner good = random.nextBoolean() ? Manner.HEALTHY : Manner.FORGETFUL;
      routes.add(route(id, bad.get(0), good, bad.get(1)));
    }
    return routes;
  }

  private Route route(int id, Manner... replicas) {
    Range range =
        Range.newBuilder()
            .setId(id)
            .setLow(Bound.newBuilder().setKey(id))
            .setHigh(Bound.newBuilder().setKey(id + 1L))
            .addFiles(FileRef.newBuilder().setName("file").setFormat(FileFormat.VERSION))
            .build();
    return new Route(
        range, id, Stream.of(replicas).map(m -> links.computeIfAbsent(m, this::start)).toList());
  }

  private NodeLink start(Manner manner) {
    var shard = new FakeShard(manner, security);
    shards.add(shard);
    return new NodeLink(shard.name(), shared, () -> true, null);
  }

  private Map<Integer, List<Integer>> partsByRange(
      List<Route> routes, boolean combine, int maxFanOut) {
    var work = ShardRequest.newBuilder().setScan(ScanWork.newBuilder().setCombine(combine));
    var context =
        new Scatter.Context(
            shared,
            maxFanOut,
            cancellation,
            _ -> {},
            missing -> MissingRanges.error(missing, MissingRanges.Example.NONE));
    Map<Integer, List<Integer>> parts = new TreeMap<>();
    try (var scatter =
        new Scatter(
            RangeWork.of(work, routes.stream().map(NeededRange::whole).toList(), 0), context)) {
      for (ShardReply reply = scatter.next(); reply != null; reply = scatter.next()) {
        for (int range : reply.getRangesList()) {
          parts.computeIfAbsent(range, _ -> new ArrayList<>()).add(reply.getPart());
        }
      }
    }
    return parts;
  }
}
