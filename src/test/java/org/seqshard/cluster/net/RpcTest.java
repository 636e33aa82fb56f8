package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.GlanceReply;
import org.seqshard.wire.GlanceRequest;

class RpcTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final String OTHER_SECRET = "fedcba9876543210fedcba9876543210";

  private static RpcServer serve(boolean tls, Callable<Long> work) {
    var service =
        new CatalogPeerGrpc.CatalogPeerImplBase() {
          @Override
          public void glance(GlanceRequest request, StreamObserver<GlanceReply> reply) {
            Calls.answer(reply, () -> GlanceReply.newBuilder().setIndex(work.call()).build());
          }
        };
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return RpcServer.start(address, new Security(SECRET, tls), List.of(service));
  }

  private static CompletableFuture<GlanceReply> ask(RpcServer server, Peers peers) {
    String node = "127.0.0.1:" + server.port();
    var stub =
        CatalogPeerGrpc.newStub(peers.channel(node)).withDeadlineAfter(Duration.ofMinutes(1));
    return Calls.ask(node, reply -> stub.glance(GlanceRequest.getDefaultInstance(), reply));
  }

  private static long call(RpcServer server, Security security) {
    try (var peers = new Peers(security)) {
      return Calls.await(ask(server, peers)).getIndex();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatShareOnlyTheSecretCanCallEachOther(boolean tls) {
    try (var server = serve(tls, () -> 7L)) {
      assertEquals(7, call(server, new Security(SECRET, tls)));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false, false", "true, true, false", "true, false, true"})
  void callWithAnotherSecretOrWithoutTlsNeverReachesAService(
      boolean serverTls, boolean callerTls, boolean sameSecret) {
    var reached = new AtomicInteger();
    try (var server = serve(serverTls, () -> (long) reached.incrementAndGet())) {
      var caller = new Security(sameSecret ? SECRET : OTHER_SECRET, callerTls);
      var error = assertThrows(SeqshardException.class, () -> call(server, caller));
      assertEquals(ErrorCode.UNAVAILABLE, error.code());
      assertEquals(0, reached.get());
    }
  }

  @Test
  void callStartedWhileAnsweringOutlivesTheAnswer() {
    var answered = new CompletableFuture<Long>();
    var onward = new AtomicReference<CompletableFuture<GlanceReply>>();
    var security = new Security(SECRET, false);
    try (var peers = new Peers(security);
        var far = serve(false, answered::join);
        var near =
            serve(
                false,
                () -> {
                  Context.current()
                      .addListener(_ -> answered.complete(7L), Thread::startVirtualThread);
                  onward.set(ask(far, peers));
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
            false,
            () -> {
              throw thrown;
            })) {
      var error =
          assertThrows(SeqshardException.class, () -> call(server, new Security(SECRET, false)));
      assertEquals(thrown.code(), error.code());
      assertEquals(thrown.getMessage(), error.getMessage());
      assertEquals(details, error.details());
    }
  }

  @Test
  void oneNodesAuthorityCertificateVouchesForAnothersHosts() throws GeneralSecurityException {
    byte[] pem =
        new Security(SECRET, true).authority().certificatePem().getBytes(StandardCharsets.UTF_8);
    var trusted =
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
    var issued =
        new Security(SECRET, true)
            .authority()
            .issue(List.of("node7", "10.0.0.7"))
            .chain()
            .getFirst();
    issued.verify(trusted.getPublicKey());
    assertEquals(
        List.of("node7", "10.0.0.7"),
        issued.getSubjectAlternativeNames().stream().map(name -> name.get(1)).toList());
  }
}
