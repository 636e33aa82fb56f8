package org.seqshard.cluster.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;

class SpreadTest {
  private static final String ROOT = "n0";

  private final Set<String> have = ConcurrentHashMap.newKeySet();
  private final Multiset<String> served = ConcurrentHashMultiset.create();
  private final CountDownLatch resumed = new CountDownLatch(1);
  private LongSupplier clock = () -> 0;

  @AfterEach
  void resume() {
    resumed.countDown();
  }

  @Test
  void noNodeServesMoreThanThree() {
    SpreadReply reply = spread(250, 187, _ -> {});

    assertEquals(nodes(250), reply.getHoldersList());
    assertTrue(served.entrySet().stream().allMatch(source -> source.getCount() <= 3));
  }

  @Test
  void failedNodesAreNamedAndTheirChildrenAreServed() {
    Predicate<String> isFull = node -> node.endsWith("7");

    SpreadReply reply =
        spread(
            100,
            75,
            node -> {
              if (isFull.test(node)) {
                throw new SeqshardException(ErrorCode.UNAVAILABLE, "No space left on device");
              }
            });

    assertEquals(nodes(100).stream().filter(isFull.negate()).toList(), reply.getHoldersList());
    assertEquals(10, reply.getFailuresCount());
  }

  @Test
  void pausedNodeNearTheRootHoldsUpNoOther() {
    String paused = Collections.min(nodes(100).subList(1, 100), Placement.byLot(ROOT.hashCode()));
    var nanos = new AtomicLong();
    // The paused node has 39 below it. Time passes only once the other 60 have the files.
    clock = () -> have.size() == 60 ? nanos.addAndGet(1_000_000_000) : nanos.get();

    SpreadReply reply =
        spread(
            100,
            99,
            node -> {
              if (node.equals(paused)) {
                Uninterruptibles.awaitUninterruptibly(resumed);
              }
            });

    assertEquals(99, reply.getHoldersCount());
    assertFalse(reply.getHoldersList().contains(paused));
  }

  private SpreadReply spread(int nodes, int enough, Consumer<String> beforeFetch) {
    var request = SpreadRequest.newBuilder().addAllNodes(nodes(nodes)).setEnough(enough);
    request.getFetchBuilder().addFilesBuilder();
    BiConsumer<String, FetchRequest> fetch =
        (node, asked) -> {
          beforeFetch.accept(node);
          if (!node.equals(ROOT)) {
            assertTrue(have.contains(asked.getSources(0)));
            served.add(asked.getSources(0));
          }
          have.add(node);
        };
    return new Spread(ROOT, request.build(), fetch, clock).run();
  }

  private static List<String> nodes(int count) {
    return IntStream.range(0, count).mapToObj(i -> "n" + i).toList();
  }
}
