package org.seqshard.tools.cli.local;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.Addresses;

/**
 * The ports of a local cluster. HTTP ports count up from the first port, and peer ports count down
 * from the top of the cluster's block of four ports a node, which leaves room between to grow.
 *
 * @param founded whether the cluster has ever served. From then on no node may create it again, or
 *     a lost folder could turn into a second, empty cluster.
 */
public record LocalLayout(int port, List<Integer> peerPorts, boolean founded) {
  private static final int PORTS_PER_NODE = 4;
  private static final int SEEDS = 5;

  static LocalLayout empty(int port) {
    return new LocalLayout(port, List.of(), false);
  }

  public int nodes() {
    return peerPorts.size();
  }

  Addresses addresses(int node) {
    return Addresses.loopback(port + node, peerPorts.get(node));
  }

  public List<URI> urls() {
    return IntStream.range(0, nodes()).mapToObj(node -> addresses(node).url()).toList();
  }

  /** The other nodes that this one asks for the cluster. */
  List<String> seeds(int node) {
    return IntStream.range(0, nodes())
        .filter(other -> other != node)
        .limit(SEEDS)
        .mapToObj(other -> addresses(other).name())
        .toList();
  }

  LocalLayout asFounded() {
    return new LocalLayout(port, peerPorts, true);
  }

  /** With at least this many nodes. A node's peer port is its name, so none is changed. */
  LocalLayout grownTo(int nodes) {
    int top = port + PORTS_PER_NODE * nodes - 1;
    if (port < 1 || top > 65535) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Ports %d to %d do not all exist. Choose another --port.".formatted(port, top));
    }
    if (!peerPorts.isEmpty() && port + nodes > Collections.min(peerPorts)) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "This cluster's ports leave room for %d nodes. Add more with \"seqshard node --join\"."
              .formatted(Collections.min(peerPorts) - port));
    }
    List<Integer> grown = new ArrayList<>(peerPorts);
    for (int candidate = top; grown.size() < nodes; candidate--) {
      if (!grown.contains(candidate)) {
        grown.add(candidate);
      }
    }
    return new LocalLayout(port, grown, founded);
  }
}
