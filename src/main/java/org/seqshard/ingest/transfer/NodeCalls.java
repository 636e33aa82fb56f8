package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.toSet;

import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Peer;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.IngestGrpc.IngestBlockingStub;

/**
 * Calls that may rightly take hours, so that no deadline fits them. One ends when its node is down
 * or is silent to this one or has a stalled disk, and its failure names the node at fault.
 */
public final class NodeCalls {
  /** Outlasts an election, during which every node looks down. */
  static final Duration GIVEN_UP_AFTER = Duration.ofSeconds(4);

  private static final String CULPRIT = "node";

  private final Catalog catalog;
  private final Peers peers;
  private final Stalls stalls;

  /** Pinging each of 400 callees twice a second would take a good part of the coordinator. */
  private final Rota pings = new Rota(1, 25);

  private final Map<Context.CancellableContext, Running> running = new ConcurrentHashMap<>();

  private record Running(String node, long sinceNanos) {}

  public NodeCalls(Catalog catalog, Peers peers) {
    this.catalog = catalog;
    this.peers = peers;
    this.stalls = new Stalls(catalog, peers);
  }

  public Stalls stalls() {
    return stalls;
  }

  public <T> T call(String node, Function<IngestBlockingStub, T> call) {
    try (Context.CancellableContext context = Context.ROOT.withCancellation()) {
      Context before = context.attach();
      running.put(context, new Running(node, clock().nanos()));
      try {
        T answer = call.apply(IngestGrpc.newBlockingStub(peers.channel(node)));
        peers.health().of(node).heard();
        return answer;
      } catch (StatusRuntimeException | SeqshardException e) {
        throw blame(
            node,
            context.isCancelled()
                ? new SeqshardException(
                    ErrorCode.UNAVAILABLE, node + " is down or out of reach.", e)
                : RpcErrors.fromStatus(node, e));
      } finally {
        running.remove(context);
        context.detach(before);
      }
    }
  }

  public boolean isGone(String node) {
    return catalog.downFor(node).compareTo(GIVEN_UP_AFTER) > 0 || stalls.has(node);
  }

  /** Zero for a node that is worth a call. One that only this node cannot reach is not. */
  public Duration outOfReachFor(String node) {
    Duration down = catalog.downFor(node);
    Peer peer = peers.health().of(node);
    // Asking sends pings, so only those that have failed are asked about.
    return down.isZero() && (stalls.has(node) || (peer.hasFailed() && isSilent(node)))
        ? Duration.ofNanos(Timing.SILENT)
        : down;
  }

  /** A node that is too busy to answer its own pings is still there. */
  private boolean isSilent(String node) {
    return peers.health().of(node).isSilent(clock().nanos())
        && !node.equals(catalog.self().getNode());
  }

  public Clock clock() {
    return peers.clock();
  }

  /** Also pings the nodes that were out of reach, so that a build knows them to be back. */
  public void cancelCallsToGoneNodes() {
    long now = clock().nanos();
    stalls.askSome(
        running.values().stream()
            .filter(call -> now - call.sinceNanos > Timing.SILENT)
            .map(Running::node)
            .collect(toSet()));
    Set<String> callees = running.values().stream().map(Running::node).collect(toSet());
    Set<String> pinged = pings.next(callees);
    running.forEach(
        (context, call) -> {
          boolean asked = pinged.contains(call.node) || peers.health().of(call.node).isSuspect(now);
          if (isGone(call.node) || (asked && isSilent(call.node))) {
            context.cancel(null);
          }
        });
    catalog
        .current()
        .nodes()
        .keySet()
        .forEach(
            node -> {
              var _ = outOfReachFor(node);
            });
  }

  /** The last node in the chain of calls that failed; empty if the failure arose here. */
  public static Optional<String> culprit(SeqshardException failure) {
    return Optional.ofNullable(failure.details().get(CULPRIT)).map(Object::toString);
  }

  /** For a failure that is the caller's own fault, whichever node found it. */
  public static SeqshardException withoutCulprit(SeqshardException failure) {
    Map<String, Object> details = new HashMap<>(failure.details());
    details.remove(CULPRIT);
    return new SeqshardException(failure.code(), failure.getMessage(), details, failure);
  }

  private static SeqshardException blame(String node, SeqshardException failure) {
    Map<String, Object> details = new HashMap<>(failure.details());
    details.putIfAbsent(CULPRIT, node);
    return new SeqshardException(failure.code(), failure.getMessage(), details, failure);
  }
}
