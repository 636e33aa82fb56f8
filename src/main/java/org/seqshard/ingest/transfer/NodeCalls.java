package org.seqshard.ingest.transfer;

import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.IngestGrpc.IngestBlockingStub;

/**
 * Calls that may rightly take hours, so that no deadline fits them. One ends when its node is down
 * or its connection stops answering pings, and its failure names the node at fault.
 */
public final class NodeCalls {
  /** Outlasts an election, during which every node looks down. */
  static final Duration GIVEN_UP_AFTER = Duration.ofSeconds(4);

  private static final String CULPRIT = "node";

  private final Catalog catalog;
  private final Peers peers;
  private final Map<Context.CancellableContext, String> running = new ConcurrentHashMap<>();

  public NodeCalls(Catalog catalog, Peers peers) {
    this.catalog = catalog;
    this.peers = peers;
  }

  public <T> T call(String node, Function<IngestBlockingStub, T> call) {
    try (Context.CancellableContext context = Context.ROOT.withCancellation()) {
      Context before = context.attach();
      running.put(context, node);
      try {
        return call.apply(IngestGrpc.newBlockingStub(peers.channel(node)));
      } catch (StatusRuntimeException | SeqshardException e) {
        throw blame(node, RpcErrors.fromStatus(node, e));
      } finally {
        running.remove(context);
        context.detach(before);
      }
    }
  }

  /** Runs a call that watches the node in its own way. */
  public static void blaming(String node, Runnable call) {
    try {
      call.run();
    } catch (SeqshardException e) {
      throw blame(node, e);
    }
  }

  public boolean isGone(String node) {
    return catalog.downFor(node).compareTo(GIVEN_UP_AFTER) > 0;
  }

  public void cancelCallsToGoneNodes() {
    running.forEach(
        (context, node) -> {
          if (isGone(node)) {
            context.cancel(null);
          }
        });
  }

  /** The last node in the chain of calls that failed; empty if the failure arose here. */
  public static Optional<String> culprit(SeqshardException failure) {
    return Optional.ofNullable(failure.details().get(CULPRIT)).map(Object::toString);
  }

  public static SeqshardException blame(String node, SeqshardException failure) {
    Map<String, Object> details = new HashMap<>(failure.details());
    details.putIfAbsent(CULPRIT, node);
    return new SeqshardException(failure.code(), failure.getMessage(), details, failure);
  }
}
