package org.seqshard.query.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.RangeRead;

/** One range that a query needs, and how far the query has got with it. Not thread-safe. */
final class NeededRange {
  /** A longer gap between two looks is this node's own delay. */
  private static final long LONGEST_LOOK_NANOS = 2 * Scatter.LONGEST_WAIT_NANOS;

  /** A replica that has turned the work down so often is not waited for any more. */
  private static final int MOST_REFUSALS = 10;

  /** The refusal is what the replica last said, if it has the files but did not do the work. */
  private record Failures(int count, long lastNanos, @Nullable SeqshardException refusal) {}

  private Route route;
  private final RangeRead read;
  private final List<Call> calls = new ArrayList<>(2);
  private final Map<NodeLink, Failures> failures = new HashMap<>();
  private boolean sendFiles;
  private int partsTaken;
  private boolean done;
  private boolean stuck;
  private long lookedNanos;
  private long waitedNanos;
  private long silentNanos;
  private long refusedNanos;

  NeededRange(Route route, RangeRead read) {
    this.route = route;
    this.read = read;
  }

  /** A range that needs no look-ups or candidates of its own. */
  static NeededRange whole(Route route) {
    return new NeededRange(route, route.whole());
  }

  /** A range with its look-ups or candidates. */
  static NeededRange of(Route route, ByteString items) {
    return new NeededRange(route, route.whole().toBuilder().setItems(items).build());
  }

  Route route() {
    return route;
  }

  void renewRoute(UnaryOperator<Route> renew) {
    route = renew.apply(route);
  }

  int itemBytes() {
    return read.getItems().size();
  }

  boolean done() {
    return done;
  }

  int partsTaken() {
    return partsTaken;
  }

  /** Whether no replica is answering at the moment. */
  boolean stuck() {
    return stuck && !done && (silentNanos > 0 || waitedNanos > Timing.LOST_IF_SILENT);
  }

  /** Whether that has lasted too long to be a passing delay. */
  boolean longStuck() {
    return stuck()
        && (refusedNanos > Timing.LOST_IF_REFUSED || waitedNanos > Timing.LOST_IF_SILENT);
  }

  /** What is still to be read. */
  RangeRead rest() {
    if (partsTaken == 0 && !sendFiles) {
      return read;
    }
    var rest = read.toBuilder().setSkipParts(partsTaken);
    return (sendFiles ? rest.addAllFiles(route.range().getFilesList()) : rest).build();
  }

  void sendFilesFromNowOn() {
    sendFiles = true;
  }

  void take(boolean last) {
    partsTaken++;
    done = last;
    stuck = false;
    failures.clear();
  }

  void sentIn(Call call) {
    calls.add(call);
  }

  boolean isAskedIn(Call call) {
    return calls.contains(call);
  }

  /** The error is null unless the call failed for this range. */
  void ended(Call call, @Nullable SeqshardException error, long now) {
    if (calls.remove(call) && error != null && !call.delegated()) {
      boolean answered = error.code() == ErrorCode.OVERLOADED || error.code() == ErrorCode.INTERNAL;
      failures.put(
          call.node(), new Failures(failures(call.node()) + 1, now, answered ? error : null));
    }
  }

  /** What a replica last said, if one has the files and answers but does not do the work. */
  Optional<SeqshardException> refusal() {
    return failures.values().stream().flatMap(f -> Stream.ofNullable(f.refusal)).findFirst();
  }

  boolean wantsCall() {
    for (Call call : calls) {
      if (!call.overdue()) {
        return false;
      }
    }
    return !done;
  }

  /** Whether a call may go to this replica now. */
  boolean mayTry(NodeLink replica, long now) {
    Failures failed = failures.get(replica);
    return callTo(replica) == null && (failed == null || now - failed.lastNanos > Timing.RETRY_GAP);
  }

  int failures(NodeLink replica) {
    Failures failed = failures.get(replica);
    return failed == null ? 0 : failed.count;
  }

  /**
   * Whether it is time to give up. To be asked regularly, as it also starts the wait.
   *
   * @param waitsForRoom whether to keep asking a replica that says that it is full
   */
  boolean lost(long now, boolean waitsForRoom) {
    boolean allFailed = true;
    boolean allTried = true;
    for (NodeLink replica : route.replicas()) {
      boolean failed = isFailing(replica, now) && !(waitsForRoom && isFull(replica));
      if (!replica.suspect(now) && !failed) {
        if (replica.connected()) {
          stuck = false;
          return false;
        }
        allTried = false;
      }
      allFailed &= failed;
    }
    long step = Math.min(now - lookedNanos, LONGEST_LOOK_NANOS);
    waitedNanos = stuck ? waitedNanos + step : 0;
    silentNanos = stuck && allTried ? silentNanos + step : 0;
    refusedNanos = stuck && allFailed ? refusedNanos + step : 0;
    lookedNanos = now;
    stuck = true;
    return refusedNanos > Timing.LOST_IF_REFUSED
        || silentNanos > Timing.LOST_IF_SILENT
        || waitedNanos > Timing.LOST_IF_UNREACHED;
  }

  /** A failure of long ago says nothing: the replica may have been restarted since. */
  private boolean isFailing(NodeLink replica, long now) {
    Failures failed = failures.get(replica);
    if (failed == null || now - failed.lastNanos > Timing.LOST_IF_SILENT) {
      return false;
    }
    Call call = callTo(replica);
    boolean working = call != null && call.overNanos(Timing.RETRY_GAP, now);
    return !working || (failed.refusal != null && failed.count >= MOST_REFUSALS);
  }

  private boolean isFull(NodeLink replica) {
    Failures failed = failures.get(replica);
    SeqshardException refusal = failed == null ? null : failed.refusal;
    return refusal != null && refusal.code() == ErrorCode.OVERLOADED;
  }

  private @Nullable Call callTo(NodeLink replica) {
    for (Call call : calls) {
      if (!call.delegated() && call.node().equals(replica)) {
        return call;
      }
    }
    return null;
  }
}
