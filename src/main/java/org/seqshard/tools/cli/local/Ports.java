package org.seqshard.tools.cli.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.Addresses;

/** Loopback ports for nodes to listen on. */
public final class Ports {
  // Below the ports that systems give to outgoing connections.
  private static final int FIRST = 20_000;
  private static final int PORTS = 12_000;

  /** More than the clusters of any one process have at a time. */
  private static final int MOST_CLAIMS = 512;

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral(Addresses.LOOPBACK);
  private static final Queue<DatagramSocket> claims = new ArrayDeque<>();
  private static int next = ThreadLocalRandom.current().nextInt(PORTS);

  private Ports() {}

  /**
   * The first of this many free ports in a row, none of which a running process was given lately.
   */
  public static synchronized int freeBlock(int count) {
    for (int tries = 0; tries < PORTS / count; tries++) {
      int first = FIRST + next;
      next = (next + count) % PORTS;
      if (IntStream.range(first, first + count).allMatch(port -> claim(port) && isFree(port))) {
        return first;
      }
    }
    throw new SeqshardException(ErrorCode.UNAVAILABLE, "No " + count + " ports in a row are free.");
  }

  /**
   * A node's port looks free until the node starts, and while it is down. Holding the UDP port of
   * the same number tells other processes that it is spoken for, and is not in the node's way.
   */
  private static boolean claim(int port) {
    try {
      claims.add(new DatagramSocket(port, LOOPBACK));
    } catch (SocketException _) {
      return false;
    }
    if (claims.size() > MOST_CLAIMS) {
      claims.remove().close();
    }
    return true;
  }

  /** Else another cluster's node could answer for ours. A node that was just killed gets time. */
  public static void requireFree(int port) {
    if (!Patience.await(Duration.ofSeconds(5), () -> isFree(port))) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          "Port " + port + " is in use. Stop what uses it, or choose another --port.");
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, LOOPBACK)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
