package org.seqshard.ingest.build;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.transfer.BuildSpaces;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.SpreadReply;
import org.seqshard.wire.SpreadRequest;
import org.seqshard.wire.TaskResult;

/** The copies that a commit is to name: planned range by range, then made all at once. */
final class Copies {
  private final CatalogState state;
  private final BuildRoles crew;
  private final CommitVersion.Builder commit = CommitVersion.newBuilder();
  private final Map<Route, Parcel> parcels = new LinkedHashMap<>();

  /** Fetches of old files, by nodes that stand in for replicas. */
  private final List<Order> fills = new ArrayList<>();

  private final long build;

  private record Route(String builder, List<String> holders) {}

  /** New files that go the same way, and the parts of the commit that name their holders. */
  private record Parcel(List<FileRef> files, List<Consumer<List<Holder>>> namers) {}

  /** The holders' boots come from this state, so one that restarts while copying counts as none. */
  Copies(CatalogState state, BuildRoles crew, long build) {
    this.build = build;
    this.state = state;
    this.crew = crew;
  }

  /** For a range whose files are all new. */
  void create(BuiltFiles made) {
    Range range = state.range(made.range().getId()).orElse(made.range());
    var created =
        commit
            .addNewRangesBuilder()
            .setKind(range.getKind())
            .setGroup(range.getGroup())
            .setLow(range.getLow())
            .setHigh(range.getHigh())
            .addAllFiles(made.files());
    send(made, crew.holders(range), created::addAllHolders);
  }

  /**
   * For a range that exists. Even one with no new files gets its lacking copies, since a new sample
   * may lean on any old text or suffix.
   */
  void extend(BuiltFiles made) {
    Range range = state.range(made.range().getId()).orElseThrow(BuildSpaces::ended);
    List<String> holders = crew.holders(range);
    boolean standIns = !Set.copyOf(range.getReplicasList()).containsAll(holders);
    if (made.files().isEmpty() && !standIns) {
      return;
    }
    var files = commit.addAdditionsBuilder().setRange(range.getId()).addAllFiles(made.files());
    send(made, holders, files::addAllHolders);
    if (standIns) {
      var fetch = fetch(range.getFilesList()).addAllSources(range.getReplicasList());
      holders.forEach(node -> fills.add(Order.newBuilder().setNode(node).setFetch(fetch).build()));
      files.setBasis(Ranges.fingerprint(range.getFilesList()));
    }
  }

  private void send(BuiltFiles made, List<String> holders, Consumer<List<Holder>> namer) {
    Parcel parcel =
        parcels.computeIfAbsent(
            new Route(made.builder(), holders),
            _ -> new Parcel(new ArrayList<>(), new ArrayList<>()));
    parcel.files().addAll(made.files());
    parcel.namers().add(namer);
  }

  /** Returns the commit's changes to ranges, which name only holders with their files synced. */
  CommitVersion make(Dispatch dispatch) {
    var _ = dispatch.run(fills);
    List<Order> orders = new ArrayList<>();
    parcels.forEach((route, parcel) -> orders.add(spread(route, parcel.files())));
    Iterator<TaskResult> results = dispatch.run(orders).iterator();
    for (Parcel parcel : parcels.values()) {
      List<Holder> holders = holders(results.next().getSpread());
      parcel.namers().forEach(namer -> namer.accept(holders));
    }
    return commit.build();
  }

  private FetchRequest.Builder fetch(List<FileRef> files) {
    return FetchRequest.newBuilder().addAllFiles(files).setClaim(build);
  }

  private Order spread(Route route, List<FileRef> files) {
    var spread =
        SpreadRequest.newBuilder()
            .setFetch(fetch(files))
            .addAllNodes(route.holders())
            .setEnough(crew.enoughOf(route.holders().size()));
    return Order.newBuilder().setNode(route.builder()).setSpread(spread).build();
  }

  private List<Holder> holders(SpreadReply reply) {
    if (reply.getHoldersCount() < state.settings().getMinCopies()) {
      SpreadReply.Failure first = reply.getFailures(0);
      throw NodeCalls.blame(
          first.getNode(), new SeqshardException(ErrorCode.UNAVAILABLE, first.getMessage()));
    }
    return reply.getHoldersList().stream().map(state::holder).toList();
  }
}
