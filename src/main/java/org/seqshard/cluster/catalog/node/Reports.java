package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.lease.Moment;
import org.seqshard.wire.Absentees;
import org.seqshard.wire.Command;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.RelayReply.Hearsay;

/** The latest reply of each voter, heard from itself or from a relay. Thread-safe. */
final class Reports {
  private final Map<String, Report> byVoter = new ConcurrentHashMap<>();

  /** Its times are the raw clock's. */
  record Report(String voter, GlanceReply reply, Moment spoken) {
    /** Of a relay that replied at this moment. */
    static Report of(Hearsay hearsay, Moment relayed) {
      Moment spoken = relayed.minus(hearsay.getMostAgoNanos(), hearsay.getLeastAgoNanos());
      return new Report(hearsay.getVoter(), hearsay.getReply(), spoken);
    }

    Hearsay toHearsay(long now, Collection<Long> knownDigests) {
      return Hearsay.newBuilder()
          .setVoter(voter)
          .setReply(abridge(reply, knownDigests))
          .setMostAgoNanos(now - spoken.earliestNanos())
          .setLeastAgoNanos(now - spoken.latestNanos())
          .build();
    }

    long dateMillis(long now) {
      return reply.getDateMillis() + NANOSECONDS.toMillis(now - spoken.latestNanos());
    }

    /** Undoes {@link #abridge}. */
    Report restored(Map<Long, Absentees> known) {
      Absentees absentees = known.get(reply.getAbsentees().getDigest());
      return absentees == null
          ? this
          : new Report(voter, reply.toBuilder().setAbsentees(absentees).build(), spoken);
    }
  }

  /** Leaves out the absentees if the caller has them. */
  static GlanceReply abridge(GlanceReply reply, Collection<Long> knownDigests) {
    Absentees absentees = reply.getAbsentees();
    return absentees.getBootsCount() > 0 && knownDigests.contains(absentees.getDigest())
        ? reply.toBuilder().setAbsentees(absentees.toBuilder().clearBoots()).build()
        : reply;
  }

  /** Whether it is news: two relays, or one twice, can pass on the same reply. */
  synchronized boolean add(Report report) {
    Report last = byVoter.get(report.voter());
    boolean news = last == null || report.spoken().isSurelyAfter(last.spoken());
    if (news) {
      byVoter.put(report.voter(), report);
    }
    return news;
  }

  /** Those that still matter, which may include some of former voters. */
  List<Report> recent(CatalogState state, long now) {
    return since(now - Intervals.of(state).downAfterNanos() / 2).toList();
  }

  /** Those of the state's voters that have caught up, or none unless they are a majority. */
  List<Report> ofMajority(CatalogState state, long sinceNanos) {
    List<Report> counted =
        since(sinceNanos)
            .filter(report -> report.reply().hasForecast())
            .filter(report -> state.voters().contains(report.voter()))
            .toList();
    return counted.size() > state.voters().size() / 2 ? counted : List.of();
  }

  /**
   * Dates the command by the voters' clocks, of which a minority may be wrong. Until a majority has
   * been heard, the command is dated so that it ends no version by age.
   */
  void date(Command.Builder command, CatalogState state, long now) {
    long[] dates =
        byVoter.values().stream()
            .filter(report -> state.voters().contains(report.voter()))
            .mapToLong(report -> report.dateMillis(now))
            .sorted()
            .toArray();
    int majority = state.voters().size() / 2 + 1;
    if (dates.length >= majority) {
      command.setTimeMillis(dates[majority - 1]).setEarliestMillis(dates[dates.length - majority]);
    } else {
      command.setTimeMillis(System.currentTimeMillis()).setEarliestMillis(1);
    }
  }

  private Stream<Report> since(long nanos) {
    return byVoter.values().stream().filter(report -> report.spoken().latestNanos() - nanos > 0);
  }

  /** By digest. */
  Map<Long, Absentees> absentees(CatalogState state, long now) {
    Map<Long, Absentees> known = new HashMap<>();
    for (Report report : recent(state, now)) {
      Absentees absentees = report.reply().getAbsentees();
      if (absentees.getBootsCount() > 0) {
        known.put(absentees.getDigest(), absentees);
      }
    }
    return known;
  }
}
