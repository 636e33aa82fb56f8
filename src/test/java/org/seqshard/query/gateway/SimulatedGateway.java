package org.seqshard.query.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.shard.Conversation;
import org.seqshard.query.shard.Replies;
import org.seqshard.simulation.Machine;
import org.seqshard.wire.PartialSumGrpc;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** A node's scatters and its shard, with no index behind them. */
public final class SimulatedGateway {
  public static final double CALL_NANOS = ScanRunner.CALL_NANOS;

  private final Machine machine;
  private final Predicate<String> isUp;
  private final NodeLink.Shared shared;
  private final SimulatedShard shard;
  private final ConnectAhead connectAhead;
  private final Map<String, NodeLink> links = new HashMap<>();
  private List<Route> routes = List.of();

  public SimulatedGateway(Machine machine, Predicate<String> isUp) {
    this.machine = machine;
    this.isUp = isUp;
    this.shared = new NodeLink.Shared(machine);
    this.shard = new SimulatedShard(machine);
    this.connectAhead = new ConnectAhead(machine);
    machine.serve(shard);
    machine.serve(new Delegate());
  }

  /** An inner node of the merge tree. */
  private final class Delegate extends PartialSumGrpc.PartialSumImplBase {
    @Override
    public StreamObserver<ShardAsk> gather(StreamObserver<ShardAnswer> answers) {
      return new Conversation(answers, Rumours.NONE, this::sum);
    }

    private void sum(ShardRequest request, Replies replies) {
      List<Integer> ranges = request.getRangesList().stream().map(RangeRead::getRange).toList();
      var reply = ShardReply.newBuilder();
      replies.serve(
          end ->
              scatter(
                  ranges,
                  request.toBuilder().clearRanges().build(),
                  context(Integer.MAX_VALUE, replies.cancellation(), _ -> {}),
                  () -> {
                    reply.addAllRanges(ranges);
                    end.run();
                  },
                  _ -> end.run()),
          reply::build);
    }
  }

  /** For each range, its replicas in this gateway's order. */
  public void route(List<List<String>> replicas) {
    routes =
        IntStream.range(0, replicas.size())
            .mapToObj(
                id ->
                    new Route(
                        Range.newBuilder().setId(id).build(),
                        id,
                        replicas.get(id).stream().map(this::link).toList()))
            .toList();
    connectAhead.to(routes);
  }

  private NodeLink link(String node) {
    return links.computeIfAbsent(
        node,
        _ ->
            new NodeLink(
                node,
                shared,
                () -> isUp.test(node),
                node.equals(machine.name()) ? shard::read : null));
  }

  /** Has the ranges read, and fails the test unless each is then in exactly one reply. */
  public void scatter(
      List<Integer> ranges,
      long rangeNanos,
      Account account,
      Runnable then,
      Consumer<SeqshardException> failed) {
    var context = context(Gateway.MAX_FAN_OUT, new Cancellation(), account);
    // With no work it is a roll call.
    boolean counts = rangeNanos > 0;
    var work = ShardRequest.newBuilder().setScan(ScanWork.newBuilder().setCombine(counts));
    work.setRangeNanos(rangeNanos).setWide(counts && ranges.size() == routes.size());
    try {
      if (new RangeWork(work.build(), List.of()).meetsCrowd(machine)) {
        account.crowded();
      }
    } catch (SeqshardException refusal) {
      failed.accept(refusal);
      return;
    }
    scatter(ranges, work.build(), context, then, failed);
  }

  private void scatter(
      List<Integer> ranges,
      ShardRequest request,
      Scatter.Context context,
      Runnable then,
      Consumer<SeqshardException> failed) {
    var work =
        new RangeWork(request, ranges.stream().map(routes::get).map(NeededRange::whole).toList());
    new Run(new Scatter(work, context), ranges, then, failed).step();
  }

  private Scatter.Context context(int maxFanOut, Cancellation cancellation, Account account) {
    return new Scatter.Context(
        shared,
        maxFanOut,
        cancellation,
        account,
        missing -> new SeqshardException(ErrorCode.RANGES_UNAVAILABLE, missing.size() + " ranges"));
  }

  /** Does for a scatter what its query's thread would. */
  private final class Run {
    private final Scatter scatter;
    private final List<Integer> wanted;
    private final Runnable then;
    private final Consumer<SeqshardException> failed;
    private final List<Integer> read = new ArrayList<>();
    private boolean woken;
    private boolean ended;
    private long alarmNanos = machine.nanos();

    Run(Scatter scatter, List<Integer> wanted, Runnable then, Consumer<SeqshardException> failed) {
      this.scatter = scatter;
      this.wanted = wanted;
      this.then = then;
      this.failed = failed;
      scatter.events().onEvent(this::wake);
    }

    private void wake() {
      if (!woken) {
        woken = true;
        machine.compute(0, this::step);
      }
    }

    void step() {
      woken = false;
      if (ended) {
        return;
      }
      try {
        for (ShardReply reply = scatter.poll(); reply != null; reply = scatter.poll()) {
          read.addAll(reply.getRangesList());
        }
      } catch (SeqshardException e) {
        end(() -> failed.accept(e));
        return;
      }
      long due = machine.nanos() + scatter.waitNanos();
      if (scatter.isDone()) {
        assertEquals(wanted.stream().sorted().toList(), read.stream().sorted().toList());
        end(then);
      } else if (due != alarmNanos) {
        alarmNanos = due;
        machine.after(scatter.waitNanos(), this::step);
      }
    }

    private void end(Runnable outcome) {
      ended = true;
      scatter.close();
      outcome.run();
    }
  }
}
