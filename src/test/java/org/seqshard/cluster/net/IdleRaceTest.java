package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.ActivityGrpc;
import org.seqshard.wire.ActivityReport;
import org.seqshard.wire.ActivityRequest;

class IdleRaceTest {
  @Test
  void callsThatRaceAReconnectionFailAsUnavailable() throws Exception {
    try (var peers = new Peers(new Security("s".repeat(32)));
        var notListening = new Socket()) {
      notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var channel = (ManagedChannel) peers.channel("127.0.0.1:" + notListening.getLocalPort());
      var stub = ActivityGrpc.newBlockingStub(channel);

      IntStream.range(0, 100_000)
          .parallel()
          .forEach(
              call -> {
                if (call % 20 == 0) {
                  channel.enterIdle();
                }
                var failure =
                    assertThrows(
                        StatusRuntimeException.class,
                        () -> stub.report(ActivityRequest.getDefaultInstance()));
                assertEquals(Status.Code.UNAVAILABLE, failure.getStatus().getCode());
              });
    }
  }

  /** Such a call cannot be told from one that gRPC has queued and forgotten. */
  @Test
  void idleChannelWithAnUnansweredCallIsWoken() throws Exception {
    var security = new Security("s".repeat(32));
    var arrived = new CountDownLatch(1);
    var silent =
        new ActivityGrpc.ActivityImplBase() {
          @Override
          public void report(ActivityRequest request, StreamObserver<ActivityReport> reply) {
            arrived.countDown();
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = RpcServer.start(address, security, List.of(silent));
        var peers = new Peers(security)) {
      var channel = (ManagedChannel) peers.channel("127.0.0.1:" + server.port());
      var _ = ActivityGrpc.newFutureStub(channel).report(ActivityRequest.getDefaultInstance());
      arrived.await();

      var woken = new CountDownLatch(1);
      channel.notifyWhenStateChanged(
          ConnectivityState.READY,
          () -> channel.notifyWhenStateChanged(ConnectivityState.IDLE, woken::countDown));
      channel.enterIdle();
      assertTrue(woken.await(1, TimeUnit.MINUTES));
    }
  }
}
