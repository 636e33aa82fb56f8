package org.seqshard.cluster.catalog.lease;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Forecast;
import org.seqshard.wire.SetVoters;
import org.seqshard.wire.Settings;

/** Voters and readers on simulated clocks that disagree and drift, over a lossy, slow network. */
class LeasesTest {
  private static final long MILLI = 1_000_000;
  private static final long LEASE = 400 * MILLI;
  private static final long RUN = 30_000 * MILLI;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  static LongStream seeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReadGoesBackWhateverIsDelayedLostOrRestarted(long seed) {
    var world = new World(seed, true, 1);
    world.run();
    assertEquals(0, world.staleReads, "seed " + seed);
    assertTrue(world.newestRead > 10, "seed " + seed);
  }

  @Test
  void readsRarelyWaitWhileOneVoterIsSilent() {
    var world = new World(0, false, 1);
    world.run();
    assertEquals(0, world.staleReads);
    assertTrue(world.misses < world.reads / 20, world.misses + " of " + world.reads);
  }

  @Test
  void burstOfEpochsWithinOneDelayLeavesTheShownOneReadable() {
    var catalog = new MemoryCatalog(Settings.getDefaultInstance(), VOTERS);
    CatalogState shown = catalog.state();
    var now = new AtomicLong();
    var voter = new Timeline(now::get);
    var leases = new Leases();
    voter.learn(shown.epoch(), LEASE);
    leases.learn(shown);
    now.addAndGet(2 * LEASE);

    for (int keep = 1; keep <= 100; keep++) {
      catalog.submit(Command.newBuilder().setKeepVersions(keep)).orThrow();
      voter.learn(catalog.state().epoch(), LEASE);
      leases.learn(catalog.state());
      long time = now.addAndGet(MILLI);
      leases.hear(VOTERS.getFirst(), voter.forecast(), new Moment(time, time));

      assertEquals(Optional.of(shown), leases.readable(time, time), "after " + keep);
    }
  }

  /** Shows that the simulation can see a stale read, and that the bound on drift is needed. */
  @Test
  void clockThatRunsAtHalfSpeedGivesStaleReads() {
    var world = new World(0, true, 0.5);
    world.run();
    assertTrue(world.staleReads > 0);
  }

  private static final class World {
    private record Event(long at, Runnable action) {}

    private record Word(Forecast forecast, Moment spoken) {}

    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::at));
    private final MemoryCatalog catalog = new MemoryCatalog(Settings.getDefaultInstance(), VOTERS);
    private final List<Node> voters;
    private final List<Node> readers;
    private final List<Node> relayed;
    private final Random random;
    private final boolean hostile;
    private long now;
    long newestRead;
    int reads;
    int misses;
    int staleReads;

    private final class Node {
      final double rate;
      final long offset = random.nextLong(RUN);
      final Leases leases = new Leases();
      final Map<Integer, Word> lastWords = new HashMap<>();
      Timeline timeline = new Timeline(this::clock);
      long index;

      Node(double speed) {
        rate = speed * random.nextDouble(0.996, 1.004);
      }

      long clock() {
        return offset + (long) (now * rate);
      }

      void learn(CatalogState state) {
        if (state.index() > index) {
          index = state.index();
          timeline.learn(state.epoch(), LEASE);
          leases.learn(state);
        }
      }

      void hear(int voter, Forecast forecast, Moment spoken) {
        lastWords.put(voter, new Word(forecast, spoken));
        leases.hear(VOTERS.get(voter), forecast, spoken);
      }

      void restart() {
        timeline = new Timeline(this::clock);
        index = 0;
        learn(catalog.state());
      }
    }

    World(long seed, boolean hostile, double firstReadersSpeed) {
      this.random = new Random(seed);
      this.hostile = hostile;
      for (int count = 2; count <= VOTERS.size(); count++) {
        var change = SetVoters.newBuilder().addAllVoters(VOTERS.subList(0, count));
        change.setParentEpoch(catalog.state().epoch());
        catalog.submit(Command.newBuilder().setSetVoters(change)).orThrow();
      }
      voters = VOTERS.stream().map(_ -> new Node(1)).toList();
      readers =
          IntStream.range(0, 4).mapToObj(i -> new Node(i == 0 ? firstReadersSpeed : 1)).toList();
      relayed = IntStream.range(0, 3).mapToObj(_ -> new Node(1)).toList();
    }

    void run() {
      List<Node> all = new ArrayList<>(voters);
      all.addAll(readers);
      all.addAll(relayed);
      all.forEach(node -> node.learn(catalog.state()));
      every(700 * MILLI, () -> commit(all));
      for (Node reader : readers) {
        every(2 * MILLI, () -> read(reader));
        IntStream.range(hostile ? 0 : 1, VOTERS.size())
            .forEach(voter -> every(LEASE / 4, () -> glance(reader, voter)));
      }
      for (Node reader : relayed) {
        every(2 * MILLI, () -> read(reader));
        every(LEASE / 4, () -> askRelay(reader, readers.get(1)));
        every(LEASE / 4, () -> askRelay(reader, hostile ? relayed.getFirst() : readers.get(2)));
      }
      if (hostile) {
        every(1_500 * MILLI, () -> voters.get(random.nextInt(voters.size())).restart());
      }
      while (now < RUN) {
        Event next = events.remove();
        now = next.at();
        next.action().run();
      }
    }

    private void commit(List<Node> all) {
      var commit = CommitVersion.newBuilder().setParentVersion(catalog.state().version());
      catalog.submit(Command.newBuilder().setCommitVersion(commit)).orThrow();
      CatalogState state = catalog.state();
      all.forEach(node -> send(() -> node.learn(state)));
    }

    private void glance(Node reader, int voter) {
      long sent = reader.clock();
      send(
          () -> {
            Forecast forecast = voters.get(voter).timeline.forecast();
            send(() -> reader.hear(voter, forecast, new Moment(sent, reader.clock())));
          });
    }

    /** The relay passes on the last that it heard, however old, and perhaps from another relay. */
    private void askRelay(Node reader, Node relay) {
      long sent = reader.clock();
      send(
          () -> {
            long replied = relay.clock();
            Map<Integer, Word> words = Map.copyOf(relay.lastWords);
            send(
                () -> {
                  var relayed = new Moment(sent, reader.clock());
                  words.forEach(
                      (voter, word) ->
                          reader.hear(
                              voter,
                              word.forecast(),
                              relayed.minus(
                                  replied - word.spoken().earliestNanos(),
                                  replied - word.spoken().latestNanos())));
                });
          });
    }

    private void read(Node reader) {
      reads++;
      var state = reader.leases.readable(reader.clock(), reader.clock());
      misses += state.isEmpty() ? 1 : 0;
      if (state.isPresent()) {
        staleReads += state.get().version() < newestRead ? 1 : 0;
        newestRead = Math.max(newestRead, state.get().version());
      }
    }

    private void send(Runnable arrival) {
      boolean slow = hostile && random.nextInt(3) == 0;
      if (!hostile || random.nextInt(5) > 0) {
        after(random.nextLong(slow ? 2 * LEASE : 3 * MILLI), arrival);
      }
    }

    private void every(long mean, Runnable action) {
      after(
          random.nextLong(mean / 2, mean * 3 / 2),
          () -> {
            action.run();
            every(mean, action);
          });
    }

    private void after(long delay, Runnable action) {
      events.add(new Event(now + delay, action));
    }
  }
}
