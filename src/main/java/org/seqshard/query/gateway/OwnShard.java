package org.seqshard.query.gateway;

import io.grpc.stub.StreamObserver;
import java.util.List;
import org.seqshard.query.shard.ShardService;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardRequest;

/** The gateway's own node, which it calls with no socket. */
record OwnShard(ShardService shard) implements Pipe.Opener {
  @Override
  public StreamObserver<ShardAsk> apply(StreamObserver<ShardAnswer> answers) {
    return shard.read(answers);
  }

  @Override
  public List<ShardAnswer> readAtOnce(ShardRequest request) {
    return shard.readAtOnce(request);
  }
}
