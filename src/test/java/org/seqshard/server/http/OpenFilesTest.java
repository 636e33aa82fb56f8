package org.seqshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.Closer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a port in a process of its own, which may open few files. */
class OpenFilesTest {
  private static final int FILES = 512;

  /** Prints its port, and serves until its input ends. */
  static final class Server {
    private Server() {}

    static void main(String[] args) throws IOException {
      try (var service =
          new HttpService(
              new HttpService.Port(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null),
              List.of(Route.get("/", Access.ANYONE, exchange -> exchange.sendJson(List.of()))),
              _ -> Caller.ANYONE,
              Path.of(args[0]),
              new SimpleMeterRegistry())) {
        service.open();
        System.out.println(service.port());
        var _ = System.in.readAllBytes();
      }
    }
  }

  @Test
  void moreClientsThanFilesAreAllServedInTurn(@TempDir Path folder) throws IOException {
    Process server =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n " + FILES + " && exec \"$@\"",
                "-",
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName(),
                folder.resolve("audit.log").toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (var clients = Closer.create()) {
      int port = Integer.parseInt(server.inputReader(UTF_8).readLine());
      List<Socket> sockets = new ArrayList<>();
      while (sockets.size() < FILES + 50) {
        sockets.add(clients.register(new Socket(InetAddress.getLoopbackAddress(), port)));
      }
      for (Socket socket : sockets) {
        socket
            .getOutputStream()
            .write("GET / HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
        String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
        assertTrue(reply.startsWith("HTTP/1.1 200"), reply);
      }
    } finally {
      server.destroyForcibly();
    }
  }
}
