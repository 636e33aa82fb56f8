package org.seqshard.server.http;

import io.helidon.common.tls.Tls;
import java.security.KeyManagementException;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** A TLS context like another, but whose sockets come through a {@link HandshakeGate}. */
final class GatedTls extends SSLContextSpi {
  private final SSLContext plain;
  private final HandshakeGate gate;

  private GatedTls(SSLContext plain, HandshakeTurns turns) {
    this.plain = plain;
    this.gate = new HandshakeGate(plain.getSocketFactory(), turns);
  }

  /** It follows the reloads of the other. */
  static Tls over(Tls tls, HandshakeTurns turns) {
    SSLContext plain = tls.sslContext();
    var gated =
        new SSLContext(new GatedTls(plain, turns), plain.getProvider(), plain.getProtocol()) {};
    return Tls.builder().sslContext(gated).build();
  }

  @Override
  protected SSLSocketFactory engineGetSocketFactory() {
    return gate;
  }

  @Override
  protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random)
      throws KeyManagementException {
    plain.init(keys, trust, random);
  }

  @Override
  protected SSLServerSocketFactory engineGetServerSocketFactory() {
    return plain.getServerSocketFactory();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine() {
    return plain.createSSLEngine();
  }

  @Override
  protected SSLEngine engineCreateSSLEngine(String host, int port) {
    return plain.createSSLEngine(host, port);
  }

  @Override
  protected SSLSessionContext engineGetServerSessionContext() {
    return plain.getServerSessionContext();
  }

  @Override
  protected SSLSessionContext engineGetClientSessionContext() {
    return plain.getClientSessionContext();
  }

  @Override
  protected SSLParameters engineGetDefaultSSLParameters() {
    return plain.getDefaultSSLParameters();
  }

  @Override
  protected SSLParameters engineGetSupportedSSLParameters() {
    return plain.getSupportedSSLParameters();
  }
}
