package org.seqshard.cluster.catalog.voters;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.function.BiConsumer;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.CatalogVoterGrpc.CatalogVoterStub;

/** One question to several voters at once. */
final class Poll {
  private Poll() {}

  /** The answers that came in time, by node. */
  static <T> Map<String, T> of(
      Peers peers,
      Collection<String> nodes,
      Duration timeout,
      BiConsumer<CatalogVoterStub, StreamObserver<T>> call) {
    return Calls.poll(
        nodes,
        (node, reply) ->
            call.accept(
                CatalogVoterGrpc.newStub(peers.channel(node)).withDeadlineAfter(timeout), reply));
  }
}
