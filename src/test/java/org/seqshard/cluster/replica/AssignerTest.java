package org.seqshard.cluster.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.replica.SimulatedCluster.MB;
import static org.seqshard.wire.RangeKind.BIN_RANGE;
import static org.seqshard.wire.RangeKind.SUFFIX_RANGE;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;

class AssignerTest {
  private static final long BIN_BYTES = 7_300 * MB;
  private static final long SUFFIX_BYTES = 3_900 * MB;
  private static final long CACHE_BYTES = 2_400 * MB;
  private static final List<RangeKind> KINDS = List.of(BIN_RANGE, SUFFIX_RANGE);

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 2", "4, 2", "5, 3", "8, 3", "69, 3", "100, 3"})
  void newRangesAreEvenAndNeedNoMove(int nodes, int copies) {
    var cluster = new SimulatedCluster(nodes, 0);

    assertTrue(cluster.teams(BIN_RANGE).stream().allMatch(team -> team.size() >= copies));
    assertEquals(1, cluster.teams(SUFFIX_RANGE).size());
    assertEven(cluster, nodes);
    assertEquals(Optional.empty(), new Assigner(cluster.placement()).changes());
  }

  @ParameterizedTest
  @CsvSource({"25, 10", "69, 26", "100, 32", "400, 32", "1000, 32"})
  void callsDoNotGrowWithTheCluster(int nodes, int mostForAllBins) {
    SimulatedCluster cluster = loaded(nodes, 3);

    assertEquals(4, cluster.cover(SUFFIX_RANGE));
    assertEquals(1, cluster.groupsPerNode(SUFFIX_RANGE).getMax());
    assertTrue(cluster.cover(BIN_RANGE) <= mostForAllBins, () -> "" + cluster.cover(BIN_RANGE));
    assertEven(cluster, nodes);
    assertThreeZones(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100, 400})
  void fewNodesHoldAWholeCopyWhereTheirMemoryAllows(int nodes) {
    SimulatedCluster cluster = grown(new SimulatedCluster(nodes, 3), 4_300 * MB, 950 * MB);

    assertEquals(1, cluster.cover(BIN_RANGE));
    assertEquals(1, cluster.groupsPerNode(BIN_RANGE).getMax());
    assertTrue(cluster.mostBytesOnANode() <= 3 * CACHE_BYTES);
    assertThreeZones(cluster);
  }

  @Test
  void cellsFormBetweenLoadsOnceEnoughNodesHaveJoined() {
    SimulatedCluster cluster = grown(new SimulatedCluster(6, 3), BIN_BYTES, SUFFIX_BYTES);
    assertEquals(3, cluster.teams(BIN_RANGE).getFirst().size());
    cluster.addNodes(94, 3);
    cluster.giveEachNode(CACHE_BYTES);
    cluster.setBuilding(true);
    cluster.settle();
    assertTrue(cluster.teams(BIN_RANGE).size() > 8);

    cluster.setBuilding(false);
    cluster.settle();

    assertTrue(cluster.teams(BIN_RANGE).size() <= 8);
    assertEven(cluster, 100);
    assertThreeZones(cluster);
  }

  @Test
  void fullSizeHasThreeEvenCopiesAndItsPromotersEverywhere() {
    SimulatedCluster cluster = grown(new SimulatedCluster(400, 0, 800), 160_000 * MB, 40_000 * MB);
    cluster.addSection("gene", Section.Text.PLAIN, 16_000 * MB);
    cluster.addSection("promoter", Section.Text.PLAIN, 300 * MB);
    cluster.addSection("promoter", Section.Text.VARIANT, 450 * MB);

    cluster.settle();

    assertTrue(cluster.teams(BIN_RANGE).stream().allMatch(team -> team.size() == 3));
    assertTrue(cluster.cover(BIN_RANGE) <= 140, () -> "" + cluster.cover(BIN_RANGE));
    assertTrue(
        cluster.ranges(SUFFIX_RANGE).stream()
                .filter(range -> range.getSection().getTrack().equals("gene"))
                .map(Range::getGroup)
                .distinct()
                .count()
            <= 36);
    assertTrue(cluster.mostBytesOnANode() <= 3_600 * MB, () -> "" + cluster.mostBytesOnANode());
    for (Range range : cluster.ranges(SUFFIX_RANGE)) {
      assertEquals(
          range.getSection().getTrack().equals("promoter"), range.getReplicasCount() == 400);
    }
  }

  @Test
  void smallGroupsOfSuffixesAreJoinedOnlyBetweenLoads() {
    var cluster = new SimulatedCluster(100, 0);
    cluster.giveEachNode(CACHE_BYTES);
    cluster.setBuilding(true);
    cluster.grow(BIN_RANGE, 8_000 * MB);
    cluster.addSection("gene", Section.Text.PLAIN, 2_000 * MB);
    cluster.addSection("gene", Section.Text.VARIANT, 400 * MB, 24);
    int first = cluster.teams(SUFFIX_RANGE).size();

    cluster.settle();
    assertTrue(cluster.teams(SUFFIX_RANGE).size() >= first);

    cluster.setBuilding(false);
    cluster.settle();
    assertTrue(cluster.teams(SUFFIX_RANGE).size() < first);
  }

  @Test
  void sectionsThatReplaceOthersStartOnAllTheirNodes() {
    var cluster = new SimulatedCluster(50, 0);
    cluster.giveEachNode(CACHE_BYTES);
    cluster.addSection("promoter", Section.Text.ALL, 300 * MB);
    cluster.settle();
    Range old = cluster.ranges(SUFFIX_RANGE).getLast();
    Section plain = old.getSection().toBuilder().setText(Section.Text.PLAIN).build();
    var assigner = new Assigner(cluster.placement());

    assigner.release(Set.of(old.getSection()));
    List<Range> placed =
        assigner.place(List.of(Range.newBuilder().setKind(SUFFIX_RANGE).setSection(plain).build()));

    assertEquals(50, placed.getFirst().getReplicasCount());
  }

  /** 9,000 samples on machines of 4 GiB. */
  private static SimulatedCluster grown(SimulatedCluster cluster, long binBytes, long suffixBytes) {
    cluster.giveEachNode(CACHE_BYTES);
    for (int batches = 1; batches <= 45; batches += 11) {
      cluster.setSamples(200 * batches);
      cluster.grow(BIN_RANGE, binBytes * batches / 45);
      cluster.grow(SUFFIX_RANGE, suffixBytes * batches / 45);
      cluster.settle();
    }
    return cluster;
  }

  @Test
  void groupsAreHalvedWithoutACopy() {
    var cluster = new SimulatedCluster(100, 0);
    cluster.grow(SUFFIX_RANGE, SUFFIX_BYTES);

    assertEquals(0, cluster.settle());
    assertEquals(
        List.of(25, 25, 25, 25), cluster.teams(SUFFIX_RANGE).stream().map(Set::size).toList());
  }

  @Test
  void replicasOfMuchDataFormFewCopysets() {
    var cluster = new SimulatedCluster(48, 3);
    cluster.grow(BIN_RANGE, 20 * BIN_BYTES);
    cluster.settle();

    assertEquals(16, Set.copyOf(cluster.teams(BIN_RANGE)).size());
  }

  @ParameterizedTest
  @CsvSource({"25, 15", "25, 75", "100, 300"})
  void joiningNodesGetTheirShareAndLittleElseMoves(int nodes, int more) {
    SimulatedCluster cluster = loaded(nodes, 3);
    cluster.addNodes(more, 3);

    long copied = cluster.settle();

    assertEven(cluster, nodes + more);
    assertThreeZones(cluster);
    long share = SUFFIX_BYTES / 4 + Math.max(BIN_BYTES / 32, 3 * BIN_BYTES / (nodes + more));
    assertTrue(copied <= 1.05 * more * share, () -> copied + " of " + more * share);
  }

  @Test
  void lostAndDrainingNodesEndWithNothing() {
    SimulatedCluster cluster = loaded(12, 0);
    cluster.down.put("n3", Placement.LOST_AFTER);
    cluster.drain("n7");

    cluster.settle();

    for (Range range : cluster.state().ranges()) {
      assertFalse(range.getReplicasList().contains("n3") || range.getReplicasList().contains("n7"));
    }
    assertEven(cluster, 10);
  }

  @Test
  void largeTeamsCopyNothingForALostNodeAndItReturnsToThem() {
    SimulatedCluster cluster = loaded(400, 0);
    List<Set<String>> before = cluster.teams(SUFFIX_RANGE);
    cluster.down.put("n3", Placement.LOST_AFTER);
    assertEquals(0, cluster.settle());

    cluster.down.clear();
    cluster.settle();

    assertEquals(before, cluster.teams(SUFFIX_RANGE));
  }

  @Test
  void rangeIsBuiltAndMergedByTwoNodesThatDoNotVote() {
    SimulatedCluster cluster = loaded(100, 0);
    cluster.addVoter("n0");
    Placement placement = cluster.placement();

    for (Range range : cluster.state().ranges()) {
      String builder = Collections.min(range.getReplicasList(), placement.asBuilders(range));
      String merger = Collections.min(range.getReplicasList(), placement.asMergers(range));
      assertEquals(3, new HashSet<>(List.of(builder, merger, "n0")).size());
    }
  }

  @Test
  void replicasSpreadOverZonesThatJoinLater() {
    SimulatedCluster cluster = loaded(6, 1);
    cluster.addNodes(6, 3);

    cluster.settle();

    assertThreeZones(cluster);
  }

  @Test
  void nodeThatIsBrieflyDownKeepsItsRanges() {
    SimulatedCluster cluster = loaded(3, 0);
    cluster.down.put("n1", Duration.ofSeconds(1));

    assertEquals(0, cluster.settle());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void anyHistoryEndsWithThreeZonesAndNoIdleNode(long seed) {
    var random = new Random(seed);
    int nodes = 12 + random.nextInt(100);
    var cluster = new SimulatedCluster(nodes, 3 + random.nextInt(3));
    long bytes = 100 * MB;
    for (int step = 0; step < 20; step++) {
      switch (random.nextInt(4)) {
        case 0 -> cluster.down.put("n" + (3 + random.nextInt(nodes - 3)), Placement.LOST_AFTER);
        case 1 -> cluster.down.clear();
        case 2 -> {
          int more = 1 + random.nextInt(20);
          cluster.addNodes(more, 1 + random.nextInt(4));
          nodes += more;
        }
        default -> {
          bytes += random.nextLong(3_000 * MB);
          cluster.grow(BIN_RANGE, 2 * bytes);
          cluster.grow(SUFFIX_RANGE, bytes);
        }
      }
      cluster.settle();

      assertThreeZones(cluster);
      for (RangeKind kind : KINDS) {
        assertEquals(nodes - cluster.down.size(), cluster.groupsPerNode(kind).getCount());
      }
    }
  }

  private static SimulatedCluster loaded(int nodes, int zones) {
    var cluster = new SimulatedCluster(nodes, zones);
    for (int batches = 5; batches <= 45; batches += 10) {
      cluster.grow(BIN_RANGE, BIN_BYTES * batches / 45);
      cluster.grow(SUFFIX_RANGE, SUFFIX_BYTES * batches / 45);
      cluster.settle();
    }
    return cluster;
  }

  private static void assertEven(SimulatedCluster cluster, int loadedNodes) {
    for (RangeKind kind : KINDS) {
      IntSummaryStatistics loads = cluster.groupsPerNode(kind);
      assertEquals(loadedNodes, loads.getCount());
      assertTrue(loads.getMax() - loads.getMin() <= 1, loads::toString);
    }
  }

  private static void assertThreeZones(SimulatedCluster cluster) {
    CatalogState state = cluster.state();
    for (Range range : state.ranges()) {
      var zones = range.getReplicasList().stream().map(state.nodes()::get).map(NodeRecord::getZone);
      assertTrue(zones.distinct().count() >= 3, range::toString);
    }
  }
}
