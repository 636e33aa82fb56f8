package org.seqshard.cluster.catalog.node;

import static java.util.Objects.requireNonNullElse;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Introductions;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.Introduction;
import org.seqshard.wire.NodeRecord;

/**
 * Keeps nodes apart whose catalogs are not of one history: those of different clusters, and a node
 * that believes itself alone from those that joined it. The last of those to be heard of is its
 * <i>rival</i>, and until {@link Rivalry} has settled that, it takes part in nothing. Thread-safe.
 */
final class Gate implements ServerInterceptor {
  private static final Introduction NOBODY = Introduction.getDefaultInstance();

  private final NodeRecord record;
  private final History history;
  private final Clock clock;
  private volatile Introduction rival = NOBODY;
  private final Set<Long> unrelatedClusters = ConcurrentHashMap.newKeySet();
  private volatile boolean recovering;
  private volatile long calledNanos;
  private volatile long outgrownAloneSince;

  Gate(NodeRecord record, History history, Clock clock) {
    this.record = record;
    this.history = history;
    this.clock = clock;
    this.calledNanos = clock.listened();
  }

  /** A node with a rival claims nothing, so that the rival lets it fetch its state. */
  Introduction self() {
    // Read first, so that whoever finds a recovery over also finds the state that it made.
    boolean claimed = recovering;
    return history
        .known()
        .filter(_ -> rival().isEmpty())
        .map(state -> selfIn(state).toBuilder().setRecovering(claimed).build())
        .orElseGet(() -> name().build());
  }

  void setRecovering(boolean claimed) {
    recovering = claimed;
  }

  private Introduction selfIn(CatalogState state) {
    var self = name().setCluster(state.head().getCluster()).setIndex(state.index());
    NodeRecord listed = state.nodes().get(record.getName());
    if (listed != null && state.nodes().size() > 1) {
      self.setJoinedIndex(listed.getJoinedIndex());
    } else if (listed != null && state.head().getAloneSinceIndex() != outgrownAloneSince) {
      self.setAloneSinceIndex(state.head().getAloneSinceIndex());
    }
    return self.build();
  }

  private Introduction.Builder name() {
    return Introduction.newBuilder().setNode(record.getName()).setFolder(record.getFolder());
  }

  /** How long it is since another node called about the catalog. */
  Duration uncalledFor() {
    return Duration.ofNanos(clock.listened() - calledNanos);
  }

  void hear(Introduction other) {
    if (history.known().filter(state -> isRival(other, state)).isPresent()) {
      rival = other;
    }
  }

  /** A cluster without versions may have been founded by a leftover flag, on an emptied folder. */
  boolean isRival(Introduction other, CatalogState own) {
    Introduction self = selfIn(own);
    return other.getCluster() == self.getCluster()
        ? contradicts(other, self)
        : self.getAloneSinceIndex() > 0
            && own.version() == 0
            && other.getJoinedIndex() > 0
            && !unrelatedClusters.contains(other.getCluster());
  }

  private static boolean contradicts(Introduction member, Introduction alone) {
    return alone.getAloneSinceIndex() > 0 && member.getJoinedIndex() > alone.getAloneSinceIndex();
  }

  Optional<Introduction> rival() {
    return Optional.of(rival).filter(other -> !other.equals(NOBODY));
  }

  void dropRival() {
    rival = NOBODY;
  }

  /** The log has the joins that this saved state lacks. */
  void noteOutgrown(CatalogState state) {
    outgrownAloneSince = state.head().getAloneSinceIndex();
  }

  void noteUnrelated(long cluster) {
    unrelatedClusters.add(cluster);
  }

  void requireNoRival() {
    if (rival().isPresent()) {
      throw new SeqshardException(
          ErrorCode.NO_QUORUM,
          "The folder of %s knows of no other node, but %s is in a cluster with it. See its log."
              .formatted(record.getName(), rival.getNode()));
    }
  }

  private void admit(Introduction caller) {
    requireNoRival();
    Introduction self = self();
    if (caller.getCluster() != 0
        && self.getCluster() != 0
        && caller.getCluster() != self.getCluster()) {
      throw new SeqshardException(
          ErrorCode.CONFLICT, "The two nodes' folders belong to different clusters.");
    }
    if (contradicts(self, caller)) {
      throw new SeqshardException(
          ErrorCode.CONFLICT, "The caller's folder is from before " + self.getNode() + " joined.");
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Introduction caller = requireNonNullElse(headers.get(Introductions.KEY), NOBODY);
    hear(caller);
    try {
      if (!call.getMethodDescriptor()
          .getFullMethodName()
          .equals(CatalogPeerGrpc.getMeetMethod().getFullMethodName())) {
        admit(caller);
      }
    } catch (SeqshardException e) {
      var refusal = RpcErrors.toStatus(e);
      call.close(refusal.getStatus(), refusal.getTrailers());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q request) {
        if (!caller.getNode().equals(record.getName())) {
          calledNanos = clock.listened();
        }
        super.onMessage(request);
      }
    };
  }
}
