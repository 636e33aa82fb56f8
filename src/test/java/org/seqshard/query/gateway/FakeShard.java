package org.seqshard.query.gateway;

import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.shard.Conversation;
import org.seqshard.query.shard.Replies;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardGrpc;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** A node that speaks the shard protocol with empty answers, and fails in one chosen way. */
final class FakeShard extends ShardGrpc.ShardImplBase implements AutoCloseable {
  static final int PARTS = 5;

  enum Manner {
    HEALTHY,
    /** Knows no set of files until it is told the names. */
    FORGETFUL,
    /** Lacks the files. */
    EMPTY,
    /** Turns every request away. */
    OVERLOADED,
    /** Fails after two replies. */
    BREAKS,
    /** Answers nothing, pings included. */
    PAUSED,
    /** Has stopped listening. */
    DEAD
  }

  private final Manner manner;
  private final RpcServer server;
  private final String name;

  FakeShard(Manner manner, Security security) {
    this.manner = manner;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    this.server = RpcServer.start(address, security, List.of(this));
    this.name = "127.0.0.1:" + server.port();
    if (manner == Manner.DEAD) {
      server.close();
    }
  }

  String name() {
    return name;
  }

  @Override
  public StreamObserver<ShardAsk> read(StreamObserver<ShardAnswer> answers) {
    return manner == Manner.PAUSED
        ? new Deaf()
        : new Conversation(
            answers,
            Rumours.NONE,
            (request, replies) -> replies.serve(Runnable::run, () -> read(request, replies)));
  }

  private static final class Deaf implements StreamObserver<ShardAsk> {
    @Override
    public void onNext(ShardAsk ask) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }

  private ShardReply read(ShardRequest request, Replies replies) {
    if (manner == Manner.OVERLOADED) {
      throw new SeqshardException(ErrorCode.OVERLOADED, "busy");
    }
    List<Integer> ids = request.getRangesList().stream().map(RangeRead::getRange).toList();
    List<ShardReply> answer;
    if (manner == Manner.EMPTY) {
      answer = List.of(ShardReply.newBuilder().addAllRefused(ids).build());
    } else if (manner == Manner.FORGETFUL
        && request.getRangesList().stream().anyMatch(read -> read.getFilesCount() == 0)) {
      answer = List.of(ShardReply.newBuilder().addAllUnknown(ids).build());
    } else if (request.getScan().getCombine()) {
      answer = List.of(ShardReply.newBuilder().addAllRanges(ids).build());
    } else {
      answer = request.getRangesList().stream().flatMap(read -> parts(read).stream()).toList();
    }
    if (manner == Manner.BREAKS) {
      answer.stream().limit(Math.min(2, answer.size() - 1)).forEach(replies::send);
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "broken");
    }
    answer.forEach(replies::send);
    return ShardReply.getDefaultInstance();
  }

  private static List<ShardReply> parts(RangeRead read) {
    return IntStream.range(read.getSkipParts(), PARTS)
        .mapToObj(
            part ->
                ShardReply.newBuilder()
                    .addRanges(read.getRange())
                    .setPart(part)
                    .setMore(part < PARTS - 1)
                    .build())
        .toList();
  }

  @Override
  public void close() {
    server.close();
  }
}
