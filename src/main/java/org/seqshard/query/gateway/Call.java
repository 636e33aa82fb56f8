package org.seqshard.query.gateway;

import static org.seqshard.cluster.net.Timing.MILLI;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.shard.RowCodec;
import org.seqshard.query.shard.ShardService;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/**
 * One request to one node. Other threads only queue its events; the query's thread does the rest.
 */
final class Call {
  /** Something that happened to a call. */
  sealed interface Event {}

  /** With the heap that the reply takes. */
  record Replied(Call call, ShardReply reply, long bytes) implements Event {}

  /** A reply found no memory. */
  record Dropped(SeqshardException why) implements Event {}

  record Ended(Call call, @Nullable SeqshardException error) implements Event {}

  /** A light call to the gateway's own node, put off until the others are on their way. */
  record Due(Call call, ShardRequest request) implements Event {}

  private final NodeLink node;
  private final List<NeededRange> needs;
  private final boolean delegated;
  private final Inbox events;
  private final Pipe pipe;
  private final long startNanos;
  private volatile long endNanos;
  private volatile long busyNanos;
  private volatile long heldNanos;
  private volatile boolean answered;
  private long progressNanos;
  private boolean isLong;
  private long workNanos;
  private boolean timed;
  private long number;
  private boolean overdue;

  Call(NodeLink node, List<NeededRange> needs, boolean delegated, Inbox events, long now) {
    this.startNanos = now;
    this.progressNanos = now;
    this.node = node;
    this.needs = needs;
    this.delegated = delegated;
    this.events = events;
    this.pipe = delegated ? node.sumPipe() : node.shardPipe();
  }

  void start(RangeWork errand, String user, int window) {
    ShardRequest work = errand.work();
    var request = work.toBuilder().setUser(user).setWindow(window);
    for (NeededRange need : needs) {
      need.sentIn(this);
      request.addRanges(need.rest());
    }
    workNanos = work.getRangeNanos() * needs.size();
    // Only a light call says how busy its node is; a heavy one's estimate is too rough.
    timed = !delegated && workNanos <= ShardService.HEAVY_NANOS && !errand.streams();
    if (timed && node.isOwn()) {
      events.add(new Due(this, request.build()));
    } else {
      number = pipe.start(this, request.build());
    }
  }

  void startOwn(ShardRequest request) {
    List<ShardAnswer> answers = node.readAtOnce(request);
    answers.forEach(this::answered);
    if (answers.isEmpty()) {
      number = pipe.start(this, request);
    }
  }

  /** Lets the node send one more batch of rows. Until then it waits, which is the back-pressure. */
  void readOn() {
    pipe.makeRoom(number);
  }

  void cancel(long now) {
    noteDelay(now);
    pipe.cancel(number);
  }

  /** For a call that has ended, or that its query no longer waits for. */
  void noteDelay(long now) {
    if (answered && timed && !isLong) {
      node.delayed(endNanos - startNanos - busyNanos, now);
    } else if (!answered
        && !delegated
        && !isLong
        && (overdue || timed)
        && now - startNanos > workNanos) {
      // It would have taken longer still, so it can only count against its node.
      node.peer().delayed(Math.max(now - startNanos - workNanos, node.delayNanos(now)), now);
    }
  }

  /** What its node's answer says that the work took, with the way there and back. */
  long neededNanos() {
    return busyNanos + (node.isOwn() ? 0 : node.peer().roundTripNanos());
  }

  /** Whether its node has reported that it is at work on it, and has been for long. */
  boolean isLong() {
    return isLong;
  }

  /** Takes each of its replies. */
  void progressed(ShardReply reply, long now) {
    progressNanos = now;
    isLong |= reply.getSpentNanos() > 0;
    if (reply.getSlowness() > 0) {
      node.ranAt(reply.getSlowness(), now);
    }
  }

  /** The time since its last reply, or its start. */
  long quietNanos(long now) {
    return now - progressNanos;
  }

  /** The CPU time that it is expected to take. */
  long workNanos() {
    return workNanos;
  }

  NodeLink node() {
    return node;
  }

  List<NeededRange> needs() {
    return needs;
  }

  /** Whether the node was asked to gather the ranges from their replicas, not to read them. */
  boolean delegated() {
    return delegated;
  }

  long startNanos() {
    return startNanos;
  }

  boolean overNanos(long age, long now) {
    return now - startNanos > age;
  }

  /** Whether its ranges should be asked of other replicas as well. */
  boolean overdue() {
    return overdue;
  }

  void markOverdue() {
    overdue = true;
  }

  /** For the log, in milliseconds since its step began. */
  String describe(long stepNanos) {
    return "%s%s ranges=%d sent=%d"
            .formatted(
                delegated ? "sum@" : node.isOwn() ? "own@" : "",
                node.peer().name(),
                needs.size(),
                (startNanos - stepNanos) / MILLI)
        + (answered
            ? " back=%d held=%d busy=%d"
                .formatted((endNanos - stepNanos) / MILLI, heldNanos / MILLI, busyNanos / MILLI)
            : node.connected() ? " unanswered" : " unconnected");
  }

  void answered(ShardAnswer answer) {
    if (!answer.getErrorCode().isEmpty()) {
      var code = ErrorCode.valueOf(answer.getErrorCode());
      failed(new SeqshardException(code, answer.getErrorMessage()));
      return;
    }
    if (answer.getEnd()) {
      endNanos = node.network().clock().nanos();
      busyNanos = answer.getBusyNanos();
      heldNanos = answer.getHeldNanos();
      answered = true;
    }
    ShardReply reply = answer.getReply();
    var replied =
        new Replied(
            this, reply, reply.getCandidates().size() + RowCodec.heapBytes(reply.getRows()));
    if (!answer.getEnd()) {
      events.add(replied);
      return;
    }
    events.addEnd(replied, reply.getOverflow() || reply.getRangesCount() < needs.size());
  }

  void failed(SeqshardException error) {
    events.add(new Ended(this, error));
  }
}
