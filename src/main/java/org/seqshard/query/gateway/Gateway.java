package org.seqshard.query.gateway;

import com.carrotsearch.hppc.BitMixer;
import com.google.common.collect.Comparators;
import io.grpc.BindableService;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.Cancellation;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.engine.Dataset;
import org.seqshard.query.gateway.MissingRanges.Example;
import org.seqshard.query.shard.ShardService;

/** This node's way to the shards, with what it knows of their health. Thread-safe. */
public final class Gateway {
  /** Counts from more nodes than this go through a merge tree. */
  static final int MAX_FAN_OUT = 64;

  private static final Duration SHORTEST_ROLL_CALL = Duration.ofSeconds(1);
  private static final Duration LONGEST_ROLL_CALL = Duration.ofSeconds(3);
  private static final Duration TO_REPLY = Duration.ofMillis(500);

  private final Catalog catalog;
  private final NodeLink.Shared shared;
  private final ConnectAhead connectAhead;
  private final String self;
  private final ShardService ownShard;
  private final int maxFanOut;
  private final Map<String, NodeLink> links = new ConcurrentHashMap<>();
  private final KnownChroms knownChroms = new KnownChroms();
  private final AtomicBoolean connectDue = new AtomicBoolean();
  private volatile @Nullable Layout lastLayout;

  public Gateway(Catalog catalog, Network network, ShardService ownShard) {
    this(catalog, network, ownShard, MAX_FAN_OUT, MemoryBudget.OF_HEAP);
  }

  Gateway(
      Catalog catalog, Network network, ShardService ownShard, int maxFanOut, MemoryBudget memory) {
    this.self = catalog.self().getNode();
    this.ownShard = ownShard;
    this.catalog = catalog;
    this.shared = new NodeLink.Shared(network, memory, this::renewed);
    this.connectAhead = new ConnectAhead(network.clock());
    this.maxFanOut = maxFanOut;
  }

  /**
   * From now on, follows the catalog with no query to prompt it. Or the first censuses after a load
   * would wait for a handshake with every node of a copy.
   */
  public void keepConnected() {
    catalog.onChange(_ -> connectSoon());
    connectSoon();
  }

  private void connectSoon() {
    if (connectDue.compareAndSet(false, true)) {
      shared.network().clock().after(Timing.SECOND, () -> Thread.startVirtualThread(this::connect));
    }
  }

  private void connect() {
    connectDue.set(false);
    connectAhead.to(currentLayout().routes().toList());
  }

  /** To be served beside the shard service. */
  public BindableService partialSumService() {
    return new PartialSumService(this);
  }

  /** The engine of one query, which reads the state's files as the dataset's version shows them. */
  public ClusterEngine engine(
      CatalogState state,
      Dataset dataset,
      Search search,
      Cancellation cancellation,
      Account account) {
    state.requireMigrated();
    Layout layout = layout(state);
    Scatter.Context context = context(layout, dataset, cancellation, account, MissingRanges::error);
    return new ClusterEngine(
        dataset,
        new ScanRunner(layout, dataset, search, context),
        new Directories(layout, context),
        knownChroms,
        account::charge);
  }

  /**
   * For a query that has waited this long for the voters in vain. Throws RANGES_UNAVAILABLE if, in
   * the time that it has left, some ranges show no replica that answers.
   */
  public void requireReachable(CatalogState state, Duration waited) {
    Duration left =
        Comparators.min(
            LONGEST_ROLL_CALL, ClusterCatalog.longestWait(state).minus(waited).minus(TO_REPLY));
    if (left.compareTo(SHORTEST_ROLL_CALL) < 0) {
      return;
    }
    Layout layout = layout(state);
    Scatter.rollCall(
        layout.routes().toList(),
        context(
            layout,
            state.dataset(),
            new Cancellation(),
            Account.NONE,
            MissingRanges::withoutMajority),
        left);
  }

  /** Has a replica of each range open it, as far as that succeeds in the time. */
  public void meetReplicas(CatalogState state, Duration limit) {
    try {
      Scatter.rollCall(
          layout(state).routes().toList(), direct(new Cancellation(), Account.NONE), limit);
    } catch (SeqshardException _) {
      // The queries that need those ranges will name them.
    }
  }

  private Scatter.Context context(
      Layout layout,
      Dataset dataset,
      Cancellation cancellation,
      Account account,
      BiFunction<List<Route>, Example, SeqshardException> error) {
    var directories = new Directories(layout, direct(cancellation, Account.NONE));
    return new Scatter.Context(
        shared,
        maxFanOut,
        cancellation,
        account,
        routes -> error.apply(routes, Example.find(dataset, directories)));
  }

  /** For work that is itself part of a scatter: it uses no delegate, and looks up no loci. */
  Scatter.Context direct(Cancellation cancellation, Account account) {
    return new Scatter.Context(
        shared,
        Integer.MAX_VALUE,
        cancellation,
        account,
        routes -> MissingRanges.error(routes, Example.NONE));
  }

  /** A query may run for a day, and outlast all the replicas that its state names. */
  private Route renewed(Route route) {
    Route now = currentLayout().route(route.range().getId(), _ -> true);
    return route.alsoOn(
        now != null && now.whole().equals(route.whole())
            ? now.replicas()
            : links(catalog.holdersOf(route.range())));
  }

  Layout currentLayout() {
    return layout(catalog.current());
  }

  private Layout layout(CatalogState state) {
    Layout layout = lastLayout;
    if (layout == null || !layout.shows(state)) {
      layout = new Layout(state, this::links, layout);
      lastLayout = layout;
    }
    return layout;
  }

  /** Each gateway has its own lasting order of the nodes, and so its own few regular peers. */
  private List<NodeLink> links(List<String> nodes) {
    return nodes.stream().sorted(Comparator.comparingLong(this::rank)).map(this::link).toList();
  }

  private long rank(String node) {
    return node.equals(self)
        ? Long.MIN_VALUE
        : BitMixer.mix64((long) self.hashCode() << Integer.SIZE ^ node.hashCode());
  }

  private NodeLink link(String node) {
    return links.computeIfAbsent(
        node,
        _ ->
            new NodeLink(
                node,
                shared,
                () -> catalog.isUp(node),
                node.equals(self) ? new OwnShard(ownShard) : null));
  }
}
