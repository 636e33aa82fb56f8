package org.seqshard.cluster.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.AssignGroups;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;
import org.seqshard.wire.Settings;

/** A catalog with the default settings, whose replicas follow each plan at once. */
final class SimulatedCluster {
  static final long MB = 1_000_000;

  private static final Settings SETTINGS =
      Settings.newBuilder().setMinCopies(2).setRangeBytes(256 << 20).build();

  final Map<String, Duration> down = new HashMap<>();
  private final CatalogImage.Builder image =
      CatalogImage.newBuilder()
          .setFormat(1)
          .setHead(CatalogHead.newBuilder().setSettings(SETTINGS));
  private int nextId = 1;

  SimulatedCluster(int nodes, int zones) {
    this(nodes, zones, Groups.leastRanges(RangeKind.BIN_RANGE, nodes));
  }

  SimulatedCluster(int nodes, int zones, int binRanges) {
    addNodes(nodes, zones);
    var assigner = new Assigner(placement());
    for (RangeKind kind : List.of(RangeKind.BIN_RANGE, RangeKind.SUFFIX_RANGE)) {
      Range empty = Range.newBuilder().setKind(kind).build();
      int count = kind == RangeKind.BIN_RANGE ? binRanges : Groups.leastRanges(kind, nodes);
      add(assigner.place(Collections.nCopies(count, empty)));
    }
  }

  private void add(List<Range> placed) {
    for (Range range : placed) {
      image.addRanges(range.toBuilder().setId(nextId++));
      for (NodeRecord.Builder node : image.getNodesBuilderList()) {
        if (range.getReplicasList().contains(node.getName())
            && !node.getGroupsList().contains(range.getGroup())) {
          node.addGroups(range.getGroup());
        }
      }
    }
  }

  void addNodes(int count, int zones) {
    for (int i = 0; i < count; i++) {
      String name = "n" + image.getNodesCount();
      image.addNodesBuilder().setName(name).setZone(zones == 0 ? "" : "z" + i % zones);
    }
  }

  void giveEachNode(long cacheBytes) {
    image.getNodesBuilderList().forEach(node -> node.setCacheBytes(cacheBytes));
  }

  void setBuilding(boolean building) {
    if (building) {
      image.getHeadBuilder().getBuildBuilder().setId(1);
    } else {
      image.getHeadBuilder().clearBuild();
    }
  }

  void setSamples(int samples) {
    image.getHeadBuilder().setNextSampleId(samples);
  }

  /** Adds a section of the suffix array, in eight ranges or as many more as its size needs. */
  void addSection(String track, Section.Text text, long bytes) {
    addSection(track, text, bytes, (int) Math.max(8, 2 * bytes / SETTINGS.getRangeBytes()));
  }

  void addSection(String track, Section.Text text, long bytes, int count) {
    var range =
        Range.newBuilder()
            .setKind(RangeKind.SUFFIX_RANGE)
            .setSection(Section.newBuilder().setTrack(track).setText(text))
            .addFiles(FileRef.newBuilder().setBytes(bytes / count));
    add(new Assigner(placement()).place(Collections.nCopies(count, range.build())));
  }

  long mostBytesOnANode() {
    Map<String, Long> bytes = new HashMap<>();
    for (Range range : state().ranges()) {
      range.getReplicasList().forEach(node -> bytes.merge(node, Ranges.bytes(range), Long::sum));
    }
    return Collections.max(bytes.values());
  }

  void addVoter(String node) {
    image.getHeadBuilder().addVoters(node);
  }

  void drain(String node) {
    image.getNodesBuilderList().stream()
        .filter(record -> record.getName().equals(node))
        .forEach(record -> record.setDraining(true));
  }

  /**
   * Gives the ranges of a kind equal shares of these bytes, and halves those that are too large.
   */
  void grow(RangeKind kind, long bytes) {
    int count = ranges(kind).size();
    int parts = 1;
    while (bytes / count / parts > SETTINGS.getRangeBytes()) {
      parts *= 2;
    }
    var file = FileRef.newBuilder().setBytes(bytes / count / parts);
    List<Range> before = state().ranges();
    image.clearRanges();
    for (Range range : before) {
      if (range.getKind() != kind) {
        image.addRanges(range);
      } else {
        for (int part = 0; part < parts; part++) {
          image.addRanges(range.toBuilder().setId(nextId++).clearFiles().addFiles(file));
        }
      }
    }
  }

  /** Plans until nothing changes, and returns the bytes that had to be copied. */
  long settle() {
    long copied = 0;
    for (int round = 0; ; round++) {
      checkState(round < 10, "replicas never stop moving");
      Optional<AssignGroups> changes = new Assigner(placement()).changes();
      if (changes.isPresent()) {
        var next = state().apply(Command.newBuilder().setAssignGroups(changes.get()).build());
        image.clear().mergeFrom(next.toImage());
      }
      Placement placement = placement();
      for (Range.Builder range : image.getRangesBuilderList()) {
        Range before = range.build();
        List<String> wanted = placement.wanted(before);
        Set<String> had = Set.copyOf(before.getReplicasList());
        copied += Ranges.bytes(before) * wanted.stream().filter(n -> !had.contains(n)).count();
        range.clearReplicas().addAllReplicas(wanted);
      }
      if (changes.isEmpty()) {
        return copied;
      }
    }
  }

  List<Range> ranges(RangeKind kind) {
    return state().ranges(kind);
  }

  /** The replicas of each group. */
  List<Set<String>> teams(RangeKind kind) {
    Map<Integer, Set<String>> teams = new TreeMap<>();
    ranges(kind).forEach(r -> teams.put(r.getGroup(), Set.copyOf(r.getReplicasList())));
    return List.copyOf(teams.values());
  }

  /** Over the nodes that have any. */
  IntSummaryStatistics groupsPerNode(RangeKind kind) {
    Multiset<String> groups = HashMultiset.create();
    teams(kind).forEach(groups::addAll);
    return groups.entrySet().stream().mapToInt(Multiset.Entry::getCount).summaryStatistics();
  }

  /** How many nodes it takes to reach every range, choosing greedily. */
  int cover(RangeKind kind) {
    List<Set<String>> left = new ArrayList<>(teams(kind));
    int nodes = 0;
    for (; !left.isEmpty(); nodes++) {
      Multiset<String> groups = HashMultiset.create();
      left.forEach(groups::addAll);
      String best = Collections.max(groups.elementSet(), Comparator.comparingInt(groups::count));
      left.removeIf(team -> team.contains(best));
    }
    return nodes;
  }

  Placement placement() {
    return Placement.of(state(), node -> down.getOrDefault(node, Duration.ZERO));
  }

  CatalogState state() {
    return CatalogState.of(image.build());
  }
}
