package org.seqshard.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.helidon.common.tls.Tls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Authority;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.Patience;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

@Timeout(120)
class HandshakeFloodTest {
  private static final int CLIENTS = 16 * Runtime.getRuntime().availableProcessors();

  private final Authority authority = new Security("s".repeat(32)).authority();
  private final SlowRandom random = new SlowRandom();
  @TempDir Path folder;

  /** Each handshake draws from this, which so makes it slow and counts those under way. */
  @SuppressWarnings("serial")
  private static final class SlowRandom extends SecureRandom {
    final Set<Thread> seen = ConcurrentHashMap.newKeySet();
    final AtomicInteger underWay = new AtomicInteger();
    final AtomicInteger most = new AtomicInteger();
    final AtomicBoolean holdsNext = new AtomicBoolean();
    final AtomicBoolean holdsAll = new AtomicBoolean();
    final CountDownLatch released = new CountDownLatch(1);

    @Override
    public void nextBytes(byte[] bytes) {
      if (Thread.currentThread().isVirtual() && seen.add(Thread.currentThread())) {
        if (holdsNext.getAndSet(false) || holdsAll.get()) {
          Uninterruptibles.awaitUninterruptibly(released);
        }
        most.accumulateAndGet(underWay.incrementAndGet(), Math::max);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
        underWay.decrementAndGet();
      }
      super.nextBytes(bytes);
    }
  }

  private Tls tls() {
    var identity = authority.issue(List.of("127.0.0.1"), Instant.now());
    return Tls.builder()
        .privateKey(identity.key())
        .privateKeyCertChain(identity.chain())
        .secureRandom(random)
        .build();
  }

  private HttpService open() {
    var service =
        new HttpService(
            new HttpService.Port(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), this::tls),
            List.of(
                Route.get("/health", Access.ANYONE, exchange -> exchange.sendJson(1)),
                Route.post(
                    "/count",
                    Access.ANYONE,
                    exchange ->
                        exchange.sendJson(exchange.bodyStream(1 << 20).readAllBytes().length))),
            _ -> Caller.ANYONE,
            folder.resolve("audit.log"),
            new SimpleMeterRegistry());
    service.open();
    return service;
  }

  private void assertServesANewClient(HttpService service) throws IOException {
    assertAnswers(1, service, Call.get("/health"));
  }

  private void assertAnswers(int expected, HttpService service, Call call) throws IOException {
    Path ca = Files.writeString(folder.resolve("ca.pem"), authority.certificatePem());
    try (var client =
        new Client(List.of(URI.create("https://127.0.0.1:" + service.port())), "token", ca)) {
      assertEquals(expected, client.send(call).json(Integer.class));
    }
  }

  private static byte[] hello() throws IOException, NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    var hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    return Arrays.copyOf(hello.array(), hello.position());
  }

  private static List<Socket> flood(HttpService service, byte[] first, Closer closer)
      throws IOException {
    List<Socket> sockets = new ArrayList<>();
    while (sockets.size() < CLIENTS) {
      sockets.add(closer.register(new Socket(InetAddress.getLoopbackAddress(), service.port())));
      sockets.getLast().getOutputStream().write(first);
    }
    return sockets;
  }

  @Test
  void burstOfHandshakesIsComputedAFewAtATime() throws IOException, NoSuchAlgorithmException {
    try (var service = open();
        var closer = Closer.create()) {
      assertServesANewClient(service);

      for (Socket socket : flood(service, hello(), closer)) {
        assertEquals(22, socket.getInputStream().read(), "a handshake's record");
      }

      assertTrue(random.most.get() <= CLIENTS / 2, random.most + " at once");
      assertServesANewClient(service);
    }
  }

  @Test
  void clientWhoseHandshakeIsCrowdedOutConnectsAgainToAHealthyNode() throws IOException {
    try (var service = open()) {
      assertServesANewClient(service);
      random.holdsNext.set(true);

      assertServesANewClient(service);
    } finally {
      random.released.countDown();
    }
  }

  @Test
  void uploadWhoseHandshakeIsCrowdedOutIsSentWhole() throws IOException {
    try (var service = open()) {
      assertServesANewClient(service);
      random.holdsNext.set(true);
      var once = new ByteArrayInputStream(new byte[100_000]);

      assertAnswers(
          100_000, service, new Call("POST", "/count", BodyPublishers.ofInputStream(() -> once)));
    } finally {
      random.released.countDown();
    }
  }

  @Test
  void clientOutlastsACrowdThatBuriesItsHealthChecksToo() throws IOException {
    try (var service = open()) {
      assertServesANewClient(service);
      random.holdsAll.set(true);
      CompletableFuture.delayedExecutor(7, TimeUnit.SECONDS).execute(random.released::countDown);

      assertServesANewClient(service);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedHandshakeGivesUpItsPlaceBeforeItsTurn(boolean resets)
      throws IOException, NoSuchAlgorithmException {
    InetAddress address = InetAddress.getLoopbackAddress();
    var turns = new HandshakeTurns(0);
    var gate = new HandshakeGate(tls().sslContext().getSocketFactory(), turns);
    try (var closer = Closer.create()) {
      var port =
          closer.register(ServerSocketChannel.open().bind(new InetSocketAddress(address, 0)));
      Socket client = closer.register(new Socket(address, port.socket().getLocalPort()));
      Socket accepted = closer.register(port.accept()).socket();
      client.getOutputStream().write(hello());
      var handshake = new FutureTask<>(() -> gate.createSocket(accepted, null, true));
      Thread waiter = Thread.ofPlatform().daemon().start(handshake);
      assertTrue(
          Patience.await(Duration.ofMinutes(1), () -> LockSupport.getBlocker(waiter) != null));

      client.setSoLinger(resets, 0);
      client.close();

      var ended = assertThrows(ExecutionException.class, () -> handshake.get(1, TimeUnit.MINUTES));
      assertInstanceOf(IOException.class, ended.getCause());
    }
    var next = turns.ask(address);
    turns.pass();
    assertTrue(next.isDone());
    turns.pass();
    assertTrue(turns.ask(address).isDone(), "a turn went to the one that had left");
  }

  @Test
  void turnThatComesAsItsClientLeavesIsPassedOn() {
    InetAddress address = InetAddress.getLoopbackAddress();
    var turns = new HandshakeTurns(1);
    var first = turns.ask(address);
    var second = turns.ask(address);

    turns.giveUp(address, first);

    assertTrue(second.isDone());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\26", "GET / HTTP/1.1\r\n\r\n"})
  void clientsThatStallOrSpeakNoTlsKeepNobodyOut(String first) throws IOException {
    try (var service = open();
        var closer = Closer.create()) {
      var _ = flood(service, first.getBytes(US_ASCII), closer);

      assertServesANewClient(service);
    }
  }

  @Test
  void addressesTakeTurnsAndEachSendsItsNewestFirst() {
    var turns = new HandshakeTurns(1);
    List<String> order = new ArrayList<>();
    for (String name : List.of("a1", "a2", "a3", "b1", "a4", "c1", "a5")) {
      InetAddress client = InetAddresses.fromInteger(name.charAt(0));
      var _ = turns.ask(client).thenRun(() -> order.add(name));
    }
    assertEquals(List.of("a1"), order);

    for (int turn = 0; turn < 7; turn++) {
      turns.pass();
    }

    assertEquals(List.of("a1", "a5", "b1", "c1", "a4", "a3", "a2"), order);
  }

  @Test
  void connectionIsNotBuriedByAFloodFromItsOwnAddress() {
    var turns = new HandshakeTurns(0);
    var first = turns.ask(InetAddress.getLoopbackAddress());
    for (int later = 0; later < 1000; later++) {
      var _ = turns.ask(InetAddress.getLoopbackAddress());
    }

    for (int turn = 0; turn < 100; turn++) {
      turns.pass();
    }

    assertTrue(first.isDone());
  }
}
