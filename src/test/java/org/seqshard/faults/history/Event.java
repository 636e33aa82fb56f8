package org.seqshard.faults.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are microseconds since the start, on one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Began.class),
  @JsonSubTypes.Type(Event.Asked.class),
  @JsonSubTypes.Type(Event.Outage.class),
  @JsonSubTypes.Type(Event.Changed.class),
  @JsonSubTypes.Type(Event.Counted.class),
  @JsonSubTypes.Type(Event.Purged.class),
  @JsonSubTypes.Type(Event.Revoked.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Exported.class),
  @JsonSubTypes.Type(Event.Inspected.class),
  @JsonSubTypes.Type(Event.Ended.class)
})
public sealed interface Event {
  /**
   * The first line.
   *
   * @param rough whether the related genomes are a {@link RoughCohort}
   * @param faultsKnown whether every fault is in the history
   */
  record Began(
      String time, long seed, long bases, boolean rough, int keptVersions, boolean faultsKnown)
      implements Event {}

  /**
   * One query to one node. It has an answer or a failure.
   *
   * @param at the earlier version asked for
   * @param version the one in the reply's header, if that arrived
   * @param healed whether all faults had ended for good
   */
  record Asked(
      long start,
      long end,
      int node,
      Asker asker,
      String sql,
      String search,
      @Nullable Long at,
      boolean healed,
      @Nullable Long version,
      @Nullable Rows answer,
      @Nullable Failure failure)
      implements Event {}

  /**
   * A query that reads every bin range, sent while the same nodes stayed dead.
   *
   * @param lost the ids of the ranges that it needs and that have no replica alive
   */
  record Outage(long time, int node, Set<Integer> lost, @Nullable Failure failure)
      implements Event {}

  /** One run of a client command. An edit is run again until it has a version. */
  record Changed(long start, long end, Edit edit, @Nullable Long version, @Nullable Failure failure)
      implements Event {}

  /**
   * The copies just after a load was acknowledged.
   *
   * @param dead the nodes that were dead both before the load and after this count
   * @param thin the ranges with too few replicas on other nodes
   */
  record Counted(long start, long end, long version, List<String> dead, List<Integer> thin)
      implements Event {}

  record Purged(
      long start, long end, @Nullable Long version, List<Long> ended, @Nullable Failure failure)
      implements Event {}

  /** A call with a token whose revocation had been acknowledged. */
  record Revoked(long start, long end, int node, String call, @Nullable Failure failure)
      implements Event {}

  /**
   * Lasts until the cluster has recovered from it.
   *
   * @param names those of its nodes, as replicas have them
   */
  record Fault(
      long start, long end, String kind, List<Integer> nodes, List<String> names, String detail)
      implements Event {
    public boolean overlaps(long from, long to) {
      return start <= to && from <= end;
    }
  }

  record Exported(String sample, String digest) implements Event {}

  /** What the cluster said of itself, or failed to do, when it should have been whole. */
  record Inspected(long time, String what, List<String> problems) implements Event {}

  /** The last line. */
  record Ended(long time) implements Event {}
}
