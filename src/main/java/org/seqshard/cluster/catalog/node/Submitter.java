package org.seqshard.cluster.catalog.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogVoterGrpc;
import org.seqshard.wire.Command;
import org.seqshard.wire.ForwardRequest;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.JoinRequest;
import org.seqshard.wire.Receipt;

/** Gets a command to the leader, wherever that is, and its result into this node's state. */
final class Submitter {
  private static final Duration PROMPT_EVERY = Duration.ofMillis(50);
  private static final long SLOWEST_BYTES_PER_MILLI = 1_000;

  private final String self;
  private final History history;
  private final Follower follower;
  private final Watch watch;
  private final Peers peers;
  private final BooleanSupplier stopped;

  Submitter(
      String self,
      History history,
      Follower follower,
      Watch watch,
      Peers peers,
      BooleanSupplier stopped) {
    this.self = self;
    this.history = history;
    this.follower = follower;
    this.watch = watch;
    this.peers = peers;
    this.stopped = stopped;
  }

  Outcome submit(Command.Builder command) {
    checkArgument(command.getChangeCase() != Command.ChangeCase.CHANGE_NOT_SET, "empty command");
    int bytes = command.build().getSerializedSize();
    if (bytes > Seat.MAX_COMMAND_BYTES) {
      return new Outcome.Refused(
          ErrorCode.TOO_LARGE,
          "The change takes %d bytes to describe, and the limit is %d. Make it in smaller steps."
              .formatted(bytes, Seat.MAX_COMMAND_BYTES));
    }
    try {
      // Once the command is sent, a node without a majority can only say that it does not know.
      awaitShown(0, Timing.CALL);
    } catch (SeqshardException e) {
      return new Outcome.Refused(e.code(), e.getMessage());
    }
    try {
      Receipt receipt = send(command);
      if (!receipt.getRefusalCode().isEmpty()) {
        return new Outcome.Refused(
            ErrorCode.valueOf(receipt.getRefusalCode()), receipt.getRefusal());
      }
      awaitShown(receipt.getEpoch(), Timing.LONG_CALL);
      return new Outcome.Done(receipt.getIndex(), receipt.getVersion());
    } catch (SeqshardException e) {
      return new Outcome.Unknown(
          "The change may or may not have been made; repeat it to settle that. " + e.getMessage());
    }
  }

  private void awaitShown(long epoch, Duration patience) {
    var backoff = new Backoff();
    while (true) {
      try {
        watch.hold(epoch).close();
        return;
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.NO_QUORUM || isOver(backoff, patience)) {
          throw e;
        }
        backoff.pause();
      }
    }
  }

  private boolean isOver(Backoff backoff, Duration patience) {
    return stopped.getAsBoolean() || backoff.isPast(patience);
  }

  /** Every try carries the same id. Throws if no try was answered. */
  Receipt send(Command.Builder draft) {
    watch.hearing().reports().date(draft, history.current(), peers.clock().rawNanos());
    Command command = draft.setId(Ids.draw()).build();
    long transferMillis = command.getSerializedSize() / SLOWEST_BYTES_PER_MILLI;
    var backoff = new Backoff();
    while (true) {
      String trouble = "";
      for (Route route : routes()) {
        String target = route.node();
        Duration timeout = backoff.timeout().plusMillis(transferMillis);
        try {
          return fetched(
              target,
              route.relayed()
                  ? askRelay(target, command, timeout)
                  : askVoter(target, command, timeout));
        } catch (SeqshardException e) {
          trouble = e.getMessage();
        }
      }
      if (isOver(backoff, Timing.LONG_CALL)) {
        throw new SeqshardException(
            ErrorCode.NO_QUORUM, "The catalog has no leader within reach. " + trouble);
      }
      backoff.pause();
    }
  }

  private record Route(String node, boolean relayed) {}

  /**
   * A node without relays asks the voters. If one is silent to it, it may be the leader behind a
   * cut link, so another is then asked to pass the command on.
   */
  private List<Route> routes() {
    List<String> relays = watch.relays(history.current());
    if (!relays.isEmpty()) {
      return relays.stream().map(relay -> new Route(relay, true)).toList();
    }
    List<String> heard = new ArrayList<>(voters());
    List<String> silent =
        heard.stream()
            .filter(voter -> peers.health().of(voter).isSilent(peers.clock().nanos()))
            .toList();
    heard.removeAll(silent);
    List<Route> routes = new ArrayList<>();
    heard.forEach(voter -> routes.add(new Route(voter, false)));
    if (!silent.isEmpty()) {
      // Not this node, which would only try the cut link again.
      heard.stream()
          .filter(voter -> !voter.equals(self))
          .limit(1)
          .forEach(voter -> routes.add(new Route(voter, true)));
    }
    silent.forEach(voter -> routes.add(new Route(voter, false)));
    return routes;
  }

  private CompletableFuture<Receipt> askVoter(String voter, Command command, Duration timeout) {
    var stub = CatalogVoterGrpc.newStub(peers.channel(voter)).withDeadlineAfter(timeout);
    return Calls.ask(voter, reply -> stub.submit(command, reply));
  }

  /**
   * After a load every node may have a command, and the leader would make a handshake with each.
   */
  private CompletableFuture<Receipt> askRelay(String relay, Command command, Duration timeout) {
    var request = ForwardRequest.newBuilder().setCommand(command);
    var stub = CatalogPeerGrpc.newStub(peers.channel(relay)).withDeadlineAfter(timeout);
    return Calls.ask(relay, reply -> stub.forward(request.build(), reply));
  }

  /** One try with another node's command, whose result that node will fetch from this one. */
  CompletableFuture<Receipt> forward(Command command) {
    String leader = watch.hearing().leader().orElse(history.current().voters().getFirst());
    return askVoter(leader, command, Timing.LONG_CALL)
        .thenApply(
            receipt -> {
              follower.heard(leader, receipt.getIndex());
              watch.hurryTo(receipt.getIndex());
              return receipt;
            });
  }

  /**
   * Hands a join to a node that this one is in touch with anyway, to be sent with others. False if
   * this node is to send it itself, and throws if its relays did not get it through.
   */
  boolean handOver(JoinNode join) {
    CatalogState state = history.current();
    boolean member = state.nodes().containsKey(join.getNode().getName());
    List<String> helpers = member ? watch.relays(state) : follower.lastSource().stream().toList();
    var request = JoinRequest.newBuilder().setJoin(join).build();
    for (String helper : helpers) {
      var stub = CatalogPeerGrpc.newStub(peers.channel(helper)).withDeadlineAfter(Timing.LOST);
      try {
        fetched(helper, Calls.ask(helper, reply -> stub.join(request, reply)));
        return true;
      } catch (SeqshardException e) {
        if (member && helper.equals(helpers.getLast())) {
          throw e;
        }
      }
    }
    return false;
  }

  /** The node's answer, once this node has the state that it speaks of. */
  private Receipt fetched(String node, CompletableFuture<Receipt> answer) {
    Receipt receipt = Calls.await(answer);
    awaitIndex(receipt.getIndex(), () -> follower.heard(node, receipt.getIndex()));
    return receipt;
  }

  /** The last known leader first. A voter that is down would only cost a timeout. */
  private List<String> voters() {
    CatalogState state = history.current();
    Predicate<String> up = node -> watch.hearing().isUp(node, state);
    List<String> all =
        Stream.concat(watch.hearing().leader().stream(), state.voters().stream())
            .distinct()
            .toList();
    return watch.holds().isReady() ? all.stream().filter(up).toList() : all;
  }

  /** The action, run now and then, is to get the changes on their way. */
  void awaitIndex(long index, Runnable prompt) {
    var backoff = new Backoff();
    while (history.index() < index) {
      if (isOver(backoff, Timing.LONG_CALL)) {
        throw new SeqshardException(
            ErrorCode.NO_QUORUM, "This node cannot fetch the catalog. " + follower.lastFailure());
      }
      prompt.run();
      history.reach(index).completeOnTimeout(false, PROMPT_EVERY.toMillis(), MILLISECONDS).join();
    }
  }
}
