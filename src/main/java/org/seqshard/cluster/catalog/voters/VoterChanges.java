package org.seqshard.cluster.catalog.voters;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.Command;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.SeatRecord;
import org.seqshard.wire.SetVoters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's care for the voters, one step at a time: first Raft's members are brought in line
 * with the state's voters, and only then may the voters change by one. Runs on one thread.
 */
public final class VoterChanges {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);

  private static final Duration REST = Duration.ofSeconds(2);
  private static final int RECRUITING_ROUNDS = 3;

  /** They take longer than Ratis waits for a new seat when it is idle. */
  private static final int ADMISSION_MISSES = 4;

  /** Every other voter calls at least once a second. */
  private static final Duration UNCALLED = Duration.ofSeconds(8);

  /**
   * A lost voter with no node to replace it keeps its place this many times longer. It then counts
   * the moment it returns; dropping it only spares the next cold start from waiting for it.
   */
  private static final int PATIENCE_WITHOUT_SPARE = 30;

  private final Catalog catalog;
  private final Peers peers;
  private final Duration lostAfter;
  private final Supplier<Duration> uncalledFor;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private final SlowLeader slowness = new SlowLeader();
  private volatile long settledIndex;
  private long settledNanos;

  public VoterChanges(
      Catalog catalog, Peers peers, Duration lostAfter, Supplier<Duration> uncalledFor) {
    this.catalog = catalog;
    this.peers = peers;
    this.lostAfter = lostAfter;
    this.uncalledFor = uncalledFor;
  }

  /** Two nodes get two voters: with one, a single lost disk would lose acknowledged versions. */
  static int votersWanted(int nodes) {
    return nodes >= 5 ? 5 : Math.clamp(nodes, 1, 3);
  }

  /** The newest index at which there was nothing left to do. */
  public long settledIndex() {
    return settledIndex;
  }

  public void forget() {
    silentSinceNanos.clear();
  }

  public void step(Seat leader) {
    Seat.Synced synced = leader.synced();
    Optional<String> successor = slowness.successor(synced, System.nanoTime());
    if (successor.isEmpty()
        && synced.byFollower().size() > 1
        && uncalledFor.get().compareTo(UNCALLED) > 0) {
      // Raft only needs the leader's own calls, but commands come by calls to it.
      successor = synced.furthest();
    }
    if (successor.isPresent()) {
      LOG.warn("This node's disk is slow, or nobody can call it, so it lets another lead.");
      await(leader.handOver(successor.get()));
      return;
    }
    CatalogState state = catalog.current();
    boolean calm = state.index() == settledIndex && silentSinceNanos.isEmpty();
    if (calm && System.nanoTime() - settledNanos < REST.toNanos()) {
      return;
    }
    Map<String, SeatRecord> answers = invite(leader, state, state.voters(), Timing.BRIEF_CALL);
    silentSinceNanos.keySet().retainAll(state.voters());
    state.voters().forEach(voter -> silentSinceNanos.putIfAbsent(voter, System.nanoTime()));
    Set<SeatRecord> members = Set.copyOf(leader.members());
    // A node whose seats keep failing answers with a new one each time, and is as good as silent.
    silentSinceNanos.keySet().removeAll(Maps.filterValues(answers, members::contains).keySet());

    List<SeatRecord> wanted = nextMembers(members, state.voters(), answers);
    boolean inLine =
        leader.isAdmitted() && members.stream().allMatch(m -> state.voters().contains(m.getNode()));
    Optional<String> lost = inLine ? lostVoter(leader, state) : Optional.empty();
    if (lost.isPresent()) {
      setVoters(leader, state, without(state.voters(), lost.get()));
    } else if (!members.equals(Set.copyOf(wanted))) {
      changeMembers(leader, state, wanted, Sets.difference(Set.copyOf(wanted), members));
    } else if (inLine) {
      Optional<Set<String>> next =
          silentSinceNanos.isEmpty() ? nextVoters(leader, state) : Optional.empty();
      next.ifPresentOrElse(voters -> setVoters(leader, state, voters), () -> settle(state));
    }
  }

  /**
   * Ratis gives up on a new seat that has died only while no commands come, and until then refuses
   * every other change. An election ends that.
   */
  private void changeMembers(
      Seat leader, CatalogState state, List<SeatRecord> wanted, Set<SeatRecord> added) {
    CompletableFuture<?> change = leader.changeMembers(wanted);
    List<String> nodes = added.stream().map(SeatRecord::getNode).toList();
    int misses = 0;
    while (!endsWithin(change, Timing.CALL)) {
      boolean alive =
          !added.isEmpty()
              && invite(leader, state, nodes, Timing.BRIEF_CALL).values().containsAll(added);
      misses = alive ? 0 : misses + 1;
      if (misses >= ADMISSION_MISSES || !leader.leads()) {
        LOG.warn("A change of the catalog's members is stuck, so this node stops leading.");
        await(leader.stepDown());
        return;
      }
    }
    var _ = change.join();
    nodes.forEach(node -> LOG.info("{} has caught up and votes.", node));
  }

  private static boolean endsWithin(CompletableFuture<?> change, Duration time) {
    return change
        .handle((_, _) -> true)
        .completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void settle(CatalogState state) {
    settledIndex = state.index();
    settledNanos = System.nanoTime();
  }

  /**
   * Takes in one new seat at most, since Ratis refuses a change in which half are new. The latest
   * to need it goes first, so that a node which can never catch up does not keep others out.
   */
  private List<SeatRecord> nextMembers(
      Set<SeatRecord> members, List<String> voters, Map<String, SeatRecord> answers) {
    Map<String, SeatRecord> next = new HashMap<>(Maps.uniqueIndex(members, SeatRecord::getNode));
    if (!next.keySet().retainAll(voters)) {
      answers.values().stream()
          .filter(seat -> !members.contains(seat))
          .min(Comparator.comparing(seat -> silence(seat.getNode())))
          .ifPresent(seat -> next.put(seat.getNode(), seat));
    }
    return List.copyOf(next.values());
  }

  private Optional<String> lostVoter(Seat leader, CatalogState state) {
    // The folder of one that is not listed has joined under another name.
    return silentSinceNanos.keySet().stream()
        .filter(
            voter -> silence(voter).compareTo(lostAfter) > 0 || !state.nodes().containsKey(voter))
        .filter(
            voter ->
                !fit(state).containsKey(voter)
                    || silence(voter).dividedBy(lostAfter) >= PATIENCE_WITHOUT_SPARE
                    || recruit(leader, state, _ -> true).isPresent())
        .findFirst();
  }

  /** The nodes that may vote. Whether a voter is lost is judged by its answers to invitations. */
  private Map<String, NodeRecord> fit(CatalogState state) {
    return Maps.filterValues(
        state.nodes(),
        node ->
            !node.getDraining()
                && (state.voters().contains(node.getName())
                    || catalog.downFor(node.getName()).compareTo(lostAfter) < 0));
  }

  /**
   * One voter more or fewer, towards as many as the cluster's size calls for, spread over its
   * zones. A vote moves to another zone by one being added there, and then one dropped.
   */
  private Optional<Set<String>> nextVoters(Seat leader, CatalogState state) {
    List<String> voters = state.voters();
    Map<String, NodeRecord> fit = fit(state);
    Multiset<String> zones = zonesOfVoters(state, fit);
    int wanted = votersWanted(fit.size());
    Optional<String> recruit = Optional.empty();
    if (zones.size() < wanted) {
      recruit = recruit(leader, state, _ -> true);
    } else if (voters.size() == wanted) {
      int most = zones.stream().mapToInt(zones::count).max().orElseThrow();
      recruit = recruit(leader, state, zone -> zones.count(zone) + 1 < most);
    }
    if (recruit.isPresent()) {
      Set<String> more = new TreeSet<>(voters);
      more.add(recruit.get());
      return Optional.of(more);
    }
    // With fewer voters than copies, one lost disk would take back versions.
    if (voters.size() <= Math.max(wanted, state.settings().getMinCopies())) {
      return Optional.empty();
    }
    ToIntFunction<String> surplus =
        voter -> fit.containsKey(voter) ? zones.count(fit.get(voter).getZone()) : Integer.MAX_VALUE;
    String self = leader.self().getNode();
    return voters.stream()
        .min(Comparator.comparingInt(surplus).reversed().thenComparing(self::equals))
        .map(spare -> without(voters, spare));
  }

  private static Multiset<String> zonesOfVoters(CatalogState state, Map<String, NodeRecord> fit) {
    return fit.values().stream()
        .filter(node -> state.voters().contains(node.getName()))
        .map(NodeRecord::getZone)
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  private Duration silence(String voter) {
    long now = System.nanoTime();
    return Duration.ofNanos(now - silentSinceNanos.getOrDefault(voter, now));
  }

  /** A node that has shown that it can take a seat, from the zone with the fewest voters. */
  private Optional<String> recruit(
      Seat leader, CatalogState state, Predicate<String> isWantedZone) {
    Map<String, NodeRecord> fit = fit(state);
    Multiset<String> zones = zonesOfVoters(state, fit);
    // By seniority, so that the same nodes are invited again while others keep joining.
    List<NodeRecord> candidates =
        fit.values().stream()
            .filter(node -> !state.voters().contains(node.getName()))
            .filter(node -> catalog.isUp(node.getName()) && isWantedZone.test(node.getZone()))
            .sorted(
                Comparator.<NodeRecord>comparingInt(node -> zones.count(node.getZone()))
                    .thenComparingLong(NodeRecord::getSinceIndex))
            .toList();
    // All that will be needed are invited at once, since starting Ratis takes each about a second.
    int needed = Math.max(1, votersWanted(fit.size()) - state.voters().size());
    return Lists.partition(Lists.transform(candidates, NodeRecord::getName), needed).stream()
        .limit(RECRUITING_ROUNDS)
        .flatMap(
            round ->
                round.stream().filter(invite(leader, state, round, Timing.COLD_CALL)::containsKey))
        .findFirst();
  }

  /** Waits until the last change is shown, or two majorities that do not meet could give leases. */
  private void setVoters(Seat leader, CatalogState state, Set<String> voters) {
    try (StateHold hold = catalog.hold()) {
      if (hold.state().voters().equals(state.voters())) {
        var change = SetVoters.newBuilder().setParentEpoch(state.epoch()).addAllVoters(voters);
        var command = Command.newBuilder().setId(Ids.draw());
        if (await(leader.submit(command.setSetVoters(change).build())).getRefusal().isEmpty()) {
          LOG.info("The voters are now {}.", voters);
        }
      }
    }
  }

  private Map<String, SeatRecord> invite(
      Seat leader, CatalogState state, List<String> nodes, Duration timeout) {
    var group = Regrouping.request(state, leader.generation());
    Map<String, SeatRecord> seats =
        Poll.of(peers, nodes, timeout, (stub, reply) -> stub.invite(group, reply));
    // A node's old name may still lead to it.
    return Maps.filterEntries(seats, seat -> seat.getKey().equals(seat.getValue().getNode()));
  }

  private static <T> T await(CompletableFuture<T> change) {
    return change.orTimeout(Timing.LONG_CALL.toSeconds(), TimeUnit.SECONDS).join();
  }

  private static Set<String> without(List<String> voters, String leaving) {
    Set<String> fewer = new TreeSet<>(voters);
    fewer.remove(leaving);
    return fewer;
  }
}
