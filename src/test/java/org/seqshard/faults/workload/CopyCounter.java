package org.seqshard.faults.workload;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Event;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;

/**
 * Counts the copies that a load leaves on nodes that were alive during it. The catalog's own count
 * is no use: it keeps a dead node as a replica for a while.
 *
 * @param nodes the cluster's, by the addresses at which they call each other
 */
record CopyCounter(Session session, List<String> nodes) {
  private static final int CONNECT_MILLIS = 100;

  Set<String> deadNodes() {
    return nodes.stream().filter(CopyCounter::refusesCalls).collect(toSet());
  }

  private static boolean refusesCalls(String node) {
    var address = HostAndPort.fromString(node);
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  /** Follows the acknowledgement of a load that began with these nodes dead. */
  void count(long start, Set<String> deadBefore, long version) {
    if (deadBefore.isEmpty()) {
      return;
    }
    ClusterStatus status;
    try {
      status = session.client().send(Call.get("/v1/status")).json(ClusterStatus.class);
    } catch (SeqshardException _) {
      return;
    }
    Set<String> dead = Sets.intersection(deadBefore, deadNodes());
    if (status.version() >= version && !dead.isEmpty()) {
      List<Integer> thin =
          status.ranges().stream()
              .filter(
                  range ->
                      Sets.difference(Set.copyOf(range.replicas()), dead).size() < status.copies())
              .map(ClusterStatus.Range::id)
              .toList();
      session
          .recorder()
          .add(
              new Event.Counted(start, session.recorder().now(), version, List.copyOf(dead), thin));
    }
  }
}
