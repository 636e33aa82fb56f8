package org.seqshard.server.routes;

import java.nio.file.Path;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Cancellation;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.query.gateway.Account;
import org.seqshard.query.gateway.ClusterEngine;
import org.seqshard.query.gateway.Gateway;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.join.Loci;

/** Stacks the engine of one query: what a single bin cannot decide, over the shards. */
public record Engines(Gateway gateway, Path spill) {
  public LocusEngine open(
      CatalogState state,
      Dataset dataset,
      Search search,
      Cancellation cancellation,
      Account account) {
    ClusterEngine shards = gateway.engine(state, dataset, search, cancellation, account);
    return new Loci(shards, state.settings().getHalo(), spill, cancellation, shards);
  }
}
