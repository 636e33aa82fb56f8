package org.seqshard.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.server.routes.UserRoutes;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

/** Adds admins, revokes each some time later, and then has it try a query and a change. */
final class RevokedUser {
  /** Enough for a node that is cut off to have heard of the user, but not of the revocation. */
  private static final int WAITING = 8;

  private final Session session;
  private final Target target;
  private final List<Call> calls;
  private final Queue<User> users = new ArrayDeque<>();
  private int added;

  private record User(String name, String token) {}

  /** The change must leave the cluster as it is. */
  RevokedUser(Session session, Target target, Call change) {
    this.session = session;
    this.target = target;
    this.calls = List.of(Client.queryCall("SELECT sample FROM samples"), change);
  }

  void takeTurn() {
    sleepUninterruptibly(Duration.ofSeconds(1));
    try {
      if (users.size() < WAITING) {
        String name = "user" + added++;
        Call add = Call.post("/v1/users").with("name", name).with("role", "admin");
        users.add(
            new User(name, session.client().send(add).json(UserRoutes.Granted.class).token()));
        return;
      }
      User user = users.remove();
      session.client().send(Call.delete("/v1/users").with("name", user.name())).close();
      tryEveryNode(user);
    } catch (SeqshardException _) {
      // Without an acknowledgement, nothing is promised about this user.
    }
  }

  private void tryEveryNode(User user) {
    try (Client client = target.withToken(user.token())) {
      int nodes = client.nodes().size();
      List<Integer> tries = IntStream.range(0, nodes * calls.size()).boxed().toList();
      InParallel.map(tries, tries.size(), i -> send(client, i % nodes, calls.get(i / nodes)))
          .forEach(session.recorder()::add);
    }
  }

  private Event send(Client client, int node, Call call) {
    long start = session.recorder().now();
    Failure failure = null;
    try {
      client.send(client.nodes().get(node), call).close();
    } catch (SeqshardException e) {
      failure = Failure.of(e);
    }
    return new Event.Revoked(start, session.recorder().now(), node, call.target(), failure);
  }
}
