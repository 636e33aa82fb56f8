package org.seqshard.server;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.node.NodeConfig;

/**
 * All that a node is told at its start.
 *
 * @param seeds other nodes' names, to ask for the cluster
 * @param founding how to create the cluster, if neither the folder nor a seed knows one
 * @param recover the operator's word that the voters which do not answer are gone for good
 */
public record NodeSetup(
    Path folder,
    Addresses addresses,
    String zone,
    long cacheBytes,
    String secret,
    List<String> seeds,
    Optional<NodeConfig.Founding> founding,
    boolean recover) {

  public static Path catalogIn(Path folder) {
    return folder.resolve("catalog");
  }

  NodeConfig catalogConfig() {
    return new NodeConfig(
        catalogIn(folder),
        addresses.name(),
        addresses.url().toString(),
        zone,
        cacheBytes,
        seeds,
        founding,
        recover);
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return addresses.name() + " in " + folder;
  }
}
