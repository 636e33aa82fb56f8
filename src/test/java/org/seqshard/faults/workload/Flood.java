package org.seqshard.faults.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.faults.history.Asker;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;

/**
 * A user who sends one node far more than it admits. This user alone may be refused as overloaded,
 * so those refusals are left out of the history, and all else is judged like any query.
 */
record Flood(Session session, Questions questions, int node, SplittableRandom random) {
  // Each is more than a lane and its queue hold.
  private static final int LIGHT_CLIENTS = 1300;
  private static final int HEAVY_CLIENTS = 80;

  private static final Duration LENGTH = Duration.ofSeconds(10);

  private record Sender(Reader reader, boolean heavy) {}

  /** Returns how many queries were refused as overloaded. */
  int run() {
    long end = System.nanoTime() + LENGTH.toNanos();
    List<Sender> senders = new ArrayList<>(senders(HEAVY_CLIENTS, true));
    senders.addAll(senders(LIGHT_CLIENTS, false));
    return InParallel.sideBySide(senders, sender -> sendUntil(end, sender)).stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  private List<Sender> senders(int count, boolean heavy) {
    return Stream.generate(() -> new Sender(new Reader(session, random.split()), heavy))
        .limit(count)
        .toList();
  }

  private int sendUntil(long endNanos, Sender sender) {
    Reader reader = sender.reader();
    while (System.nanoTime() < endNanos) {
      Event.Asked asked =
          sender.heavy()
              ? reader.send(node, reader.pick(questions.heavy()), null, Asker.SLOW_FLOOD, false)
              : reader.send(node, reader.pick(questions.light()), null, Asker.FLOOD, false);
      Failure failure = asked.failure();
      if (failure != null && failure.code() == ErrorCode.OVERLOADED) {
        return 1;
      }
      session.recorder().add(asked);
    }
    return 0;
  }
}
