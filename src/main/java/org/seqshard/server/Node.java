package org.seqshard.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.io.Closer;
import io.grpc.BindableService;
import io.helidon.common.tls.Tls;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogWeight;
import org.seqshard.cluster.catalog.node.ClusterCatalog;
import org.seqshard.cluster.net.Authority;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.cluster.replica.FileService;
import org.seqshard.common.Chores;
import org.seqshard.common.Disk;
import org.seqshard.common.HeapRoom;
import org.seqshard.common.OwnerOnly;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.Loads;
import org.seqshard.query.gateway.Gateway;
import org.seqshard.query.shard.ShardService;
import org.seqshard.query.sql.Sql;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.CarrierThreads;
import org.seqshard.server.http.HttpService;
import org.seqshard.server.http.Route;
import org.seqshard.server.routes.Activities;
import org.seqshard.server.routes.ChangeCalls;
import org.seqshard.server.routes.ClusterRoutes;
import org.seqshard.server.routes.ConsoleRoutes;
import org.seqshard.server.routes.Engines;
import org.seqshard.server.routes.IngestRoutes;
import org.seqshard.server.routes.MonitorRoutes;
import org.seqshard.server.routes.NameRoutes;
import org.seqshard.server.routes.NodeMeters;
import org.seqshard.server.routes.OpenCalls;
import org.seqshard.server.routes.PurgeRoutes;
import org.seqshard.server.routes.QueryRoute;
import org.seqshard.server.routes.RunningQueryRoutes;
import org.seqshard.server.routes.UpkeepRoutes;
import org.seqshard.server.routes.UserRoutes;
import org.seqshard.server.routes.VersionRoutes;
import org.seqshard.upkeep.Backups;
import org.seqshard.upkeep.CheckService;
import org.seqshard.upkeep.ClusterCheck;
import org.seqshard.upkeep.Upkeep;

/**
 * A running node. Its folder holds {@code files} (the ranges), {@code catalog}, {@code uploads} and
 * {@code spill} (both emptied at each start), and {@code audit.log}.
 */
public final class Node implements Closeable {
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(5);
  private static final Duration LAST_REQUESTS = Duration.ofSeconds(10);

  /** A drain waits for none that is younger, or it would never end under steady traffic. */
  private static final Duration LONG_REQUEST = Duration.ofSeconds(1);

  private static final Duration SHUT_WHILE_STARTING = Duration.ofSeconds(20);

  private final Closer parts;
  private final Sql sql = new Sql(Sql.Mode.CLUSTER);
  private final FileStore store;
  private final ClusterCatalog catalog;
  private final Loads loads;
  private final Upkeep upkeep;
  private final HttpService http;
  private final WarmUp warmUp;
  private final OwnDisk disk;
  private volatile boolean serving;

  /** Opens the port for other nodes. Clients are served once it has {@link #join joined}. */
  public static Node start(NodeSetup setup) throws IOException {
    CarrierThreads.startAll();
    Closer parts = Closer.create();
    try {
      return new Node(setup, parts);
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  private Node(NodeSetup setup, Closer parts) throws IOException {
    this.parts = parts;
    Path folder = setup.folder();
    Addresses addresses = setup.addresses();
    parts.register(new FolderLock(folder, LOCK_PATIENCE));
    var security = new Security(setup.secret());
    var peers = new Peers(security);
    parts.register(peers::close);
    disk = peers.ownDisk();
    store = FileStore.durable(folder.resolve("files"));
    catalog = new ClusterCatalog(setup.catalogConfig(), peers, store::has);
    parts.register(catalog::close);
    store.keepFree(catalog::roomToRestart);
    CatalogWeight.follow(catalog, HeapRoom.OF_HEAP::setCatalogBytes);

    var shard = new ShardService(store, peers.health());
    parts.register(shard::close);
    parts.register(shard.keepWarm(setup.cacheBytes()));
    var copies = new FileCopy(addresses.name(), store, peers, catalog::isUp);
    loads = new Loads(catalog, peers, store, folder.resolve("uploads"), copies);
    parts.register(loads::close);
    upkeep =
        new Upkeep(catalog, store, copies, loads.turns(), shard::busyNanos, Chores.STEADY_CLOCK);
    parts.register(upkeep::close);
    var gateway = new Gateway(catalog, peers, shard);
    var engines = new Engines(gateway, emptied(folder.resolve("spill")));
    warmUp = new WarmUp(catalog, engines, sql);
    var admission =
        new Admission(
            Runtime.getRuntime().availableProcessors(),
            () -> catalog.current().nodes().size(),
            CarrierThreads::areCrowded,
            System::nanoTime);
    var calls = new OpenCalls();
    var activities =
        new Activities(
            catalog,
            peers,
            admission,
            calls,
            () -> Stream.concat(loads.tasks().stream(), upkeep.tasks().stream()).toList(),
            this::problems,
            this::servesLongRequest);

    List<BindableService> services = new ArrayList<>(catalog.services());
    services.addAll(
        List.of(
            shard,
            gateway.partialSumService(),
            new FileService(copies, store),
            new CheckService(catalog, store),
            loads.service(),
            activities));

    var meters = NodeMeters.of(catalog, admission, folder);
    var users = new UserRoutes(catalog, folder.resolve("spare-tokens"));
    var changes = new ChangeCalls(catalog);
    var greeter = users.greeter(addresses.url());
    List<Route> routes =
        Stream.of(
                new QueryRoute(catalog, engines, sql, admission).routes(),
                new IngestRoutes(loads, changes).routes(),
                new PurgeRoutes(loads, changes).routes(),
                new NameRoutes(catalog).routes(),
                new VersionRoutes(catalog).routes(),
                new ClusterRoutes(catalog, activities).routes(),
                new RunningQueryRoutes(catalog, activities).routes(),
                new MonitorRoutes(catalog, () -> serving, disk, meters).routes(),
                new UpkeepRoutes(
                        new ClusterCheck(catalog, peers),
                        new Backups(catalog, store, copies, loads.turns()),
                        loads::awaitMigration,
                        changes)
                    .routes(),
                users.routes(),
                List.of(greeter.route()),
                ConsoleRoutes.routes())
            .flatMap(List::stream)
            .map(calls::counting)
            .toList();
    var port =
        new HttpService.Port(
            addresses.httpSocket(), addresses.tls() ? certify(security.authority(), setup) : null);
    http =
        new HttpService(
            port,
            routes,
            bearer -> users.caller(greeter.token(bearer)),
            folder.resolve("audit.log"),
            meters);
    parts.register(RpcServer.start(addresses.peerSocket(), security, services)::close);
    parts.register(http::close);
    http.keepFree(catalog::roomToRestart);
  }

  private boolean servesLongRequest() {
    return http.hasRequestOlderThan(LONG_REQUEST);
  }

  private List<String> problems() {
    return Stream.of(catalog.problems(), loads.problems(), upkeep.problems(), http.problems())
        .flatMap(List::stream)
        .toList();
  }

  private static Path emptied(Path folder) throws IOException {
    Disk.delete(folder);
    return OwnerOnly.folder(folder);
  }

  private static Supplier<Tls> certify(Authority authority, NodeSetup setup) throws IOException {
    authority.keepCertificateIn(setup.folder().resolve("ca.pem"));
    var hosts = List.of(setup.addresses().host(), "localhost", Addresses.LOOPBACK);
    return () -> {
      var identity = authority.issue(hosts, Instant.now());
      return Tls.builder().privateKey(identity.key()).privateKeyCertChain(identity.chain()).build();
    };
  }

  /**
   * Returns once the node has caught up with the cluster, seen any migration end, and warmed up.
   * Until then its HTTP port is shut, which sends clients on to other nodes; but a node that waits
   * long opens it to say why.
   */
  public void join() {
    CompletableFuture.delayedExecutor(SHUT_WHILE_STARTING.toMillis(), MILLISECONDS)
        .execute(http::open);
    var planned =
        CompletableFuture.runAsync(sql::warmUp, task -> Thread.ofPlatform().daemon().start(task));
    catalog.join();
    upkeep.start();
    loads.awaitMigration();
    planned.join();
    warmUp.run();
    serving = true;
    http.open();
  }

  public Catalog catalog() {
    return catalog;
  }

  public FileStore store() {
    return store;
  }

  /** Turns unready, and gives the requests that are under way a while to end. */
  public void finishRequests() {
    serving = false;
    http.awaitRequests(LAST_REQUESTS);
  }

  /** Shuts the clients' port and breaks off their requests, so that they ask another node. */
  public void hangUp() {
    http.close();
  }

  /** Completes if the node can go on only as a new process. */
  public CompletionStage<Void> restartNeeded() {
    return catalog.restartNeeded();
  }

  public OwnDisk disk() {
    return disk;
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}
