package org.seqshard.tools.cli.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Versions;
import org.seqshard.server.Addresses;
import org.seqshard.server.FolderLock;
import org.seqshard.server.NodeSetup;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Readiness;

/** Starts and stops the node processes of one folder, one command at a time. */
public final class LocalCluster implements AutoCloseable {
  public static final int USUAL_PORT = 7400;

  private static final Duration STARTING = Duration.ofMinutes(5);
  private static final Duration STOPPING = Duration.ofSeconds(20);
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final ClusterFolder folder;
  private final Duration untilNodeServes;
  private final FolderLock lock;

  public LocalCluster(ClusterFolder folder) throws IOException {
    this(folder, STARTING);
  }

  LocalCluster(ClusterFolder folder, Duration untilNodeServes) throws IOException {
    this.folder = folder;
    this.untilNodeServes = untilNodeServes;
    this.lock = new FolderLock(folder.path(), STARTING);
  }

  /**
   * Starts those of the first nodes that are not running, and returns once they all serve.
   *
   * @param settings options for the node that creates the cluster, if it is new
   */
  public void up(int count, @Nullable Integer port, List<String> settings, boolean recover)
      throws IOException {
    LocalLayout layout = prepare(count, port);
    folder.rememberAsLast();
    List<NodeProcess> nodes = nodes(count);
    try (var client = new Client(layout.urls().subList(0, count), folder.token())) {
      var readiness = new Readiness(client);
      List<NodeProcess> started = new ArrayList<>();
      List<NodeProcess> recovering = recover ? toRecover(nodes, layout, readiness) : List.of();
      for (NodeProcess node : nodes) {
        if (node.running().isEmpty() && recovering.indexOf(node) != 0) {
          // A hundred JVMs that start at once starve the nodes that they are to join.
          int wave = Math.max(4, CORES / 2);
          if (started.size() >= wave) {
            await(
                started.get(started.size() - wave), layout, readiness, Readiness::listens, recover);
          }
          start(node, layout, founding(node, layout, settings));
          started.add(node);
        }
      }
      for (NodeProcess last : recovering) {
        recover(last, nodes, layout, readiness, founding(last, layout, settings));
        await(last, layout, readiness, Readiness::serves, true);
        if (last.running().isPresent()) {
          break;
        }
      }
      await(nodes.getFirst(), layout, readiness, Readiness::serves, false);
      folder.save(layout.asFounded());
      for (NodeProcess node : nodes) {
        await(node, layout, readiness, Readiness::serves, false);
      }
    }
  }

  private static List<String> founding(
      NodeProcess node, LocalLayout layout, List<String> settings) {
    return node.index() == 0 && !layout.founded()
        ? Stream.concat(Stream.of("--create"), settings.stream()).toList()
        : List.of();
  }

  /** Those that have run and do not serve. Stopped ones come first, as they need no restart. */
  private static List<NodeProcess> toRecover(
      List<NodeProcess> nodes, LocalLayout layout, Readiness readiness) {
    return nodes.stream()
        .filter(node -> Files.exists(node.folder()))
        .sorted(Comparator.comparing(node -> node.running().isPresent()))
        .filter(
            node ->
                node.running().isEmpty() || !readiness.serves(layout.addresses(node.index()).url()))
        .toList();
  }

  /** The node gives up all that it cannot reach, so it starts last, and is told of every other. */
  private void recover(
      NodeProcess last,
      List<NodeProcess> nodes,
      LocalLayout layout,
      Readiness readiness,
      List<String> founding)
      throws IOException {
    List<String> more = new ArrayList<>(founding);
    more.add("--recover");
    for (NodeProcess other : nodes) {
      if (!other.equals(last)) {
        await(other, layout, readiness, Readiness::listens, true);
        more.add("--join=" + layout.addresses(other.index()).name());
      }
    }
    stop(List.of(last));
    start(last, layout, more);
  }

  private LocalLayout prepare(int count, @Nullable Integer port) throws IOException {
    if (!folder.exists() && Files.exists(NodeSetup.catalogIn(folder.path()))) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "%s is one node's folder. Start it with \"seqshard node --dir\", or give up another folder."
              .formatted(folder.path()));
    }
    LocalLayout layout = LocalLayout.empty(port == null ? USUAL_PORT : port);
    if (folder.exists() && (folder.layout().founded() || anyNodeHasRun(folder.layout()))) {
      layout = folder.layout();
    }
    if (port != null && port != layout.port()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "The cluster in %s was made with --port %d, and keeps it."
              .formatted(folder.path(), layout.port()));
    }
    if (layout.founded() && !anyNodeHasRun(layout)) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Every node's folder is gone from %s. For a new, empty cluster, remove that folder too."
              .formatted(folder.path()));
    }
    layout = layout.grownTo(count);
    for (NodeProcess node : nodes(count)) {
      if (node.running().isEmpty()) {
        Ports.requireFree(layout.addresses(node.index()).httpPort());
        Ports.requireFree(layout.addresses(node.index()).peerPort());
      }
    }
    for (Path key : List.of(folder.secretFile(), folder.tokenFile())) {
      if (!folder.exists() && !Files.exists(key)) {
        OwnerOnly.write(key, Tokens.generate() + "\n");
      }
    }
    folder.save(layout);
    return layout;
  }

  private boolean anyNodeHasRun(LocalLayout layout) {
    return nodes(layout.nodes()).stream().anyMatch(node -> Files.exists(node.folder()));
  }

  private void start(NodeProcess node, LocalLayout layout, List<String> more) throws IOException {
    Addresses addresses = layout.addresses(node.index());
    List<String> arguments = new ArrayList<>(more);
    arguments.add("--port=" + addresses.httpPort());
    arguments.add("--peer-port=" + addresses.peerPort());
    arguments.add("--secret-file=" + folder.secretFile());
    arguments.add("--token-file=" + folder.tokenFile());
    layout.seeds(node.index()).forEach(seed -> arguments.add("--join=" + seed));
    // Each JVM sizes its thread pools as if the cores that it sees were its own.
    node.start(Math.min(CORES, Math.max(2, 4 * CORES / layout.nodes())), arguments);
    // A process shows no command line while it is turning from the shell into Java.
    Patience.await(Duration.ofSeconds(2), () -> node.running().isPresent());
  }

  /** Whether the cluster is rewriting an earlier release's files, and nothing else is wrong. */
  private static boolean migrates(Client client, URI node) {
    try {
      return client.send(node, Call.get("/v1/status")).json(ClusterStatus.class).onlyMigrates();
    } catch (SeqshardException _) {
      return false;
    }
  }

  private void await(
      NodeProcess node,
      LocalLayout layout,
      Readiness readiness,
      BiPredicate<Readiness, URI> stage,
      boolean mayStop)
      throws IOException {
    URI url = layout.addresses(node.index()).url();
    boolean reached =
        Patience.await(
            untilNodeServes,
            () -> stage.test(readiness, url) || node.running().isEmpty(),
            () -> migrates(readiness.client(), url));
    if (!reached || (!mayStop && node.running().isEmpty())) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "Node %d %s. The end of %s:%n%s"
              .formatted(
                  node.index(),
                  reached ? "has stopped" : "does not serve",
                  node.log(),
                  node.endOfLog()));
    }
  }

  private static void awaitWhole(Client client) {
    Call status = Call.get("/v1/status");
    if (!Patience.await(
        STARTING, () -> client.settle(status, ClusterStatus.class).problems().isEmpty())) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "The cluster is not whole. See \"seqshard status\".");
    }
  }

  /** The processes of the nodes that are running. */
  public List<ProcessHandle> processes() throws IOException {
    return nodes(folder.layout().nodes()).stream()
        .flatMap(node -> node.running().stream())
        .toList();
  }

  /** Stops every node, and returns how many were running. */
  public int down() throws IOException {
    return stop(nodes(folder.layout().nodes()));
  }

  private static int stop(List<NodeProcess> nodes) throws IOException {
    List<ProcessHandle> running = nodes.stream().flatMap(node -> node.running().stream()).toList();
    running.forEach(ProcessHandle::destroy);
    Patience.Condition<RuntimeException> gone =
        () -> nodes.stream().allMatch(node -> node.running().isEmpty());
    if (!Patience.await(STOPPING, gone)) {
      running.forEach(ProcessHandle::destroyForcibly);
      if (!Patience.await(STOPPING, gone)) {
        throw new SeqshardException(ErrorCode.UNAVAILABLE, "Some nodes could not be stopped.");
      }
    }
    for (NodeProcess node : nodes) {
      node.forget();
    }
    return running.size();
  }

  /**
   * Restarts the running nodes one by one, each only while the cluster is whole.
   *
   * @param spareToken for when the folder's has been revoked. It may be another cluster's.
   */
  public void restart(@Nullable String spareToken, Consumer<Integer> afterEach) throws IOException {
    LocalLayout layout = folder.layout();
    String token =
        spareToken != null && isRevoked(folder.token()) ? spareToken.strip() : folder.token();
    try (var client = new Client(layout.urls(), token)) {
      awaitWhole(client);
      if (client.settle(Call.get("/v1/versions"), Versions.class).fromEarlierRelease()) {
        throw new SeqshardException(
            ErrorCode.CONFLICT,
            "The nodes run an earlier release, which this one cannot join. To upgrade them, take a"
                + " backup, and run \"seqshard down\" and \"seqshard up\".");
      }
      for (NodeProcess node : nodes(layout.nodes())) {
        if (node.running().isPresent()) {
          stop(List.of(node));
          Ports.requireFree(layout.addresses(node.index()).peerPort());
          start(node, layout, List.of());
          await(node, layout, new Readiness(client), Readiness::serves, false);
          afterEach.accept(node.index());
          awaitWhole(client);
        }
      }
    }
  }

  private boolean isRevoked(String token) throws IOException {
    try (var client = new Client(folder.urls(), token)) {
      var _ = client.versions();
      return false;
    } catch (SeqshardException e) {
      return e.code() == ErrorCode.UNAUTHENTICATED;
    }
  }

  private List<NodeProcess> nodes(int count) {
    return IntStream.range(0, count).mapToObj(index -> new NodeProcess(folder, index)).toList();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
