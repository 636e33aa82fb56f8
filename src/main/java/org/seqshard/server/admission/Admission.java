package org.seqshard.server.admission;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.seqshard.common.Cancellation;
import org.seqshard.common.SeqshardException;

/**
 * The queries that a node is answering. What a query costs shows only as it runs, so each starts in
 * a wide lane and moves to a narrow one once it proves heavy. Thread-safe.
 */
public final class Admission {
  private static final Lane.Size LIGHT =
      new Lane.Size("light", 128, 96, 1024, Duration.ofMillis(250), Duration.ofSeconds(10));
  private static final Lane.Size HEAVY =
      new Lane.Size("heavy", 6, 4, 48, Duration.ofSeconds(30), Duration.ofSeconds(60));

  /** Above a census with 10 million hits, which is ordinary traffic. */
  private static final double HEAVY_NANOS = 250e6;

  /** About a millisecond of a loop over rows. */
  private static final int STRETCH_CHECKS = 1 << 14;

  /** Some 250,000 rows through the SQL operators, which unlike a scan all run on this node. */
  private static final int LIGHT_STRETCHES = 16;

  private final Lane light;
  private final Lane heavy;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Ticket> tickets = new ConcurrentHashMap<>();

  public Admission() {
    this(LIGHT, HEAVY);
  }

  Admission(Lane.Size light, Lane.Size heavy) {
    this.light = new Lane(light);
    this.heavy = new Lane(heavy);
  }

  /** Waits for a light place. Throws OVERLOADED if there is none to be had. */
  public Ticket admit(String user, Cancellation cancellation) {
    light.enter(user, cancellation);
    var ticket = new Ticket(lastId.incrementAndGet(), user, cancellation);
    tickets.put(ticket.id, ticket);
    cancellation.afterEachStretch(STRETCH_CHECKS, ticket::takeTurns);
    return ticket;
  }

  public List<Lane> lanes() {
    return List.of(light, heavy);
  }

  /** The oldest first. */
  public List<Ticket> tickets() {
    return tickets.values().stream().sorted(Comparator.comparingLong(Ticket::id)).toList();
  }

  public Optional<Ticket> ticket(long id) {
    return Optional.ofNullable(tickets.get(id));
  }

  /** Where a query is. */
  public enum State {
    LIGHT,
    WAITING,
    HEAVY
  }

  /** One query's place. */
  public final class Ticket implements AutoCloseable {
    private final long id;
    private final String user;
    private final Cancellation cancellation;
    private final long startNanos = System.nanoTime();
    private volatile State state = State.LIGHT;
    private volatile String sql = "";
    private double chargedNanos;
    private int stretches;

    private Ticket(long id, String user, Cancellation cancellation) {
      this.id = id;
      this.user = user;
      this.cancellation = cancellation;
    }

    /** Counts work that the query is about to cause anywhere in the cluster. */
    public synchronized void charge(double cpuNanos) {
      chargedNanos += cpuNanos;
      if (chargedNanos > HEAVY_NANOS) {
        becomeHeavy();
      }
    }

    /** Virtual threads are not preempted, so a query that loops on this node must give way. */
    @SuppressWarnings("ThreadPriorityCheck")
    private void takeTurns() {
      if (++stretches > LIGHT_STRETCHES) {
        becomeHeavy();
      }
      Thread.yield();
    }

    /** Gives up the light place and waits for a heavy one, unless the query has one. */
    public synchronized void becomeHeavy() {
      if (state == State.LIGHT) {
        state = State.WAITING;
        light.leave(user);
        try {
          heavy.enter(user, cancellation);
          state = State.HEAVY;
        } catch (SeqshardException refusal) {
          // A writer flushes as it closes, and must not get a second chance to send its rows.
          cancellation.cancel(refusal.code(), refusal.getMessage());
        }
      }
      cancellation.check();
    }

    public void setSql(String sql) {
      this.sql = sql;
    }

    public long id() {
      return id;
    }

    public String user() {
      return user;
    }

    public String sql() {
      return sql;
    }

    public State state() {
      return state;
    }

    public Duration age() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    public Cancellation cancellation() {
      return cancellation;
    }

    @Override
    public synchronized void close() {
      tickets.remove(id);
      switch (state) {
        case LIGHT -> light.leave(user);
        case HEAVY -> heavy.leave(user);
        case WAITING -> {}
      }
    }
  }
}
