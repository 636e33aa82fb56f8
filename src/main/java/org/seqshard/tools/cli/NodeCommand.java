package org.seqshard.tools.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.node.NodeConfig.Founding;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.Addresses;
import org.seqshard.server.CacheRoom;
import org.seqshard.server.Node;
import org.seqshard.server.NodeSetup;
import org.seqshard.tools.cli.local.LocalCluster;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node of a cluster of real machines.")
final class NodeCommand implements Callable<Integer> {
  private static final int CONNECTING_MILLIS = 2000;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "The node's folder.")
  private Path dir = Path.of("");

  @Option(
      names = "--host",
      paramLabel = "H",
      description = "Where clients and nodes find this one (${DEFAULT-VALUE}).")
  private String host = Addresses.LOOPBACK;

  @Option(
      names = "--bind",
      paramLabel = "H",
      description = "The address to listen on (default: the host).")
  private @Nullable String bind;

  @Option(names = "--port", paramLabel = "P", description = "For clients (${DEFAULT-VALUE}).")
  private int port = LocalCluster.USUAL_PORT;

  @Option(
      names = "--peer-port",
      paramLabel = "P",
      description = "For other nodes (default: the next port).")
  private @Nullable Integer peerPort;

  @Option(
      names = "--join",
      paramLabel = "H:P",
      split = ",",
      hideParamSyntax = true,
      description = "Other nodes' hosts and peer ports, with commas.")
  private List<String> seeds = List.of();

  @Option(
      names = "--secret-file",
      paramLabel = "F",
      description = "The cluster's secret (default: D/secret).")
  private @Nullable Path secretFile;

  @Option(
      names = "--zone",
      paramLabel = "Z",
      description = "The rack or site. Replicas go to different zones.")
  private String zone = "";

  @Option(
      names = "--cache-bytes",
      paramLabel = "N",
      description = "Memory for index files (default: what the heap leaves).")
  private @Nullable Long cacheBytes;

  @Option(
      names = "--tls",
      negatable = true,
      description = "For clients. Default: on, unless on loopback.")
  private @Nullable Boolean tls;

  @Option(names = "--recover", description = "Start though other voters are gone for good.")
  private boolean recover;

  @Option(
      names = "--create",
      description = "Found a cluster with the options below, and a secret if there is none.")
  private boolean create;

  @Option(
      names = "--token-file",
      paramLabel = "F",
      description = "The admin's token, made if missing (default: D/token).")
  private @Nullable Path tokenFile;

  @Mixin private final SettingsOptions settings = new SettingsOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    logThroughSlf4j();
    Addresses addresses = addresses();
    List<FoundingMark> marks =
        FoundingMark.beside(tokenFile, secretFile, addresses.name())
            .filter(found -> create || found.exists())
            .toList();
    NodeSetup setup = setup(addresses, marks);
    Node node = Node.start(setup);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node)));
    // A start that fails before it knows a cluster has founded nothing.
    marks.forEach(own -> node.catalog().onChange(_ -> own.make()));
    HungDisk.watch(dir, node.disk(), node::hangUp);
    var _ = node.restartNeeded().thenRun(() -> Runtime.getRuntime().halt(ExitCode.FAILED));
    node.join();
    marks.forEach(own -> node.catalog().onChange(own::note));
    LoggerFactory.getLogger(Node.class)
        .info("Node {} serves at {}", setup, setup.addresses().url());
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  /** gRPC and Helidon log through the JDK. */
  static void logThroughSlf4j() {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  private static void stop(Node node) {
    try (node) {
      node.finishRequests();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeSetup setup(Addresses addresses, List<FoundingMark> marks) throws IOException {
    seeds.forEach(NodeCommand::checkSeed);
    // Such a node can found nothing and has nothing to serve, and may be meant for another cluster.
    if (!create
        && Files.notExists(NodeSetup.catalogIn(dir))
        && seeds.stream().anyMatch(seed -> !seed.equals(addresses.name()))) {
      marks.forEach(FoundingMark::forgetVoters);
    }
    List<String> toAsk =
        Stream.concat(seeds.stream(), marks.stream().flatMap(mark -> mark.besides(seeds).stream()))
            .distinct()
            .toList();
    Path secret = Objects.requireNonNullElse(secretFile, dir.resolve("secret"));
    // Not "!exists", which also holds if the disk fails.
    if (Files.notExists(secret)) {
      requireFirstOfItsCluster(secret, toAsk);
    }
    String shared = readOrMake(secret);
    Optional<Founding> founding = Optional.empty();
    if (create) {
      String token = readOrMake(Objects.requireNonNullElse(tokenFile, dir.resolve("token")));
      boolean mayBeLeftOver = marks.stream().anyMatch(FoundingMark::mayHaveFounded);
      founding = Optional.of(new Founding(settings.settings(), token, mayBeLeftOver));
    }
    return new NodeSetup(dir, addresses, zone, cacheBytes(), shared, toAsk, founding, recover);
  }

  /**
   * A seed that runs has a secret already, and could never tell a node with another of its cluster.
   */
  private void requireFirstOfItsCluster(Path secret, List<String> others) {
    String advice = "There is no " + secret + ". To join a cluster, copy its secret there. ";
    if (!create) {
      throw bad(advice + "To found one, add --create.");
    }
    if (others.stream().anyMatch(NodeCommand::listens)) {
      throw bad(
          advice
              + "A node of one is running. To found a new one, leave out --join, and delete any mark beside --token-file or --secret-file.");
    }
  }

  private static boolean listens(String seed) {
    var address = HostAndPort.fromString(seed);
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()), CONNECTING_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Nodes that others reach on loopback share one machine, which gains nothing by more copies. */
  private long cacheBytes() throws IOException {
    if (cacheBytes != null) {
      SettingsOptions.require("--cache-bytes", cacheBytes, 0, Long.MAX_VALUE);
      return cacheBytes;
    }
    return resolve(host).isLoopbackAddress() ? 0 : CacheRoom.of(OwnerOnly.folder(dir));
  }

  private static String readOrMake(Path file) throws IOException {
    if (Files.notExists(file)) {
      OwnerOnly.folder(file.toAbsolutePath().resolveSibling(""));
      OwnerOnly.write(file, Tokens.generate() + "\n");
    }
    return Files.readString(file).strip();
  }

  private Addresses addresses() {
    String local = Objects.requireNonNullElse(bind, host);
    int forPeers = Objects.requireNonNullElse(peerPort, port + 1);
    SettingsOptions.require("--port", port, 1, 65535);
    SettingsOptions.require("--peer-port", forPeers, 1, 65535);
    checkHost("--host", host);
    if (resolve(host).isAnyLocalAddress()) {
      throw bad(
          "Others cannot call " + host + ". Give it as --bind, and this machine's name as --host.");
    }
    return new Addresses(
        host,
        local,
        port,
        forPeers,
        Objects.requireNonNullElse(tls, !resolve(local).isLoopbackAddress()));
  }

  /** A look-up can fail for a moment, as at boot, so the exit code must allow another start. */
  private static InetAddress resolve(String name) {
    try {
      return InetAddress.getByName(name);
    } catch (UnknownHostException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "The host " + name + " is unknown. Check its spelling and the name service.",
          e);
    }
  }

  private static void checkSeed(String seed) {
    if (!seed.matches("([\\w.-]+|\\[[\\p{XDigit}:.]+]):\\d{1,5}")) {
      throw bad("--join takes a host and its peer port, such as db1:7401, not \"" + seed + "\".");
    }
    int colon = seed.lastIndexOf(':');
    checkHost("--join", seed.substring(0, colon));
    SettingsOptions.require("--join's port", Integer.parseInt(seed.substring(colon + 1)), 1, 65535);
  }

  /** A name that resolves may still be one that URLs and certificates cannot hold. */
  private static void checkHost(String option, String host) {
    try {
      var _ = new URI("http", null, host, -1, null, null, null);
    } catch (URISyntaxException _) {
      throw bad(
          "%s \"%s\" cannot be in a URL: a host name has only letters, digits, hyphens and dots. Give another name of that machine, or its address."
              .formatted(option, host));
    }
  }

  private static SeqshardException bad(String message) {
    return new SeqshardException(ErrorCode.BAD_INPUT, message);
  }
}
