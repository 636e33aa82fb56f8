package org.seqshard.ingest.upload;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.Comparator;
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
 * Has all nodes cut alike. A node asks the keeper, the first live node by name, about text that is
 * new to it, and remembers the answer. So the keeper is seldom asked, and the next one probably
 * knows the same homes.
 */
public record SharedGuide(Catalog catalog, NodeCalls calls, LandmarkTable own) implements Guide {
  private static final Logger LOG = LoggerFactory.getLogger(SharedGuide.class);

  /** Allows for a first handshake between two busy nodes. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Override
  public int[] homes(int[] landmarks, int[] proposed) {
    String self = catalog.self().getNode();
    String keeper =
        catalog.current().nodes().keySet().stream()
            .filter(node -> !calls.isGone(node))
            .min(Comparator.naturalOrder())
            .orElse(self);
    if (keeper.equals(self) || own.knows(landmarks)) {
      return own.homes(landmarks, proposed);
    }
    var request =
        HomesRequest.newBuilder()
            .addAllLandmarks(Ints.asList(landmarks))
            .addAllProposed(Ints.asList(proposed))
            .build();
    try {
      HomesReply reply =
          calls.call(keeper, stub -> stub.withDeadlineAfter(PATIENCE).findHomes(request));
      return own.homes(landmarks, Ints.toArray(reply.getHomesList()));
    } catch (SeqshardException e) {
      LOG.info("An upload is cut without the landmarks of {}: {}", keeper, e.getMessage());
      // Not remembered, or this node would differ from the others for good.
      return proposed;
    }
  }

  /** Answers another node. */
  public HomesReply answer(HomesRequest request) {
    int[] homes =
        own.homes(
            Ints.toArray(request.getLandmarksList()), Ints.toArray(request.getProposedList()));
    return HomesReply.newBuilder().addAllHomes(Ints.asList(homes)).build();
  }
}
