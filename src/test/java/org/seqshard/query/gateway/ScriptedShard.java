package org.seqshard.query.gateway;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.seqshard.common.ErrorCode;
import org.seqshard.wire.PackedColumn;
import org.seqshard.wire.PackedNumbers;
import org.seqshard.wire.PackedRows;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardGrpc;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** A simulated node that answers pings, and does with each request what a test says. */
final class ScriptedShard extends ShardGrpc.ShardImplBase {
  static final int PARTS = 20;
  static final int PART_BYTES = 1 << 20;

  private static final PackedRows ROWS =
      PackedRows.newBuilder()
          .setRows(1)
          .addColumns(
              PackedColumn.newBuilder()
                  .setNumbers(
                      PackedNumbers.newBuilder()
                          .setOffsets(ByteString.copyFrom(new byte[PART_BYTES]))))
          .build();

  final Map<Long, Served> open = new HashMap<>();
  final List<ShardRequest> requests = new ArrayList<>();
  Consumer<Served> script;

  ScriptedShard(Consumer<Served> script) {
    this.script = script;
  }

  /** One call. */
  final class Served {
    private final long call;
    private final ShardRequest request;
    private final StreamObserver<ShardAnswer> out;
    private int part;

    private Served(ShardAsk ask, StreamObserver<ShardAnswer> out) {
      this.call = ask.getCall();
      this.request = ask.getRequest();
      this.out = out;
      this.part = request.getRanges(0).getSkipParts();
    }

    void count() {
      count(ShardReply.newBuilder());
    }

    void countManyGroups() {
      count(ShardReply.newBuilder().setRows(ROWS));
    }

    private void count(ShardReply.Builder reply) {
      var ranges = request.getRangesList().stream().map(RangeRead::getRange).toList();
      send(ShardAnswer.newBuilder().setEnd(true).setReply(reply.addAllRanges(ranges)));
    }

    void fail(ErrorCode code) {
      send(ShardAnswer.newBuilder().setEnd(true).setErrorCode(code.name()));
    }

    void report(long spentNanos, float slowness) {
      send(
          ShardAnswer.newBuilder()
              .setReply(ShardReply.newBuilder().setSpentNanos(spentNanos).setSlowness(slowness)));
    }

    /** Of its first range, as fast as the window allows. */
    void list() {
      for (int room = request.getWindow(); room > 0; room--) {
        sendPart();
      }
    }

    private void sendPart() {
      var reply = ShardReply.newBuilder().addRanges(request.getRanges(0).getRange()).setRows(ROWS);
      reply.setPart(part++).setMore(part < PARTS);
      send(ShardAnswer.newBuilder().setEnd(part == PARTS).setReply(reply));
    }

    private void send(ShardAnswer.Builder answer) {
      if (open.containsKey(call)) {
        if (answer.getEnd()) {
          open.remove(call);
        }
        out.onNext(answer.setCall(call).build());
      }
    }
  }

  @Override
  public StreamObserver<ShardAsk> read(StreamObserver<ShardAnswer> answers) {
    return new StreamObserver<>() {
      @Override
      public void onNext(ShardAsk ask) {
        Served known = open.get(ask.getCall());
        if (ask.getCall() == 0) {
          answers.onNext(ShardAnswer.getDefaultInstance());
        } else if (ask.hasRequest()) {
          var served = new Served(ask, answers);
          requests.add(ask.getRequest());
          open.put(ask.getCall(), served);
          script.accept(served);
        } else if (ask.getCancel()) {
          open.remove(ask.getCall());
        } else if (known != null) {
          known.sendPart();
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }
}
