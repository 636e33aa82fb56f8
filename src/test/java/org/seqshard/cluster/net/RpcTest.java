package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Context;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;

class RpcTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final String OTHER_SECRET = "fedcba9876543210fedcba9876543210";

  private static RpcServer serve(Callable<Long> work) {
    var service =
        new CatalogPeerGrpc.CatalogPeerImplBase() {
          @Override
          public void glance(GlanceRequest request, StreamObserver<GlanceReply> reply) {
            Calls.answer(reply, () -> GlanceReply.newBuilder().setIndex(work.call()).build());
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return RpcServer.start(address, new Security(SECRET), List.of(service));
  }

  private static CompletableFuture<GlanceReply> ask(int port, Peers peers) {
    String node = "127.0.0.1:" + port;
    var stub =
        CatalogPeerGrpc.newStub(peers.channel(node)).withDeadlineAfter(Duration.ofMinutes(1));
    return Calls.ask(node, reply -> stub.glance(GlanceRequest.getDefaultInstance(), reply));
  }

  private static long call(RpcServer server, Security security) {
    try (var peers = new Peers(security)) {
      return Calls.await(ask(server.port(), peers)).getIndex();
    }
  }

  @Test
  void nodesThatShareOnlyTheSecretCanCallEachOther() {
    try (var server = serve(() -> 7L)) {
      assertEquals(7, call(server, new Security(SECRET)));
    }
  }

  @Test
  void callWithAnotherSecretNeverReachesAService() {
    var reached = new AtomicInteger();
    try (var server = serve(() -> (long) reached.incrementAndGet())) {
      var error =
          assertThrows(SeqshardException.class, () -> call(server, new Security(OTHER_SECRET)));
      assertEquals(ErrorCode.UNAVAILABLE, error.code());
      assertTrue(error.getMessage().contains("another cluster secret"), error.getMessage());
      assertEquals(0, reached.get());
    }
  }

  @Test
  void listenerWithoutTlsIsToldNothingAndTakenForAnOlderRelease() throws IOException {
    var heard = new AtomicInteger();
    String failure = failureAtOldNode(InsecureServerCredentials.create(), heard);

    assertEquals(0, heard.get());
    assertTrue(failure.contains("0.1.0 without TLS"), failure);
  }

  @Test
  void nodeOfTheFirstReleaseIsNamedAsSuch() throws IOException {
    String failure =
        failureAtOldNode(new Security(SECRET).serverCredentials(), new AtomicInteger());

    assertTrue(failure.contains("it runs seqshard 0.1.0"), failure);
  }

  /** Like 0.1.0, the listener refuses each call, since none has that release's header. */
  private static String failureAtOldNode(ServerCredentials credentials, AtomicInteger heard)
      throws IOException {
    var service =
        new CatalogPeerGrpc.CatalogPeerImplBase() {
          @Override
          public void glance(GlanceRequest request, StreamObserver<GlanceReply> reply) {
            heard.incrementAndGet();
            reply.onError(Status.UNAUTHENTICATED.asException());
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Server old =
        NettyServerBuilder.forAddress(address, credentials).addService(service).build().start();
    try (var peers = new Peers(new Security(SECRET))) {
      return assertThrows(SeqshardException.class, () -> Calls.await(ask(old.getPort(), peers)))
          .getMessage();
    } finally {
      old.shutdownNow();
    }
  }

  @Test
  void callOfTheFirstReleaseIsRefusedWithTheReason() {
    try (var server = serve(() -> 7L)) {
      ManagedChannel old =
          NettyChannelBuilder.forAddress(
                  "127.0.0.1", server.port(), new Security(SECRET).channelCredentials())
              .overrideAuthority(Security.NODE_NAME)
              .build();
      var refusal =
          assertThrows(
              StatusRuntimeException.class,
              () ->
                  CatalogPeerGrpc.newBlockingStub(old).glance(GlanceRequest.getDefaultInstance()));
      old.shutdownNow();

      assertTrue(refusal.getMessage().contains("another release"), refusal.getMessage());
    }
  }

  @Test
  void certificatesHoldWhateverTheOtherEndsClockSays() throws GeneralSecurityException {
    Authority authority = new Security(SECRET).authority();
    Instant now = Instant.now();
    for (int days : new int[] {-300, -2, 2, 300}) {
      Date then = Date.from(now.plus(Duration.ofDays(days)));
      authority.issue(List.of("node7"), now).chain().getFirst().checkValidity(then);
    }
    var forPeers = authority.issueForPeers(Security.NODE_NAME).chain().getFirst();
    forPeers.checkValidity(Date.from(Instant.EPOCH));
    forPeers.checkValidity(Date.from(now.plus(Duration.ofDays(10_000))));
  }

  @Test
  void callStartedWhileAnsweringOutlivesTheAnswer() {
    var answered = new CompletableFuture<Long>();
    var onward = new AtomicReference<CompletableFuture<GlanceReply>>();
    var security = new Security(SECRET);
    try (var peers = new Peers(security);
        var far = serve(answered::join);
        var near =
            serve(
                () -> {
                  Context.current()
                      .addListener(_ -> answered.complete(7L), Thread::startVirtualThread);
                  onward.set(ask(far.port(), peers));
                  return 0L;
                })) {
      assertEquals(0, call(near, security));
      assertEquals(7, Calls.await(onward.get()).getIndex());
    }
  }

  @Test
  void errorKeepsItsCodeMessageAndDetails() {
    var details = Map.of("missing_ranges", List.of("α".repeat(20_000)));
    var thrown = new SeqshardException(ErrorCode.RANGES_UNAVAILABLE, "No α\nhere.", details, null);
    try (var server =
        serve(
            () -> {
              throw thrown;
            })) {
      var error = assertThrows(SeqshardException.class, () -> call(server, new Security(SECRET)));
      assertEquals(thrown.code(), error.code());
      assertEquals(thrown.getMessage(), error.getMessage());
      assertEquals(details, error.details());
    }
  }

  @Test
  void oneNodesAuthorityCertificateVouchesForAnothersHosts() throws GeneralSecurityException {
    byte[] pem = new Security(SECRET).authority().certificatePem().getBytes(StandardCharsets.UTF_8);
    var trusted =
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
    var issued =
        new Security(SECRET)
            .authority()
            .issue(List.of("node7", "10.0.0.7"), Instant.now())
            .chain()
            .getFirst();
    issued.verify(trusted.getPublicKey());
    assertEquals(
        List.of("node7", "10.0.0.7"),
        issued.getSubjectAlternativeNames().stream().map(name -> name.get(1)).toList());
  }
}
