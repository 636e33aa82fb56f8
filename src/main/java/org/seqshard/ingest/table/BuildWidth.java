package org.seqshard.ingest.table;

import java.util.List;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Groups;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RangeKind;

/** How many bin ranges it takes to give every core its share of a build. */
public final class BuildWidth {
  /** A stage ends with its slowest task, so they are short. See journal/build-table.md. */
  private static final int RANGES_A_THREAD = 4;

  /** Every range adds to the cost of a scan and a repeat, so none is cut smaller than this. */
  private static final long GENOME_BASES_A_RANGE = 2_000_000;

  private static final long BATCH_BASES_A_RANGE = 1_000_000_000;

  private BuildWidth() {}

  /** For a cohort whose longest genome, and whose batches, have this many bases. */
  public static int binRanges(CatalogState state, long genomeBases, long batchBases) {
    List<NodeRecord> members =
        state.nodes().values().stream().filter(n -> !n.getDraining()).toList();
    long byWork = Math.max(genomeBases / GENOME_BASES_A_RANGE, batchBases / BATCH_BASES_A_RANGE);
    int byThreads = RANGES_A_THREAD * members.stream().mapToInt(BuildWidth::threads).sum();
    return Math.max(
        Groups.leastRanges(RangeKind.BIN_RANGE, members.size()), (int) Math.min(byWork, byThreads));
  }

  static int threads(NodeRecord node) {
    return Math.max(1, node.getBulkThreads());
  }
}
