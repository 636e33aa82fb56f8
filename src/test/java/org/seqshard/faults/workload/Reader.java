package org.seqshard.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Asker;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.Rows;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

/** Sends queries, each once and to one node, so that no retry hides a failure. */
record Reader(Session session, SplittableRandom random) {
  private static final int TIMEOUT_SECONDS = 60;

  /** One query in eight asks for an earlier version. */
  void askAny(int node, List<String> questions, Asker asker) {
    Long at =
        random.nextInt(8) == 0 ? Math.max(1, session.newest().get() - random.nextInt(8)) : null;
    boolean answered = ask(node, pick(questions), at, asker, false);
    sleepUninterruptibly(Duration.ofMillis(answered ? random.nextInt(60) : 200));
  }

  /** Returns whether the query was answered. */
  boolean ask(int node, String sql, @Nullable Long at, Asker asker, boolean healed) {
    Event.Asked asked = send(node, sql, at, asker, healed);
    session.recorder().add(asked);
    return asked.failure() == null;
  }

  /** Records nothing. */
  Event.Asked send(int node, String sql, @Nullable Long at, Asker asker, boolean healed) {
    String search = pick(Questions.SEARCHES);
    Call call =
        Client.queryCall(sql)
            .with("version", at)
            .with("search", search)
            .with("timeout", TIMEOUT_SECONDS);
    Long version = null;
    Rows rows = null;
    Failure failure = null;
    long start = session.recorder().now();
    try (Answer answer = session.client().send(session.client().nodes().get(node), call)) {
      version = answer.version();
      session.newest().accumulate(version);
      sleepUninterruptibly(asker.dawdle());
      rows = Rows.of(answer.text().lines());
    } catch (SeqshardException e) {
      failure = Failure.of(e);
    }
    long end = session.recorder().now();
    return new Event.Asked(
        start, end, node, asker, sql, search, at, healed, version, rows, failure);
  }

  String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
