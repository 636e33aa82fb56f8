package org.seqshard.query.gateway;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.seqshard.query.shard.ShardService;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardRequest;

/** The gateway's own node, which it calls with no socket. Thread-safe. */
final class OwnShard implements Pipe.Opener {
  /**
   * A query that hands its read to a shard thread can ask another replica if the disk hangs. So a
   * node hands over all that it can spare the wake-ups for. See journal/census-cpu.md.
   */
  private static final double HANDED_OVER_A_SECOND = 50;

  private final RateLimiter handedOver = RateLimiter.create(HANDED_OVER_A_SECOND);
  private final ShardService shard;

  OwnShard(ShardService shard) {
    this.shard = shard;
  }

  @Override
  public StreamObserver<ShardAsk> apply(StreamObserver<ShardAnswer> answers) {
    return shard.read(answers);
  }

  @Override
  public List<ShardAnswer> readAtOnce(ShardRequest request) {
    return handedOver.tryAcquire() ? List.of() : shard.readAtOnce(request);
  }
}
