package org.seqshard.cluster.catalog.node;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.raft.Committed;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest state that this node knows, and the latest commands that led to it. Thread-safe. */
final class History implements Committed {
  private static final Logger LOG = LoggerFactory.getLogger(History.class);
  private static final int KEPT_COMMANDS = 4_096;
  private static final long KEPT_BYTES = 8 << 20;

  private final Deque<Command> commands = new ArrayDeque<>();
  private final List<Consumer<CatalogState>> listeners = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile @Nullable CatalogState state;
  private long commandBytes;

  private record Waiter(long index, CompletableFuture<Boolean> reached) {}

  @Override
  public Optional<CatalogState> known() {
    return Optional.ofNullable(state);
  }

  CatalogState current() {
    return known()
        .orElseThrow(
            () -> new SeqshardException(ErrorCode.NO_QUORUM, "This node has not joined yet."));
  }

  long index() {
    return known().map(CatalogState::index).orElse(0L);
  }

  long cluster() {
    return known().map(known -> known.head().getCluster()).orElse(0L);
  }

  /** Applies the command again, so that this state keeps sharing its parts with the last one. */
  @Override
  public synchronized void learn(Command command, CatalogState after) {
    if (state != null && after.index() == index() + 1) {
      apply(command);
    } else {
      learn(after);
    }
  }

  @Override
  public synchronized void learn(CatalogState newer) {
    if (newer.index() > index() && (state == null || newer.head().getCluster() == cluster())) {
      replace(newer);
    }
  }

  /** Even with an earlier state, which is safe only before this run has joined. */
  synchronized void replace(CatalogState other) {
    state = other;
    commands.clear();
    commandBytes = 0;
    publish();
  }

  synchronized void learn(long after, ChangesReply changes) {
    if (changes.hasImage()) {
      learn(CatalogState.of(changes.getImage()));
    } else if (after <= index() && after + changes.getCommandsCount() > index()) {
      changes.getCommandsList().stream().skip(index() - after).forEach(this::apply);
    }
  }

  private void apply(Command command) {
    state = current().apply(command);
    commands.addLast(command);
    commandBytes += command.getSerializedSize();
    while (commands.size() > KEPT_COMMANDS || commandBytes > KEPT_BYTES) {
      commandBytes -= commands.removeFirst().getSerializedSize();
    }
    publish();
  }

  synchronized ChangesReply since(long after) {
    long missing = index() - after;
    var reply = ChangesReply.newBuilder();
    if (missing > commands.size()) {
      return reply.setImage(current().toImage()).build();
    }
    commands.stream().skip(commands.size() - Math.max(0, missing)).forEach(reply::addCommands);
    return reply.build();
  }

  /** Completes with true at the index. The caller may complete it first, to stop waiting. */
  synchronized CompletableFuture<Boolean> reach(long index) {
    var waiter = new Waiter(index, new CompletableFuture<>());
    waiters.add(waiter);
    wake();
    return waiter.reached();
  }

  /** The listener is first called with the present state, if there is one. */
  synchronized void onChange(Consumer<CatalogState> listener) {
    listeners.add(listener);
    known().ifPresent(listener);
  }

  private void publish() {
    for (Consumer<CatalogState> listener : listeners) {
      try {
        listener.accept(current());
      } catch (RuntimeException e) {
        LOG.error("A listener to the catalog failed", e);
      }
    }
    wake();
  }

  private void wake() {
    waiters.removeIf(waiter -> waiter.reached().isDone());
    List.copyOf(waiters).stream()
        .filter(waiter -> waiter.index() <= index())
        .forEach(waiter -> waiter.reached().complete(true));
  }
}
