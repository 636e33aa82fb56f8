package org.seqshard.ingest.upload;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.Guide;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.HomesReply;
import org.seqshard.wire.HomesRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has all nodes cut alike. The live nodes form a tree in order of name, whose root, the keeper,
 * decides the homes of new text. A node asks its parent about text that is new to it, and remembers
 * the answer. So no node answers more than a few others, and only once.
 */
public final class SharedGuide implements Guide {
  private static final Logger LOG = LoggerFactory.getLogger(SharedGuide.class);

  /** The tree starts as a line of so many, which all know what the keeper has told anyone. */
  private static final int TRUNK = 3;

  private static final int BRANCHES = 8;

  /** A parent that is silent is given up on much sooner. This is for one that is stuck. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Catalog catalog;
  private final NodeCalls calls;
  private final LandmarkTable own = new LandmarkTable();

  /** Those who wait here mostly find that the answer has come meanwhile. */
  private final ReentrantLock asking = new ReentrantLock(true);

  public SharedGuide(Catalog catalog, NodeCalls calls) {
    this.catalog = catalog;
    this.calls = calls;
  }

  @Override
  public int[] homes(int[] landmarks, int[] proposed) {
    try {
      return agreedHomes(landmarks, proposed);
    } catch (SeqshardException e) {
      LOG.info("An upload is cut without the keeper's landmarks: {}", e.getMessage());
      // Not remembered, or this node would differ from the others for good.
      int[] homes = own.lookUp(landmarks);
      Arrays.stream(own.unknown(landmarks)).forEach(i -> homes[i] = proposed[i]);
      return homes;
    }
  }

  /** Answers a node further down. */
  public HomesReply answer(HomesRequest request) {
    int[] homes =
        agreedHomes(
            Ints.toArray(request.getLandmarksList()), Ints.toArray(request.getProposedList()));
    return HomesReply.newBuilder().addAllHomes(Ints.asList(homes)).build();
  }

  private int[] agreedHomes(int[] landmarks, int[] proposed) {
    String self = catalog.self().getNode();
    List<String> live =
        catalog.current().nodes().keySet().stream()
            .filter(node -> node.equals(self) || !calls.isGone(node))
            .sorted()
            .toList();
    List<String> above = ancestors(live, self);
    if (above.isEmpty() || own.unknown(landmarks).length == 0) {
      return above.isEmpty() ? own.homes(landmarks, proposed) : own.lookUp(landmarks);
    }
    asking.lock();
    try {
      int[] unknown = own.unknown(landmarks);
      if (unknown.length > 0) {
        int[] asked = Arrays.stream(unknown).map(i -> landmarks[i]).toArray();
        var request = HomesRequest.newBuilder().addAllLandmarks(Ints.asList(asked));
        Arrays.stream(unknown).forEach(i -> request.addProposed(proposed[i]));
        var _ = own.homes(asked, ask(above, request.build()));
      }
    } finally {
      asking.unlock();
    }
    return own.lookUp(landmarks);
  }

  /** From a node's parent up to the keeper. */
  static List<String> ancestors(List<String> live, String node) {
    List<String> above = new ArrayList<>();
    for (int at = live.indexOf(node); at > 0; ) {
      at = at < TRUNK ? at - 1 : TRUNK - 1 + (at - TRUNK) / BRANCHES;
      above.add(live.get(at));
    }
    return above;
  }

  private int[] ask(List<String> above, HomesRequest request) {
    try {
      return Ints.toArray(
          calls
              .call(above.getFirst(), stub -> stub.withDeadlineAfter(PATIENCE).findHomes(request))
              .getHomesList());
    } catch (SeqshardException e) {
      if (above.size() == 1) {
        throw e;
      }
      return ask(above.subList(1, above.size()), request);
    }
  }

  public void forget() {
    own.forget();
  }
}
