package org.seqshard.cluster.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;

/**
 * Gets files from this node to many, down a tree: each fetches them from its parent once that has
 * them. The children of a node that fails or is late fetch from its sources instead. Used once.
 */
final class Spread {
  private static final int CHILDREN = 3;
  private static final int LOOK_EVERY_MILLIS = 50;

  /** A fetch is late once it has taken this many times the median, and the slack besides. */
  private static final int LATE_TIMES_MEDIAN = 3;

  private static final Duration SLACK = Duration.ofSeconds(1);

  /** Nobody waits for a merge, and its files are the large ones to catch up on. */
  private static final Duration BACKGROUND_SLACK = Duration.ofSeconds(10);

  private final SpreadRequest request;
  private final BiConsumer<String, FetchRequest> fetch;
  private final LongSupplier nanoClock;

  /** The tree, level by level from this node. */
  private final List<String> tree = new ArrayList<>();

  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();
  private final Set<Fetch> running = new HashSet<>();

  /** The running fetches that are not late, and whose children are waiting for them. */
  private final Set<Fetch> awaited = new HashSet<>();

  private final Set<String> holders = new HashSet<>();
  private final List<Long> tookNanos = new ArrayList<>();
  private final SpreadReply.Builder reply = SpreadReply.newBuilder();

  private record Fetch(int place, List<String> sources, long startNanos) {}

  private record Ended(Fetch fetch, Optional<String> failure) {}

  Spread(
      String self,
      SpreadRequest request,
      BiConsumer<String, FetchRequest> fetch,
      LongSupplier nanoClock) {
    this.request = request;
    this.fetch = fetch;
    this.nanoClock = nanoClock;
    tree.add(self);
    // Each root has its own order, so that trees at work together have different inner nodes.
    request.getNodesList().stream()
        .filter(node -> !node.equals(self))
        .sorted(Placement.byLot(self.hashCode()))
        .forEach(tree::add);
  }

  SpreadReply run() {
    String self = tree.getFirst();
    if (request.getNodesList().contains(self)) {
      fetch.accept(self, request.getFetch());
      holders.add(self);
    } else {
      // It must have the files, but a claim would keep a whole restore on this node's disk.
      fetch.accept(self, request.getFetch().toBuilder().clearClaim().build());
    }
    startChildren(0, List.of(self));
    while (!awaited.isEmpty() || (!running.isEmpty() && holders.size() < request.getEnough())) {
      awaitEnd().ifPresentOrElse(this::end, this::passOverLate);
    }
    request.getNodesList().stream().filter(holders::contains).forEach(reply::addHolders);
    return reply.build();
  }

  private void startChildren(int parent, List<String> sources) {
    // With nothing to copy, no node need wait for another.
    int children = request.getFetch().getFilesCount() == 0 ? tree.size() : CHILDREN;
    int first = parent * children + 1;
    for (int place = first; place < Math.min(tree.size(), first + children); place++) {
      var child = new Fetch(place, sources, nanoClock.getAsLong());
      running.add(child);
      awaited.add(child);
      Thread.startVirtualThread(() -> ended.add(new Ended(child, attempt(child))));
    }
  }

  private Optional<String> attempt(Fetch child) {
    try {
      fetch.accept(
          tree.get(child.place),
          request.getFetch().toBuilder().addAllSources(child.sources).build());
      return Optional.empty();
    } catch (RuntimeException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private Optional<Ended> awaitEnd() {
    try {
      return Optional.ofNullable(ended.poll(LOOK_EVERY_MILLIS, MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SeqshardException(ErrorCode.CANCELLED, "The copy was interrupted.", e);
    }
  }

  private void end(Ended end) {
    Fetch done = end.fetch;
    String node = tree.get(done.place);
    List<String> sources = new ArrayList<>(done.sources);
    if (end.failure.isPresent()) {
      reply.addFailuresBuilder().setNode(node).setMessage(end.failure.get());
    } else {
      holders.add(node);
      tookNanos.add(nanoClock.getAsLong() - done.startNanos);
      sources.addFirst(node);
    }
    running.remove(done);
    if (awaited.remove(done)) {
      startChildren(done.place, sources);
    }
  }

  private void passOverLate() {
    if (tookNanos.isEmpty()) {
      return;
    }
    Collections.sort(tookNanos);
    Duration slack = request.getFetch().getBackground() ? BACKGROUND_SLACK : SLACK;
    long limit = LATE_TIMES_MEDIAN * tookNanos.get(tookNanos.size() / 2) + slack.toNanos();
    for (Fetch slow : List.copyOf(awaited)) {
      if (nanoClock.getAsLong() - slow.startNanos > limit) {
        awaited.remove(slow);
        startChildren(slow.place, slow.sources);
      }
    }
  }
}
