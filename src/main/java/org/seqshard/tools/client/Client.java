package org.seqshard.tools.client;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Greeting;
import org.seqshard.common.api.NewToken;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.Versions;

/** Calls a cluster through some of its nodes, each in turn. Thread-safe. */
public final class Client implements AutoCloseable {
  /** How long a change is tried again after its first failure: enough for an election and more. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final int WIDEST = 64;

  /** The node may be the one that is cut off or busy. */
  private static final Set<ErrorCode> ANOTHER_NODE_MAY_DO =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.NO_QUORUM,
          ErrorCode.RANGES_UNAVAILABLE,
          ErrorCode.OVERLOADED);

  private final List<URI> nodes;
  private final List<URI> everyNode;
  private final Credentials credentials;
  private final Transport transport;
  private final AtomicInteger turn;
  private final Duration patience;
  private final HashFunction preference;

  public Client(List<URI> nodes, String token) {
    this(nodes, token, null);
  }

  /** With the PEM file of the authority that signed the nodes' certificates. */
  public Client(List<URI> nodes, String token, @Nullable Path authority) {
    this(nodes, token, authority, PATIENCE);
  }

  Client(List<URI> nodes, String token, @Nullable Path authority, Duration patience) {
    this(nodes, token, authority, patience, false);
  }

  /** For URLs that may lead through {@link Credentials#tunnels tunnels}. */
  public static Client ofNamedUrls(List<URI> nodes, String token, @Nullable Path authority) {
    return new Client(nodes, token, authority, PATIENCE, true);
  }

  private Client(
      List<URI> nodes, String token, @Nullable Path authority, Duration patience, boolean tunnels) {
    this(nodes, new Credentials(token, trust(nodes, authority), tunnels), patience);
  }

  private static SSLContext trust(List<URI> nodes, @Nullable Path authority) {
    boolean tls = nodes.stream().anyMatch(node -> node.getScheme().equals("https"));
    return tls ? Trust.in(authority) : Trust.nobody();
  }

  Client(List<URI> nodes, Credentials credentials, Duration patience) {
    this.patience = patience;
    this.preference = Hashing.murmur3_32_fixed(ThreadLocalRandom.current().nextInt());
    this.nodes = List.copyOf(nodes);
    this.everyNode = this.nodes;
    this.credentials = credentials;
    this.transport = new Transport(credentials);
    this.turn = new AtomicInteger(ThreadLocalRandom.current().nextInt(nodes.size()));
  }

  private Client(List<URI> everyNode, Client parent) {
    this.everyNode = everyNode;
    this.nodes = everyNode.stream().limit(WIDEST).toList();
    this.credentials = parent.credentials;
    this.transport = parent.transport;
    this.turn = new AtomicInteger();
    this.patience = parent.patience;
    this.preference = parent.preference;
  }

  /**
   * A client of up to 64 nodes that are up, which shares this one's connections and needs no
   * closing. Each time they are the same, and the same is called first, so that batch after batch
   * finds their connections open and their code compiled. If the cluster knows none of this
   * client's URLs, as behind a tunnel, the nodes stay the same.
   */
  public Client widened() {
    List<URI> up = List.of(settle(Call.get("/v1/nodes"), URI[].class));
    Comparator<URI> order =
        Comparator.comparingInt(node -> preference.hashUnencodedChars(node.toString()).asInt());
    return nodes.stream().map(Client::canonical).anyMatch(up::contains)
        ? new Client(up.stream().sorted(order).toList(), this)
        : this;
  }

  /** The URL as a node on this machine spells it. */
  public static URI canonical(URI node) {
    return URI.create(Greeting.spelling(node));
  }

  /** The URL's port, or its scheme's. */
  public static int port(URI node) {
    return node.getPort() >= 0 ? node.getPort() : node.getScheme().equals("https") ? 443 : 80;
  }

  public Credentials credentials() {
    return credentials;
  }

  public List<URI> nodes() {
    return nodes;
  }

  /** Its nodes, and those that {@link #widened} left out. */
  List<URI> everyNode() {
    return everyNode;
  }

  /** The call for a query; add format, version, timeout or search as parameters. */
  public static Call queryCall(String sql) {
    return new Call("POST", "/v1/query", BodyPublishers.ofString(sql));
  }

  /** The answer as TSV with a header. */
  public Answer query(String sql) {
    return send(queryCall(sql));
  }

  /** Sends the call to this node alone, once. */
  public Answer send(URI node, Call call) {
    return transport.send(node, call, SilenceWatch.LONG);
  }

  /**
   * Sends the call to one node after another until one is available. If none gives an answer or a
   * reason, a node that was silent gets a second, longer turn.
   */
  public Answer send(Call call) {
    if (nodes.size() == 1) {
      return transport.send(nodes.getFirst(), call, SilenceWatch.LONGEST);
    }
    int first = turn.getAndIncrement();
    SeqshardException failure = null;
    URI silent = null;
    for (int tried = 0; ; tried++) {
      URI node = nodes.get(Math.floorMod(first + tried, nodes.size()));
      try {
        // Once one node has been given up on, the machine may just be slow.
        return transport.send(node, call, tried == 0 ? SilenceWatch.SHORT : SilenceWatch.LONG);
      } catch (SeqshardException e) {
        if (!ANOTHER_NODE_MAY_DO.contains(e.code()) && !(e instanceof Transport.NotSent)) {
          throw e;
        }
        if (silent == null && e instanceof Transport.Silent) {
          silent = node;
        }
        failure = moreTelling(failure, e);
      }
      if (tried + 1 == nodes.size()) {
        if (silent == null || failure.code() != ErrorCode.UNAVAILABLE) {
          throw failure;
        }
        return transport.send(silent, call, SilenceWatch.LONGEST);
      }
    }
  }

  /** Sends a call that changes nothing until a node answers it or patience ends. */
  public <T> T settle(Call call, Class<T> reply) {
    var retries = retries();
    while (true) {
      try {
        return send(call).json(reply);
      } catch (Transport.NotSent noNodeRuns) {
        throw noNodeRuns;
      } catch (SeqshardException e) {
        retries.pauseOrThrow(e);
      }
    }
  }

  /** Makes a change of any kind, once. Throws OUTCOME_UNKNOWN if it may have been made. */
  public <T> T administer(Call call, Class<T> reply) {
    return new ChangeTries(transport, nodes, retries(), call).run(turn.getAndIncrement(), reply);
  }

  public Outcome commit(Change change) {
    return administer(Call.post("/v1/changes", change), Outcome.class);
  }

  /** Gives a user this token, which may take the place of this client's own. */
  public void grant(String user, boolean admin, boolean replace, String token) {
    Call call =
        Call.post("/v1/users", NewToken.of(token))
            .with("name", user)
            .with("role", admin ? "admin" : "reader")
            .with("replace", replace);
    try {
      var _ = administer(call, Object.class);
    } catch (SeqshardException e) {
      if (e.code() != ErrorCode.OUTCOME_UNKNOWN || !accepts(token)) {
        throw e;
      }
    }
  }

  private boolean accepts(String token) {
    var other = new Credentials(token, credentials.trust(), credentials.tunnels());
    try (var client = new Client(nodes, other, patience)) {
      var _ = client.versions();
      return true;
    } catch (SeqshardException _) {
      return false;
    }
  }

  public Versions versions() {
    return send(Call.get("/v1/versions")).json(Versions.class);
  }

  Retries retries() {
    return new Retries(patience);
  }

  static SeqshardException interrupted(@Nullable InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new SeqshardException(ErrorCode.CANCELLED, "The call was interrupted.", cause);
  }

  /** A node's reason tells more than another's silence. */
  private static SeqshardException moreTelling(
      @Nullable SeqshardException earlier, SeqshardException later) {
    return earlier != null
            && later.code() == ErrorCode.UNAVAILABLE
            && !(earlier instanceof Transport.NotSent && earlier.code() == ErrorCode.UNAVAILABLE)
        ? earlier
        : later;
  }

  @Override
  public void close() {
    transport.close();
  }
}
