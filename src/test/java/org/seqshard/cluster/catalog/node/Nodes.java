package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.raft.CheckedFile;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.RaftCall;
import org.seqshard.wire.Settings;
import org.seqshard.wire.VersionRecord;

/** Catalogs with real Ratis servers, sockets and folders in one process, and ways to hurt them. */
final class Nodes implements AutoCloseable {
  private static final Duration GIVE_UP = Duration.ofSeconds(90);
  private static final Duration LOST_AFTER = Duration.ofSeconds(5);

  private int copies = 2;
  private final Path root;
  private final Security security = new Security(Tokens.generate());
  private final List<String> names = new ArrayList<>();
  private final Map<Integer, Node> running = new ConcurrentHashMap<>();
  private final Set<List<Integer>> cuts = ConcurrentHashMap.newKeySet();
  private final Map<Integer, ClientInterceptor> fetchFaults = new ConcurrentHashMap<>();
  private final Map<Integer, Duration> dateErrors = new ConcurrentHashMap<>();
  private final Set<Integer> renamed = new HashSet<>();
  private String zones = "";
  private boolean founderHasSeeds = true;
  private boolean flagMayBeLeftOver;

  private record Node(ClusterCatalog catalog, RpcServer server, Peers peers) {}

  /** Node 0 is told to found the cluster at every start, as a careless unit file would. */
  Nodes(Path root, int count) {
    this(root, count, count);
  }

  Nodes(Path root, int count, int started) {
    this.root = root;
    int port = Ports.freeBlock(count);
    IntStream.range(0, count).forEach(node -> names.add("127.0.0.1:" + (port + node)));
    start(Arrays.copyOf(all(), started));
  }

  /** A cluster that may be drained down to one node. */
  static Nodes withOneCopy(Path root, int count) {
    var nodes = new Nodes(root, count, 0);
    nodes.copies = 1;
    nodes.start(nodes.all());
    return nodes;
  }

  int[] all() {
    return IntStream.range(0, names.size()).toArray();
  }

  String name(int node) {
    return names.get(node);
  }

  Path folder(int node) {
    return root.resolve("node-" + node);
  }

  /** The state that its next start would find. */
  Optional<CatalogState> saved(int node) {
    try {
      var image = CheckedFile.read(folder(node).resolve("state"), CatalogImage.parser());
      return Optional.of(CatalogState.of(image));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  ClusterCatalog at(int node) {
    return running.get(node).catalog();
  }

  Optional<ClusterCatalog> find(int node) {
    return Optional.ofNullable(running.get(node)).map(Node::catalog);
  }

  void start(int... nodes) {
    Arrays.stream(nodes).mapToObj(n -> launch(n, false)).toList().forEach(CompletableFuture::join);
  }

  /** Completes when the node has joined. */
  CompletableFuture<Void> launch(int node, boolean recover) {
    var founding =
        new NodeConfig.Founding(
            Settings.newBuilder().setMinCopies(copies).build(), "token", flagMayBeLeftOver);
    var config =
        new NodeConfig(
            folder(node),
            renamed.contains(node) ? name(node).replace("127.0.0.1", "localhost") : name(node),
            "",
            zones.isEmpty() ? "" : zones.substring(node, node + 1),
            0,
            node == 0 && !founderHasSeeds ? List.of() : names.subList(0, Math.min(names.size(), 5)),
            Optional.of(founding).filter(_ -> node == 0),
            recover);
    var peers =
        new Peers(security) {
          @Override
          public Channel channel(String to) {
            boolean cut = cuts.contains(List.of(node, names.indexOf(to)));
            var fault = cut ? new BlackHole() : fetchFaults.get(names.indexOf(to));
            return fault == null
                ? super.channel(to)
                : ClientInterceptors.intercept(super.channel(to), fault);
          }
        };
    InstantSource date = () -> Instant.now().plus(dateErrors.getOrDefault(node, Duration.ZERO));
    var catalog = new ClusterCatalog(config, peers, _ -> false, LOST_AFTER, date);
    int port = Integer.parseInt(name(node).substring(name(node).indexOf(':') + 1));
    Ports.requireFree(port);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    running.put(
        node, new Node(catalog, RpcServer.start(address, security, catalog.services()), peers));
    return CompletableFuture.runAsync(catalog::join, Thread::startVirtualThread)
        .orTimeout(GIVE_UP.toSeconds(), TimeUnit.SECONDS);
  }

  /** The network goes first, so the nodes tell nobody anything as they stop. */
  void kill(int... nodes) {
    List<Node> dying = Arrays.stream(nodes).mapToObj(running::remove).toList();
    dying.forEach(node -> node.peers().close());
    dying.forEach(node -> node.server().close());
    dying.parallelStream().forEach(node -> node.catalog().close());
  }

  /** From its next start, the founder knows of no other node. */
  void takeFoundersSeeds() {
    founderHasSeeds = false;
  }

  /** From its next start, the founder knows that it may have founded a cluster before. */
  void markFounding() {
    flagMayBeLeftOver = true;
  }

  /** From its next start, the node has another name for the same port. */
  void rename(int node) {
    renamed.add(node);
  }

  /** A letter for each node, from its next start. */
  void setZones(String letters) {
    zones = letters;
  }

  void setDateError(int node, Duration error) {
    dateErrors.put(node, error);
  }

  void cutOneWay(int from, int to) {
    cuts.add(List.of(from, to));
  }

  void isolate(int node) {
    for (int other : all()) {
      if (other != node) {
        cutOneWay(node, other);
        cutOneWay(other, node);
      }
    }
  }

  /** The node answers every call but those for changes, which fail at once or hang. */
  void spoilFetchesFrom(int node, boolean hang) {
    spoilCallsTo(node, CatalogPeerGrpc.getChangesMethod(), hang);
  }

  void spoilCallsTo(int node, MethodDescriptor<?, ?> spoilt, boolean hang) {
    fetchFaults.put(
        node,
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (!method.equals(spoilt)) {
              return next.newCall(method, options);
            }
            var limited = hang ? options : options.withDeadlineAfter(Duration.ZERO);
            return new BlackHole().interceptCall(method, limited, next);
          }
        });
  }

  /** No snapshot reaches the node. Completes once the leader has tried to send one. */
  CompletableFuture<Void> spoilSnapshotsTo(int node) {
    var tried = new CompletableFuture<Void>();
    fetchFaults.put(
        node,
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
              @Override
              public void sendMessage(Q message) {
                if (message instanceof RaftCall call && call.hasInstallSnapshot()) {
                  tried.complete(null);
                } else {
                  super.sendMessage(message);
                }
              }
            };
          }
        });
    return tried;
  }

  void heal() {
    fetchFaults.clear();
    cuts.clear();
  }

  void wipe(int node) throws IOException {
    MoreFiles.deleteRecursively(folder(node));
  }

  /** Copies a stopped node's folder aside. */
  Path save(int node) throws IOException {
    Path copy = Files.createTempDirectory(root, "saved").resolve("folder");
    try (var paths = Files.walk(folder(node))) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(folder(node).relativize(path)));
      }
    }
    return copy;
  }

  void rollBack(int node, Path saved) throws IOException {
    wipe(node);
    Files.move(saved, folder(node));
  }

  int leader() {
    while (true) {
      await(() -> running.values().stream().anyMatch(node -> node.catalog().isLeader()));
      var found = running.keySet().stream().filter(node -> at(node).isLeader()).findAny();
      if (found.isPresent()) {
        return found.get();
      }
    }
  }

  Outcome tryCommit(int node) {
    var commit = CommitVersion.newBuilder().setParentVersion(at(node).current().version());
    return at(node).submit(Command.newBuilder().setCommitVersion(commit));
  }

  /** Makes one more version through the node, and returns it. */
  long commit(int node) {
    read(node);
    return tryCommit(node).orThrow().version();
  }

  long read(int node) {
    try (StateHold hold = at(node).hold()) {
      return hold.state().version();
    }
  }

  boolean canRead(int node) {
    try {
      return read(node) >= 0;
    } catch (SeqshardException _) {
      return false;
    }
  }

  void assertAllRead(long version, int... readers) {
    for (int node : readers) {
      await(() -> canRead(node));
      assertEquals(version, read(node), "node " + node);
    }
  }

  /** All read one version, which is that many changes after a leap from the given one. */
  void assertAllReadPastALeap(long from, int changes, int... readers) {
    await(() -> canRead(readers[0]));
    VersionRecord leap = Iterables.getOnlyElement(at(readers[0]).current().head().getLeapsList());
    assertEquals(from, leap.getVersion() - leap.getSkipped() - 1);
    var made = Instant.ofEpochMilli(leap.getCommittedMillis());
    long seconds = Duration.between(Instant.parse("2026-01-01T00:00:00Z"), made).toSeconds();
    assertEquals(from + 1_000_000 + Math.max(0, seconds), leap.getVersion());
    assertAllRead(leap.getVersion() + changes, readers);
  }

  static void await(BooleanSupplier condition) {
    long began = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - began > GIVE_UP.toNanos()) {
        fail("the condition never held");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  @Override
  public void close() {
    kill(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  /** Sends nothing, and lets the call run into its deadline. */
  private static final class BlackHole implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void sendMessage(Q message) {}

        @Override
        public void halfClose() {}
      };
    }
  }
}
