package org.seqshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.node.NodeConfig.Founding;
import org.seqshard.common.Cancellation;
import org.seqshard.common.InParallel;
import org.seqshard.common.Patience;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.reference.Reference;
import org.seqshard.wire.Settings;

/** Whole nodes in this process, each with its own folder and real sockets. */
public final class TestCluster implements AutoCloseable {
  /** So small that a few kilobases cross every kind of edge. */
  public static final Settings TINY =
      Settings.newBuilder()
          .setBinRadius(128)
          .setHalo(100)
          .setStride(2)
          .setDeepAt(3)
          .setRangeBytes(64 << 10)
          .setMinCopies(2)
          .build();

  private static final Sql BRUTE_FORCE = new Sql(Sql.Mode.REFERENCE);
  private static final int MOST_NODES = 8;

  private final Path folder;
  private final int firstPort = Ports.freeBlock(2 * MOST_NODES);
  private final String secret = Tokens.generate();
  private final String token = Tokens.generate();
  private final Map<Integer, Node> running = new ConcurrentHashMap<>();
  private final int size;
  private final Client client;

  public TestCluster(Path folder, int nodes) {
    this(folder, nodes, TINY.toBuilder().setMinCopies(Math.min(2, nodes)).build());
  }

  /** Returns once every node serves and the voters are chosen. */
  public TestCluster(Path folder, int nodes, Settings settings) {
    this.folder = folder;
    this.size = nodes;
    this.client = new Client(IntStream.range(0, nodes).mapToObj(this::url).toList(), token);
    start(0, Optional.of(new Founding(settings, token)));
    start(IntStream.range(1, nodes).toArray());
  }

  /** Starts these nodes together and waits until they serve. An index past the last adds a node. */
  public void start(int... nodes) {
    var _ =
        InParallel.map(
            IntStream.of(nodes).boxed().toList(),
            nodes.length,
            node -> start(node, Optional.empty()));
  }

  private Node start(int index, Optional<Founding> founding) {
    List<String> seeds =
        IntStream.range(0, size).filter(other -> other != index).mapToObj(this::name).toList();
    try {
      Node node =
          Node.start(
              new NodeSetup(
                  folder(index), addresses(index), "", 0, secret, seeds, founding, false));
      running.put(index, node);
      node.join();
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the node without letting its requests end. */
  public void stop(int node) throws IOException {
    running.remove(node).close();
  }

  /** Stops the node and deletes its folder. */
  public void wipe(int node) throws IOException {
    stop(node);
    MoreFiles.deleteRecursively(folder(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  public Node node(int node) {
    return running.get(node);
  }

  public Path folder(int node) {
    return folder.resolve("node-" + node);
  }

  private Addresses addresses(int node) {
    return Addresses.loopback(firstPort + node, firstPort + MOST_NODES + node);
  }

  public String name(int node) {
    return addresses(node).name();
  }

  public URI url(int node) {
    return addresses(node).url();
  }

  /** The admin's. */
  public String secret() {
    return secret;
  }

  public String token() {
    return token;
  }

  /** The admin's client of the first nodes. */
  public Client client() {
    return client;
  }

  /** Loads one batch and returns its version. */
  public long load(List<SampleInput> samples) {
    return Loader.load(client, samples).version();
  }

  /** The rows as lines of TSV, without the header, sorted. */
  public List<String> query(String sql) {
    return query(sql, Search.AUTO);
  }

  public List<String> query(String sql, Search search) {
    return sortedRows(client.send(Client.queryCall(sql).with("search", search)).text());
  }

  /** What {@link #query} must give for these samples. */
  public static List<String> reference(List<SampleInput> samples, String sql) {
    var tsv = new ByteArrayOutputStream();
    try (var engine = new Reference(samples)) {
      Result result = BRUTE_FORCE.run(Query.of(sql), engine, new Cancellation());
      try (var _ = result.rows()) {
        OutputFormat.TSV.write(result, tsv);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sortedRows(tsv.toString(UTF_8));
  }

  private static List<String> sortedRows(String tsv) {
    return tsv.lines().skip(1).sorted().toList();
  }

  public ClusterStatus status() {
    return client.settle(Call.get("/v1/status"), ClusterStatus.class);
  }

  /** Waits for what the cluster does by itself. The limit is there only to end a hung test. */
  public void await(Predicate<ClusterStatus> wanted) {
    assertTrue(
        Patience.await(Duration.ofMinutes(3), () -> wanted.test(status())),
        () -> status().toString());
  }

  @Override
  public void close() throws IOException {
    client.close();
    for (int node : List.copyOf(running.keySet())) {
      stop(node);
    }
  }
}
