package org.seqshard.server.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.seqshard.common.Cancellation;

/**
 * The queries that a node is answering. What a query costs shows only as it runs, so each starts in
 * the light lane and moves on as it proves costly or heavy. Each kind meets other queues on the
 * shards, and so is held back or refused by itself. Thread-safe.
 */
public final class Admission {
  private static final Lane.Size LIGHT =
      new Lane.Size("light", 128, 96, 1024, ofMillis(250), ofSeconds(10));
  private static final Lane.Size COSTLY =
      new Lane.Size("costly", 64, 48, 1024, ofMillis(250), ofSeconds(10));
  private static final Lane.Size HEAVY =
      new Lane.Size("heavy", 6, 4, 48, ofSeconds(30), ofSeconds(60));

  /** About where a query's calls begin to take turns on the shards. */
  private static final double COSTLY_NANOS = 10e6;

  /** Above the census of a repeat, which is ordinary traffic, and grows with the data. */
  private static final double LEAST_HEAVY_NANOS = 250e6;

  private static final double HEAVY_NANOS_A_NODE = 10e6;

  private static final int COSTLY_IN_CLUSTER = 48;

  /** Or one slow query would have the next refused at any load. */
  private static final int LEAST_COSTLY = 3;

  /** A node gets several times faster over its first queries. The index's few loops come first. */
  public static final int COLD_QUERIES = 3_000;

  /** In a large cluster a node does little of its queries' work, and all gateways warm it. */
  private static final int COLD_QUERIES_IN_CLUSTER = 48_000;

  private final List<Lane> lanes;
  private final HeavyShare heavyShare;
  private final IntSupplier nodes;
  private final LongSupplier clock;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, LaneTicket> tickets = new ConcurrentHashMap<>();

  /** The lanes, in the order in which a query moves through them. */
  enum Weight {
    LIGHT,
    COSTLY,
    HEAVY
  }

  /**
   * For a node of so many cores, in a cluster of so many nodes. See {@link
   * CarrierThreads#areCrowded}.
   */
  public Admission(int cores, IntSupplier nodes, BooleanSupplier crowded, LongSupplier nanoClock) {
    this(cores, nodes, nanoClock, asked -> lanes(cores, nodes, crowded, asked, nanoClock));
  }

  Admission(
      int cores,
      IntSupplier nodes,
      LongSupplier nanoClock,
      Function<LongSupplier, List<Lane>> lanes) {
    this.nodes = nodes;
    this.clock = nanoClock;
    this.lanes = lanes.apply(lastId::get);
    this.heavyShare = new HeavyShare(cores, nanoClock.getAsLong());
  }

  private static List<Lane> lanes(
      int cores,
      IntSupplier nodes,
      BooleanSupplier crowded,
      LongSupplier asked,
      LongSupplier clock) {
    // A costly query keeps much of the cluster busy, so a few of them do so for all gateways.
    IntSupplier costlyTaken =
        () -> Math.max(LEAST_COSTLY, Math.ceilDiv(COSTLY_IN_CLUSTER, nodes.getAsInt()));
    IntSupplier cold =
        () -> Math.min(COLD_QUERIES, Math.ceilDiv(COLD_QUERIES_IN_CLUSTER, nodes.getAsInt()));
    return List.of(
        new Lane(
            LIGHT,
            new Lane.Control(
                8 * cores,
                ofMillis(40),
                crowded,
                ofMillis(30),
                () -> 16,
                () -> asked.getAsLong() > cold.getAsInt()),
            clock),
        new Lane(
            COSTLY,
            new Lane.Control(
                1,
                ofMillis(200),
                () -> false,
                ofMillis(200),
                costlyTaken,
                () -> asked.getAsLong() > cold.getAsInt() / 3),
            clock),
        new Lane(HEAVY, Lane.Control.NONE, clock));
  }

  /** Waits for a light place. Throws OVERLOADED if there is none to be had. */
  public LaneTicket admit(String user, Cancellation cancellation) {
    LaneTicket ticket = ask(user, cancellation);
    try {
      ticket.await();
    } catch (RuntimeException e) {
      ticket.close();
      throw e;
    }
    tickets.put(ticket.id(), ticket);
    return ticket;
  }

  /** Like {@link #admit}, but leaves the waiting for {@link LaneTicket#place} to the caller. */
  public LaneTicket ask(String user, Cancellation cancellation) {
    return new LaneTicket(lastId.incrementAndGet(), user, cancellation, this);
  }

  Weight weightOf(double cpuNanos) {
    if (cpuNanos <= COSTLY_NANOS) {
      return Weight.LIGHT;
    }
    double heavy = Math.max(LEAST_HEAVY_NANOS, HEAVY_NANOS_A_NODE * nodes.getAsInt());
    return cpuNanos > heavy ? Weight.HEAVY : Weight.COSTLY;
  }

  Lane lane(Weight weight) {
    return switch (weight) {
      case LIGHT -> lanes.getFirst();
      case COSTLY -> lanes.get(1);
      case HEAVY -> lanes.getLast();
    };
  }

  HeavyShare heavyShare() {
    return heavyShare;
  }

  long nanos() {
    return clock.getAsLong();
  }

  void forget(long id) {
    tickets.remove(id);
  }

  public List<Lane> lanes() {
    return lanes;
  }

  /** The oldest first. */
  public List<LaneTicket> tickets() {
    return tickets.values().stream().sorted(Comparator.comparingLong(LaneTicket::id)).toList();
  }

  public Optional<LaneTicket> ticket(long id) {
    return Optional.ofNullable(tickets.get(id));
  }
}
