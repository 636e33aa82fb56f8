package org.seqshard.faults.nemesis;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.Patience;
import org.seqshard.faults.workload.Target;
import org.seqshard.server.Addresses;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Readiness;

/** Node processes that are started one by one, with the command of a real machine. */
public final class Cluster implements AutoCloseable {
  private static final Duration STARTING = Duration.ofMinutes(3);

  /** Small enough for a few genomes to make dozens of ranges, which keep merging and splitting. */
  private static final List<String> FOUNDING =
      List.of("--create", "--range-bytes=500000", "--bin-radius=512", "--halo=256");

  private final List<Machine> machines = new ArrayList<>();
  private final Path app;
  private final Path dir;
  private final boolean isolated;
  private final Tuning tuning;

  /**
   * What makes a few small genomes take the paths of a large cohort.
   *
   * @param cacheBytes what each node says that it has for index files, which decides the cells
   * @param cores those that the nodes are pinned to, one each and in turn, or none
   */
  public record Tuning(int deepAt, @Nullable Long cacheBytes, List<Integer> cores) {
    /** The prefix that runs a command on the node's core. */
    List<String> pin(int node) {
      return cores.isEmpty()
          ? List.of()
          : List.of("taskset", "--cpu-list", cores.get(node % cores.size()).toString());
    }
  }

  /**
   * Starts nothing yet.
   *
   * @param app the folder of a build
   * @param isolated whether each node gets a network and a disk of its own, and so TLS
   */
  public Cluster(Path app, Path dir, int nodes, int port, boolean isolated, Tuning tuning)
      throws IOException {
    this.app = app;
    this.dir = Files.createDirectories(dir).toAbsolutePath();
    this.isolated = isolated;
    this.tuning = tuning;
    if (Files.exists(dir.resolve("secret"))) {
      throw new IllegalArgumentException(dir + " holds an earlier run. Name a new folder.");
    }
    OwnerOnly.write(dir.resolve("secret"), Tokens.generate());
    OwnerOnly.write(dir.resolve("token"), Tokens.generate());
    for (int i = 0; i < nodes; i++) {
      String host = isolated ? Network.host(i) : Addresses.LOOPBACK;
      var addresses = new Addresses(host, host, port + i, port + nodes + i, isolated);
      List<String> command = new ArrayList<>(isolated ? Network.addHost(i) : List.of());
      command.addAll(tuning.pin(i));
      command.addAll(nodeCommand(addresses));
      machines.add(new Machine(i, addresses, this.dir.resolve("node-" + i), command));
      if (isolated) {
        machines.getLast().disk().create();
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  private List<String> nodeCommand(Addresses addresses) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + app.resolve("jvm/all.options"));
    command.add("@" + app.resolve("jvm/node.options"));
    String extra = System.getenv().getOrDefault("SEQSHARD_JAVA_OPTIONS", "");
    command.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(extra));
    command.addAll(
        List.of(
            "-jar",
            app.resolve("seqshard.jar").toString(),
            "node",
            "--host=" + addresses.host(),
            "--port=" + addresses.httpPort(),
            "--peer-port=" + addresses.peerPort(),
            "--secret-file=" + dir.resolve("secret"),
            "--token-file=" + dir.resolve("token")));
    if (tuning.cacheBytes() != null) {
      command.add("--cache-bytes=" + tuning.cacheBytes());
    }
    return command;
  }

  /** Returns once all nodes serve. */
  public Target found() throws IOException {
    List<String> founding = new ArrayList<>(FOUNDING);
    founding.add("--deep-at=" + tuning.deepAt());
    if (machines.size() == 1) {
      founding.add("--copies=1");
    }
    machines.getFirst().start(founding);
    startAll();
    Path authority = isolated ? copyAuthority() : null;
    var client =
        new Client(
            machines.stream().map(machine -> machine.addresses().url()).toList(),
            Files.readString(dir.resolve("token")),
            authority);
    var readiness = new Readiness(client);
    if (!Patience.await(STARTING, () -> client.nodes().stream().allMatch(readiness::serves))) {
      throw new IllegalStateException("The cluster did not start. See the logs in " + dir);
    }
    return new Target(client, authority);
  }

  /** Out of the node's folder, which faults destroy. */
  private Path copyAuthority() throws IOException {
    Path written = machines.getFirst().folder().resolve("ca.pem");
    Patience.await(STARTING, () -> Files.exists(written));
    return Files.copy(written, dir.resolve("ca.pem"));
  }

  boolean isolated() {
    return isolated;
  }

  List<Machine> machines() {
    return machines;
  }

  List<Machine> without(List<Machine> some) {
    return machines.stream().filter(machine -> !some.contains(machine)).toList();
  }

  void startAll() {
    machines.forEach(this::start);
  }

  void start(Machine machine, String... options) {
    Stream<String> seeds =
        without(List.of(machine)).stream().map(m -> "--join=" + m.addresses().name());
    machine.start(Stream.concat(seeds, Stream.of(options)).toList());
  }

  Path newFolder(String prefix) throws IOException {
    return Files.createTempDirectory(dir, prefix);
  }

  /** Another cluster, of one node, from the same build. */
  Cluster spare() throws IOException {
    return new Cluster(app, newFolder("spare"), 1, Ports.freeBlock(2), false, tuning);
  }

  @Override
  public void close() {
    if (isolated) {
      // A process cannot end while it waits for a frozen disk.
      machines.forEach(machine -> machine.disk().thaw());
    }
    machines.forEach(Machine::kill);
  }
}
