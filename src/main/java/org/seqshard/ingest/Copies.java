package org.seqshard.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.catalog.CatalogState;
import org.seqshard.catalog.Ranges;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;

/** The copies that a commit is to name: planned range by range, then made all at once. */
final class Copies {
  private final CatalogState state;
  private final Crew crew;
  private final CommitVersion.Builder commit = CommitVersion.newBuilder();
  private final Map<Route, List<FileRef>> fetches = new HashMap<>();

  private record Route(String holder, List<String> sources) {}

  /** The holders' boots come from this state, so one that restarts while copying counts as none. */
  Copies(CatalogState state, Crew crew) {
    this.state = state;
    this.crew = crew;
  }

  /** For a range whose files are all new. */
  void create(Made made) {
    Range range = made.range();
    List<String> holders = crew.holders(state.range(range.getId()).orElse(range));
    fetch(holders, made.files(), List.of(made.builder()));
    commit
        .addNewRangesBuilder()
        .setKind(range.getKind())
        .setLow(range.getLow())
        .setHigh(range.getHigh())
        .addAllFiles(made.files())
        .addAllHolders(runs(holders));
  }

  /**
   * For a range that exists. Even one with no new files gets its lacking copies, since a new sample
   * may lean on any old text or suffix.
   */
  void extend(Made made) {
    Range range = state.range(made.range().getId()).orElseThrow(Sites::ended);
    List<FileRef> added = made.files();
    List<String> holders = crew.holders(range);
    boolean standIns = !range.getReplicasList().containsAll(holders);
    if (added.isEmpty() && !standIns) {
      return;
    }
    fetch(holders, added, List.of(made.builder()));
    var files = commit.addAdditionsBuilder();
    files.setRange(range.getId()).addAllFiles(added).addAllHolders(runs(holders));
    if (standIns) {
      fetch(holders, range.getFilesList(), range.getReplicasList());
      files.setBasis(Ranges.fingerprint(range.getFilesList()));
    }
  }

  private void fetch(List<String> holders, List<FileRef> files, List<String> sources) {
    if (!files.isEmpty()) {
      for (String holder : holders) {
        fetches.computeIfAbsent(new Route(holder, sources), _ -> new ArrayList<>()).addAll(files);
      }
    }
  }

  private List<Holder> runs(List<String> nodes) {
    return nodes.stream().map(state::holder).toList();
  }

  /** Returns the commit's changes to ranges, once every holder has its files synced. */
  CommitVersion make(Dispatch dispatch, long build) {
    List<Order> orders = new ArrayList<>();
    fetches.forEach(
        (route, files) -> {
          var fetch = FetchRequest.newBuilder().setClaim(build);
          fetch.addAllFiles(files).addAllSources(route.sources());
          orders.add(Order.newBuilder().setNode(route.holder()).setFetch(fetch).build());
        });
    var _ = dispatch.run(orders);
    return commit.build();
  }
}
