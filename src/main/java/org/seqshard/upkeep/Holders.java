package org.seqshard.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.replica.FileCopy;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.AddReplica;
import org.seqshard.wire.Command;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Recipe;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;

/**
 * Turns nodes into holders that a command can name, by having them fetch files at the background
 * rate. The command must carry the state's index as its claim.
 */
record Holders(Catalog catalog, FileCopy copy) {
  /** All of the nodes, for the range's files. */
  List<Holder> of(Survey survey, List<String> nodes, Range range, List<String> from) {
    CatalogState state = survey.state();
    long sound = survey.live(range).stream().filter(node -> !nodes.contains(node)).count();
    FetchRequest request =
        request(state, range.getFilesList())
            .addAllSources(from)
            .setUrgent(sound < state.settings().getMinCopies())
            .build();
    Function<String, Holder> hold =
        node -> {
          copy.fetch(node, request);
          return state.holder(node);
        };
    return InParallel.sideBySide(nodes, hold);
  }

  /**
   * Enough of the range's replicas, for files that this node has merged. They merge suffixes for
   * themselves; bins take several times as long to merge as to copy.
   */
  List<Holder> ofMerged(CatalogState state, Range range, List<Recipe> merged) {
    FetchRequest.Builder copying = request(state, Rewriter.outputs(merged));
    return range.getKind() == RangeKind.SUFFIX_RANGE
        ? ofNew(state, range, List.of(request(state, List.of()).addAllRecipes(merged), copying))
        : ofNew(state, range, List.of(copying));
  }

  /** Enough of the range's replicas, for files of this node, by the first way that reaches them. */
  private List<Holder> ofNew(CatalogState state, Range range, List<FetchRequest.Builder> ways) {
    var placement = Placement.of(state, catalog::downFor);
    var request =
        SpreadRequest.newBuilder()
            .addAllNodes(range.getReplicasList().stream().filter(placement::isUp).toList())
            .setEnough(placement.enoughOf(range.getReplicasCount()));
    String trouble = "Too many are down.";
    for (FetchRequest.Builder way : ways) {
      SpreadReply reply = copy.spread(request.setFetch(way).build());
      if (reply.getHoldersCount() >= request.getEnough()) {
        return reply.getHoldersList().stream().map(state::holder).toList();
      }
      trouble = reply.getFailuresCount() == 0 ? trouble : reply.getFailures(0).getMessage();
    }
    throw tooFew(trouble);
  }

  /**
   * For a range that is still to be, and files of this node: its chosen replicas that take them,
   * and stand-ins if those are too few.
   */
  List<Holder> ofRestored(Range range, FetchRequest.Builder files) {
    CatalogState state = catalog.current();
    var placement = Placement.of(state, catalog::downFor);
    List<String> tried = new ArrayList<>(range.getReplicasList());
    List<String> next =
        tried.stream().filter(node -> placement.isUp(node) && placement.mayHold(node)).toList();
    List<Holder> holders = new ArrayList<>();
    String trouble = "Too many are down.";
    while (true) {
      var request = SpreadRequest.newBuilder().setFetch(files).addAllNodes(next);
      SpreadReply reply = copy.spread(request.setEnough(placement.enoughOf(next.size())).build());
      reply.getHoldersList().forEach(node -> holders.add(state.holder(node)));
      if (holders.size() >= state.settings().getMinCopies()) {
        return holders;
      }
      trouble = reply.getFailuresCount() == 0 ? trouble : reply.getFailures(0).getMessage();
      next = placement.spare(range, tried).stream().toList();
      if (next.isEmpty()) {
        throw tooFew(trouble);
      }
      tried.addAll(next);
    }
  }

  private static SeqshardException tooFew(String trouble) {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE, "Too few replicas took the new files. " + trouble);
  }

  /** Makes the node a replica of those of the ranges that still have the files of this state. */
  void announce(CatalogState state, String node, List<Range> fetched) {
    var add = AddReplica.newBuilder().setHolder(state.holder(node));
    fetched.forEach(r -> add.putHoldings(r.getId(), Ranges.fingerprint(r.getFilesList())));
    catalog.submit(Command.newBuilder().setAddReplica(add).setClaim(state.index())).orThrow();
  }

  /** Makes the node a replica of the range. */
  void add(Survey survey, String node, Range range, List<String> from) {
    try (var _ = catalog.hold()) {
      var _ = of(survey, List.of(node), range, from);
      announce(survey.state(), node, List.of(range));
    }
  }

  private static FetchRequest.Builder request(CatalogState state, List<FileRef> files) {
    return FetchRequest.newBuilder().addAllFiles(files).setClaim(state.index()).setBackground(true);
  }
}
