package org.seqshard.cluster.net;

import java.time.Duration;

/**
 * How long a node waits for other nodes, and what it concludes. Numbers are nanoseconds. The short
 * waits follow the {@link UsualDelay}; their bounds are here. The journal's peers-health.md has the
 * measurements.
 */
public final class Timing {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1_000 * MILLI;

  /** The bounds of the patience, which is the delay that few calls exceed. */
  static final long LEAST_PATIENCE = 10 * MILLI;

  static final long MOST_PATIENCE = 250 * MILLI;

  /** A usual delay above this means load, and makes hedges dearer in proportion. */
  public static final long LOADED_DELAY = 10 * MILLI;

  /** A ping unanswered for this many times the patience makes a node suspect. */
  static final int SUSPECT_PATIENCES = 2;

  /** And for this many, worth telling others of. */
  static final int RUMOUR_PATIENCES = 5;

  /**
   * Between two rumours of a node that are checked. Or the pings of hundreds would keep it slow
   * enough for the next rumour.
   */
  static final long RUMOUR_GAP = 2 * SECOND;

  /** How long a node's last delays count against it. */
  static final long DELAY_MEMORY = 2 * SECOND;

  /** A timer of this node's that is later than this shows a stall of its own. */
  static final long OWN_STALL = 100 * MILLI;

  /** The least gap between two pings of a node, or two tries of one range there. */
  public static final long RETRY_GAP = 100 * MILLI;

  /** The gap grows to this while a node stays away, so that its return draws no crowd. */
  public static final long LONGEST_RETRY_GAP = 4 * SECOND;

  /** A node that work waits for is pinged once it has been quiet this long, at the latest. */
  public static final long LONGEST_QUIET = 500 * MILLI;

  /** A node is silent. Its connection is given up, since TCP may be backing off. */
  public static final long SILENT = 2 * SECOND;

  /** Or later, if this for each peer is more: about what the two handshakes cost a cold core. */
  static final long RENEWAL_A_PEER = 40 * MILLI;

  static final long CONNECT = 3 * SECOND;

  /** Cold nodes that all connect at once need seconds, and starting again only adds to that. */
  public static final long HANDSHAKE = 10 * SECOND;

  /** Between handshakes that nothing waits for, which then take about a tenth of a core. */
  public static final long HANDSHAKE_GAP = 100 * MILLI;

  /** After this a handshake stops counting towards the limit, or dead nodes would fill it. */
  public static final long HANDSHAKE_PLACE = SECOND;

  /**
   * Finds the dead connections of calls that have no deadline, and whose node nobody asks about. It
   * also keeps the way open through tunnels and firewalls, which may forget a flow after 30 s.
   */
  static final long KEEP_ALIVE = 20 * SECOND;

  static final long KEEP_ALIVE_ANSWER = 10 * SECOND;

  /** Each node waits a random part of this before it relies on one that has started or returned. */
  static final long EASE_IN = 20 * SECOND;

  /** What it adds meanwhile to that node's delay. */
  static final long COLD_DELAY = 30 * MILLI;

  /** A range is lost once all replicas have refused this long: enough for one to reconnect. */
  public static final long LOST_IF_REFUSED = SECOND;

  public static final long LOST_IF_SILENT = 5 * SECOND;

  /** Or while some replicas are yet to be tried, as handshakes are limited. */
  public static final long LOST_IF_UNREACHED = 20 * SECOND;

  /**
   * A node that the voters have missed this long loses its vote and its ranges. A restart is
   * shorter.
   */
  public static final Duration LOST = Duration.ofSeconds(20);

  /** The deadline of a call that is answered from memory, and asked again or done without. */
  public static final Duration BRIEF_CALL = Duration.ofSeconds(2);

  /** Of one that may wait for a sync or an election. */
  public static final Duration CALL = Duration.ofSeconds(5);

  /** Of one that may need a handshake, or code that has never run. */
  public static final Duration COLD_CALL = Duration.ofNanos(HANDSHAKE);

  /** Of one that may carry the whole catalog, or outlast several elections. */
  public static final Duration LONG_CALL = Duration.ofSeconds(30);

  private Timing() {}
}
