package org.seqshard.net;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.seqshard.common.Patience;

/** For a restart within one process: a closed server keeps its port until Netty next selects. */
public final class ReleasedPort {
  private ReleasedPort() {}

  public static InetSocketAddress await(int port) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    assertTrue(Patience.await(Duration.ofSeconds(10), () -> isFree(address)), "port " + port);
    return address;
  }

  private static boolean isFree(InetSocketAddress address) {
    try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
