package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.ActivityGrpc;
import org.seqshard.wire.ActivityReport;
import org.seqshard.wire.ActivityRequest;

class StalledHandshakeTest {
  private static final ActivityReport REPORT = ActivityReport.getDefaultInstance();

  private static final class Reporter extends ActivityGrpc.ActivityImplBase {
    @Override
    public void report(ActivityRequest request, StreamObserver<ActivityReport> reply) {
      reply.onNext(REPORT);
      reply.onCompleted();
    }
  }

  @Test
  void callReachesANodeThatLostPowerWhileItWasBeingConnectedTo() throws Exception {
    var security = new Security("s".repeat(32));
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var peers = new Peers(security, Duration.ofMillis(500))) {
      Future<ActivityReport> reply;
      Socket silent;
      int port;
      try (var dying = new ServerSocket(0, 1, loopback)) {
        port = dying.getLocalPort();
        reply =
            ActivityGrpc.newFutureStub(peers.channel("127.0.0.1:" + port))
                .withWaitForReady()
                .report(ActivityRequest.getDefaultInstance());
        silent = dying.accept();
      }

      try (silent;
          var _ =
              RpcServer.start(
                  new InetSocketAddress(loopback, port), security, List.of(new Reporter()))) {
        assertEquals(REPORT, reply.get(1, MINUTES));
      }
    }
  }
}
