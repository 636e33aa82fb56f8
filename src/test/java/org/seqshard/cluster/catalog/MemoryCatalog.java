package org.seqshard.cluster.catalog;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.Holder;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.Settings;
import org.seqshard.wire.UserRecord;

/** The real state and commands without voters or a network, shared by the nodes of one test. */
public final class MemoryCatalog {
  public static final String ADMIN_TOKEN = "admin-token";

  private final Map<String, CompletableFuture<Void>> pauses = new ConcurrentHashMap<>();
  private final List<Consumer<CatalogState>> listeners = new ArrayList<>();
  private final Map<String, Duration> down = new HashMap<>();
  private final Queue<Long> held = new PriorityQueue<>();
  private final FormerReplicas formerReplicas = new FormerReplicas();
  private CatalogState state;

  /** Gives the state that holds show, which in a real cluster lags behind the newest. */
  public volatile UnaryOperator<CatalogState> shown = UnaryOperator.identity();

  /** A wait for an index ends with this state, if it has that index. */
  public volatile @Nullable CatalogState lagging;

  public volatile Consumer<Command.Builder> beforeSubmit = _ -> {};

  public MemoryCatalog(Settings settings, List<String> nodes) {
    var admin = Tokens.user("admin", UserRecord.Role.ADMIN, ADMIN_TOKEN);
    state = CatalogState.found(1, settings, record(nodes.getFirst()), admin);
    listeners.add(next -> formerReplicas.follow(next, held.isEmpty() ? next.index() : held.peek()));
    nodes.forEach(this::join);
  }

  private static NodeRecord record(String name) {
    return NodeRecord.newBuilder()
        .setName(name)
        .setHttpUrl("http://" + name)
        .setFolder(name.hashCode())
        .setBoot(1)
        .build();
  }

  public void join(String node) {
    submit(joining(JoinNode.newBuilder().setNode(record(node)))).orThrow();
  }

  public static Command.Builder joining(JoinNode.Builder... joins) {
    var command = Command.newBuilder();
    Arrays.stream(joins).forEach(command.getJoinNodesBuilder()::addJoins);
    return command;
  }

  public synchronized CatalogState state() {
    return state;
  }

  /** As a catalog that has gone back, or is wrong in another way. */
  public synchronized void replace(CatalogState wrong) {
    state = wrong;
  }

  public synchronized void setDownFor(String node, Duration duration) {
    down.put(node, duration);
  }

  public synchronized Outcome submit(Command.Builder command) {
    try {
      state = state.apply(command.build());
    } catch (SeqshardException e) {
      return new Outcome.Refused(e.code(), e.getMessage());
    }
    listeners.forEach(listener -> listener.accept(state));
    return new Outcome.Done(state.index(), state.version());
  }

  /** Until then, each of the node's threads stops when it next looks at the catalog. */
  public void pause(String node, CompletableFuture<Void> until) {
    pauses.put(node, until);
  }

  /** The catalog as this node sees it. The first node that is up leads. */
  public Catalog at(String node) {
    return new View(node);
  }

  private final class View implements Catalog {
    private final String node;

    View(String node) {
      this.node = node;
    }

    @Override
    public Holder self() {
      return state().holder(node);
    }

    @Override
    public List<String> holdersOf(Range earlier) {
      return formerReplicas.holdersOf(earlier);
    }

    @Override
    public boolean keepsFilesSince(long index, CatalogState later) {
      return formerReplicas.keepsFilesSince(index, later);
    }

    @Override
    public CatalogState current() {
      Optional.ofNullable(pauses.get(node)).ifPresent(CompletableFuture::join);
      return state();
    }

    @Override
    public StateHold hold() {
      synchronized (MemoryCatalog.this) {
        long index = state.index();
        held.add(index);
        return new StateHold(shown.apply(state), () -> release(index));
      }
    }

    private void release(long index) {
      synchronized (MemoryCatalog.this) {
        held.remove(index);
      }
    }

    @Override
    public CatalogState awaitIndex(long index) {
      CatalogState behind = lagging;
      return behind != null && behind.index() >= index ? behind : state();
    }

    @Override
    public Outcome submit(Command.Builder command) {
      beforeSubmit.accept(command);
      return MemoryCatalog.this.submit(command);
    }

    @Override
    public Duration downFor(String other) {
      synchronized (MemoryCatalog.this) {
        return down.getOrDefault(other, Duration.ZERO);
      }
    }

    @Override
    public long oldestIndexInUse() {
      synchronized (MemoryCatalog.this) {
        return held.isEmpty() ? state.index() : held.element();
      }
    }

    @Override
    public long oldestOwnIndex() {
      return oldestIndexInUse();
    }

    @Override
    public boolean holdsPurgedRecords() {
      return false;
    }

    @Override
    public boolean isRelay() {
      return false;
    }

    @Override
    public boolean isLeader() {
      return state().nodes().keySet().stream().filter(this::isUp).limit(1).anyMatch(node::equals);
    }

    @Override
    public void onChange(Consumer<CatalogState> listener) {
      synchronized (MemoryCatalog.this) {
        listeners.add(listener);
      }
    }
  }
}
