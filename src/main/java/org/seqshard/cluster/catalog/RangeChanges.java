package org.seqshard.cluster.catalog;

import static org.seqshard.cluster.catalog.Draft.require;
import static org.seqshard.cluster.catalog.Ranges.BOUND_ORDER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.CatalogState.Layout;
import org.seqshard.wire.AddReplica;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeFiles;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.ReplaceFiles;
import org.seqshard.wire.Section;
import org.seqshard.wire.SplitRange;

/** Changes to ranges. All keep the rule that a replica has every file of its range. */
final class RangeChanges {
  private RangeChanges() {}

  static void addFiles(Draft draft, List<RangeFiles> additions) {
    Map<Integer, RangeFiles> byRange = new HashMap<>();
    for (RangeFiles added : additions) {
      require(byRange.put(added.getRange(), added) == null, "A range is named twice.");
    }
    draft.changeRanges(
        range -> {
          RangeFiles added = byRange.remove(range.getId());
          return added == null ? range : withFiles(draft, range, range.getFilesList(), added);
        });
    require(byRange.isEmpty(), "Ranges %s are gone.", byRange.keySet());
  }

  static void replaceFiles(Draft draft, ReplaceFiles replace) {
    Range range = draft.range(replace.getAdded().getRange());
    Set<String> removed = Set.copyOf(replace.getRemovedList());
    List<FileRef> kept =
        range.getFilesList().stream().filter(file -> !removed.contains(file.getName())).toList();
    require(
        kept.size() + removed.size() == range.getFilesCount(),
        "A merged file has left range %d.",
        range.getId());
    draft.putRange(withFiles(draft, range, kept, replace.getAdded()));
  }

  static void dropSections(Draft draft, List<Section> sections) {
    if (!sections.isEmpty()) {
      List<Range> ranges = new ArrayList<>(draft.layout.all());
      ranges.removeIf(
          r -> r.getKind() == RangeKind.SUFFIX_RANGE && sections.contains(r.getSection()));
      draft.layout = Layout.of(ranges);
    }
  }

  static void create(Draft draft, List<NewRange> created) {
    List<Range> ranges = new ArrayList<>(draft.layout.all());
    for (NewRange range : created) {
      int id = draft.head.getNextRangeId();
      draft.head.setNextRangeId(id + 1);
      ranges.add(
          Range.newBuilder()
              .setId(id)
              .setKind(range.getKind())
              .setSection(range.getSection())
              .setGroup(range.getGroup())
              .setLow(range.getLow())
              .setHigh(range.getHigh())
              .addAllFiles(new LinkedHashSet<>(range.getFilesList()))
              .addAllReplicas(enoughCopies(draft, id, range.getHoldersList(), _ -> true))
              .build());
    }
    if (!created.isEmpty()) {
      ranges.sort(Ranges.ORDER);
      requireTiling(ranges);
      draft.layout = Layout.of(ranges);
      Assignments.adoptNewGroups(draft, created);
    }
  }

  static void queueSplit(Draft draft, int range) {
    if (!draft.head.getWaitingSplitsList().contains(draft.range(range).getId())) {
      draft.head.addWaitingSplits(range);
    }
  }

  static void split(Draft draft, SplitRange split) {
    require(
        !draft.head.getBuild().hasBuilder() || draft.head.getBuild().getId() == split.getBuild(),
        "A split waits for the build.");
    Range range = unchanged(draft, split.getRange(), split.getBasis());
    List<Integer> waiting =
        draft.head.getWaitingSplitsList().stream().filter(id -> id != range.getId()).toList();
    draft.head.clearWaitingSplits().addAllWaitingSplits(waiting);
    List<NewRange> parts = split.getPartsList();
    require(
        !parts.isEmpty()
            && parts.stream().allMatch(part -> part.getKind() == range.getKind())
            && parts.getFirst().getLow().equals(range.getLow())
            && parts.getLast().getHigh().equals(range.getHigh()),
        "The parts do not cover range %d.",
        range.getId());
    draft.layout =
        Layout.of(draft.layout.all().stream().filter(r -> r.getId() != range.getId()).toList());
    create(
        draft,
        parts.stream()
            .map(
                p ->
                    p.toBuilder().setGroup(range.getGroup()).setSection(range.getSection()).build())
            .toList());
  }

  static void addReplica(Draft draft, AddReplica add) {
    String node = add.getHolder().getNode();
    require(draft.isRunning(add.getHolder()), "%s has started again since.", node);
    Predicate<Range> held =
        range ->
            add.containsHoldings(range.getId())
                && add.getHoldingsOrThrow(range.getId())
                    == Ranges.fingerprint(range.getFilesList());
    require(
        draft.layout.all().stream().anyMatch(held),
        "Ranges %s have other files now.",
        add.getHoldingsMap().keySet());
    draft.changeRanges(
        range ->
            held.test(range) && !range.getReplicasList().contains(node)
                ? range.toBuilder().addReplicas(node).build()
                : range);
  }

  static void dropReplica(Draft draft, DropReplica drop) {
    Range before = draft.range(drop.getRange());
    Set<String> staying = new LinkedHashSet<>(before.getReplicasList());
    drop.getNodesList().forEach(staying::remove);
    Range after = before.toBuilder().clearReplicas().addAllReplicas(staying).build();
    if (!drop.getLost()) {
      enoughCopies(draft, after.getId(), drop.getKeepersList(), staying::contains);
    }
    draft.putRange(after);
  }

  private static Range unchanged(Draft draft, int id, long basis) {
    Range range = draft.range(id);
    require(Ranges.fingerprint(range.getFilesList()) == basis, "Range %d has other files now.", id);
    return range;
  }

  private static Range withFiles(Draft draft, Range range, List<FileRef> kept, RangeFiles added) {
    boolean allHaveKept =
        kept.isEmpty() || added.getBasis() == Ranges.fingerprint(range.getFilesList());
    Predicate<String> hasKept =
        allHaveKept ? _ -> true : Set.copyOf(range.getReplicasList())::contains;
    Set<FileRef> files = new LinkedHashSet<>(kept);
    files.addAll(added.getFilesList());
    Set<String> replicas = new LinkedHashSet<>();
    if (kept.size() == range.getFilesCount()
        && added.getFilesCount() == 0
        && draft.follows(Rules.FORMAT_3)) {
      // The holders only show that it has its copies. Its other replicas lack nothing.
      replicas.addAll(range.getReplicasList());
    }
    replicas.addAll(enoughCopies(draft, range.getId(), added.getHoldersList(), hasKept));
    return range.toBuilder()
        .clearFiles()
        .addAllFiles(files)
        .clearReplicas()
        .addAllReplicas(replicas)
        .build();
  }

  private static List<String> enoughCopies(
      Draft draft, int range, List<Holder> holders, Predicate<String> counts) {
    List<String> nodes =
        holders.stream()
            .filter(draft::isRunning)
            .map(Holder::getNode)
            .filter(counts)
            .distinct()
            .toList();
    int needed = draft.head.getSettings().getMinCopies();
    require(
        nodes.size() >= needed,
        "Range %d would have %d whole copies, and needs %d.",
        range,
        nodes.size(),
        needed);
    return nodes;
  }

  private static void requireTiling(List<Range> ordered) {
    for (int i = 0; i < ordered.size(); i++) {
      Range range = ordered.get(i);
      boolean first =
          i == 0
              || ordered.get(i - 1).getKind() != range.getKind()
              || !ordered.get(i - 1).getSection().equals(range.getSection());
      require(
          BOUND_ORDER.compare(range.getLow(), range.getHigh()) < 0
              && (first || ordered.get(i - 1).getHigh().equals(range.getLow())),
          "Range %d is empty, overlaps another or leaves a gap.",
          range.getId());
    }
  }
}
