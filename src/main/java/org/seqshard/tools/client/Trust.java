package org.seqshard.tools.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Which certificates a client accepts from nodes. */
final class Trust {
  private Trust() {}

  /** Those signed by the authority in this PEM file or, without one, by the system's. */
  static SSLContext in(@Nullable Path authority) {
    try {
      return authority == null ? SSLContext.getDefault() : only(authority);
    } catch (IOException | GeneralSecurityException e) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT, "Cannot read a certificate from " + authority + ": " + e, e);
    }
  }

  /** None, which spares a client of plain HTTP the reading of the system's authorities. */
  static SSLContext nobody() {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[0], new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static SSLContext only(Path authority) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
