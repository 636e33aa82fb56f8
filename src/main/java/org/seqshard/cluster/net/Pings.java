package org.seqshard.cluster.net;

import io.grpc.stub.StreamObserver;
import org.seqshard.wire.PresenceGrpc;
import org.seqshard.wire.Sign;

/**
 * Answers pings on the network thread, which tells a busy node from one that is paused or cut off.
 */
public final class Pings extends PresenceGrpc.PresenceImplBase {
  @Override
  public void ping(Sign ping, StreamObserver<Sign> reply) {
    Calls.answerNow(reply, () -> ping);
  }
}
