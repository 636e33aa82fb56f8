package org.seqshard.tools.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.tools.client.Credentials;

/** One user, who keeps a connection to one node and moves to another while that one is down. */
final class Caller implements AutoCloseable {
  private static final Pattern ERROR_CODE = Pattern.compile("\"code\"\\s*:\\s*\"(\\w+)\"");
  private static final int MOST_TRIES = 4;

  private final int number;
  private final List<URI> nodes;
  private final Credentials credentials;
  private final Duration patience;
  private final NodeHealth health;
  private @Nullable NodeConnection connection;

  /** The reply is null if there is an error, and the error is empty otherwise. */
  record Outcome(URI node, int tries, NodeConnection.@Nullable Reply reply, String error) {}

  Caller(
      int number, List<URI> nodes, Credentials credentials, Duration patience, NodeHealth health) {
    this.number = number;
    this.nodes = nodes;
    this.credentials = credentials;
    this.patience = patience;
    this.health = health;
  }

  /** Opens the connection before the clock starts. Returns whether the node could be reached. */
  boolean connectHome() {
    try {
      connection = new NodeConnection(home(), credentials, patience, NodeConnection.FIRST_CONTACT);
      connection.prove(() -> false);
      health.watch(home());
      return true;
    } catch (IOException _) {
      close();
      health.markDown(home());
      return false;
    }
  }

  /** Only a node that is gone, silent or not serving is left. Any other refusal is final. */
  Outcome ask(String sql, long deadlineNanos) {
    for (int tries = 1; ; tries++) {
      URI node = choose(tries);
      boolean reused = connection != null && connection.node().equals(node);
      String error;
      // A node that gives up first leaves the connection fit for the next census.
      long timeoutSeconds = Math.max(1, NANOSECONDS.toSeconds(deadlineNanos - System.nanoTime()));
      try {
        NodeConnection.Reply reply =
            connect(node)
                .query(
                    sql,
                    timeoutSeconds,
                    () -> System.nanoTime() < deadlineNanos && mayStillAnswer(node));
        if (reply.status() == 200) {
          return new Outcome(node, tries, reply, "");
        }
        Matcher code = ERROR_CODE.matcher(reply.body());
        error = code.find() ? code.group(1) : "HTTP_" + reply.status();
        if (!error.equals("UNAVAILABLE")) {
          return new Outcome(node, tries, null, error);
        }
        close();
        health.markDown(node);
      } catch (IOException _) {
        error = "NO_CONTACT";
        close();
        // A node may have closed an idle connection in good health.
        if (!reused) {
          health.markDown(node);
        }
      }
      if (System.nanoTime() >= deadlineNanos) {
        return new Outcome(node, tries, null, "TIMED_OUT");
      }
      if (tries == MOST_TRIES + nodes.size() / 10) {
        return new Outcome(node, tries, null, error);
      }
    }
  }

  /** Leaving a silent node helps only if some other is thought to be up. */
  private boolean mayStillAnswer(URI node) {
    return health.answers(node) || nodes.stream().allMatch(health::isDown);
  }

  private URI home() {
    return nodes.get(number % nodes.size());
  }

  private URI choose(int tries) {
    URI home = home();
    if (!health.isDown(home)) {
      return home;
    }
    List<URI> up = nodes.stream().filter(node -> !health.isDown(node)).toList();
    if (up.isEmpty()) {
      return nodes.get((number + tries) % nodes.size());
    }
    return up.get((number / nodes.size() + number % nodes.size()) % up.size());
  }

  private NodeConnection connect(URI node) throws IOException {
    if (connection == null || !connection.node().equals(node)) {
      close();
      connection = new NodeConnection(node, credentials, patience);
    }
    return connection;
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
