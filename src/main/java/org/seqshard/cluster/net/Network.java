package org.seqshard.cluster.net;

import io.grpc.Channel;
import io.grpc.Deadline;
import java.util.random.RandomGenerator;

/**
 * All that a node's protocols take from outside: time, chance and other nodes. Code that uses
 * nothing else, and never blocks, runs unchanged in a simulation. {@link Peers} is the real one.
 */
public interface Network {
  Clock clock();

  /** For the calling thread. */
  RandomGenerator random();

  Health health();

  /** The channel to a node, whose name is its host:port. Ask again for each call. */
  Channel channel(String node);

  /** For a call that may take this long from now. */
  Deadline deadline(long nanos);

  boolean isConnected(String node);

  /**
   * Gives later calls a new connection. After a partition, TCP can take as long again to revive the
   * old one. Only {@link Peer} decides that.
   */
  void reconnect(String node);
}
