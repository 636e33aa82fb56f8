package org.seqshard.cluster.catalog.node;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.seqshard.wire.Settings;

/**
 * What a node is told at its start.
 *
 * @param folder for the catalog's files alone
 * @param name the host:port on which other nodes call this one
 * @param cacheBytes how much of its files it can keep in memory; 0 asks for no spare copies
 * @param seeds any nodes of the cluster, for when the folder does not know it, or is out of date
 * @param founding used only if neither the folder nor any other node knows a cluster
 * @param recoverWithoutLostVoters the operator's word that voters which do not answer are gone
 */
public record NodeConfig(
    Path folder,
    String name,
    String httpUrl,
    String zone,
    long cacheBytes,
    List<String> seeds,
    Optional<Founding> founding,
    boolean recoverWithoutLostVoters) {
  /**
   * How to found a cluster.
   *
   * @param adminToken becomes that of the user "admin"
   * @param mayBeLeftOver whether this node may have founded a cluster with that token before
   */
  public record Founding(Settings settings, String adminToken, boolean mayBeLeftOver) {
    public Founding(Settings settings, String adminToken) {
      this(settings, adminToken, false);
    }
  }
}
