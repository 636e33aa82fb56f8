package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.ActivityGrpc;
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
}
