package org.seqshard.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.helidon.common.tls.Tls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.net.Authority;
import org.seqshard.cluster.net.Security;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

class CertificateRenewalTest {
  private final Authority authority = new Security("s".repeat(32)).authority();

  private Tls issuedAt(Instant time) {
    var identity = authority.issue(List.of("127.0.0.1"), time);
    return Tls.builder().privateKey(identity.key()).privateKeyCertChain(identity.chain()).build();
  }

  @Test
  void nodeThatHasRunForYearsIsStillTrusted(@TempDir Path folder) throws IOException {
    var port =
        new HttpService.Port(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            () -> issuedAt(Instant.now().minus(Duration.ofDays(900))));
    var routes = List.of(Route.get("/health", Access.ANYONE, exchange -> exchange.sendJson(1)));
    Path ca = Files.writeString(folder.resolve("ca.pem"), authority.certificatePem());
    try (var service =
        new HttpService(
            port,
            routes,
            _ -> Caller.ANYONE,
            folder.resolve("audit.log"),
            new SimpleMeterRegistry())) {
      service.open();
      try (var client =
          new Client(List.of(URI.create("https://127.0.0.1:" + service.port())), "token", ca)) {
        assertThrows(SeqshardException.class, () -> client.send(Call.get("/health")));
        service.renew(() -> issuedAt(Instant.now()));

        assertEquals(1, client.send(Call.get("/health")).json(Integer.class));
      }
    }
  }

  @Test
  void certificateIsWrittenOnlyIfTheFolderLacksIt(@TempDir Path folder) throws IOException {
    Path ca = folder.resolve("ca.pem");
    new Security("other".repeat(8)).authority().keepCertificateIn(ca);
    authority.keepCertificateIn(ca);
    assertEquals(authority.certificatePem(), Files.readString(ca));
    Files.setLastModifiedTime(ca, FileTime.fromMillis(0));

    new Security("s".repeat(32)).authority().keepCertificateIn(ca);

    assertEquals(0, Files.getLastModifiedTime(ca).toMillis());
  }
}
