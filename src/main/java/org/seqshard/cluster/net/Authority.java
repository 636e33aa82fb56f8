package org.seqshard.cluster.net;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.operator.DefaultDigestAlgorithmIdentifierFinder;
import org.bouncycastle.operator.DefaultSignatureAlgorithmIdentifierFinder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;
import org.seqshard.common.OwnerOnly;

/**
 * The cluster's certificate authority. Its P-256 key is computed from the secret, so each node can
 * issue its own certificates at each start, and no key is ever stored or sent.
 */
public final class Authority {
  private static final X500Name NAME = new X500Name("CN=seqshard cluster authority");
  private static final Instant FROM = Instant.parse("2020-01-01T00:00:00Z");
  private static final Instant UNTIL = Instant.parse("2120-01-01T00:00:00Z");

  /** Apple's systems refuse a server's certificate that lasts over 825 days in all. */
  private static final Duration EACH_WAY = Duration.ofDays(400);

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final char[] NO_PASSWORD = {};

  private final ECPrivateKeyParameters key;
  private final SubjectPublicKeyInfo publicKey;
  private final X509Certificate certificate;

  /** A key with its certificate and then the authority's. */
  public record Identity(PrivateKey key, List<X509Certificate> chain) {
    KeyManager[] managers() {
      return surely(
          () -> {
            KeyStore store = emptyStore();
            store.setKeyEntry("node", key, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
            var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, NO_PASSWORD);
            return factory.getKeyManagers();
          });
    }
  }

  /** The seed is twice as long as the curve's order, so reducing it leaves no usable bias. */
  Authority(byte[] seed) {
    var oid = X9ObjectIdentifiers.prime256v1;
    var curve = new ECNamedDomainParameters(oid, CustomNamedCurves.getByOID(oid));
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    var point = new ECPublicKeyParameters(curve.getG().multiply(scalar), curve);
    this.key = new ECPrivateKeyParameters(scalar, curve);
    this.publicKey = surely(() -> SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(point));
    this.certificate =
        surely(
            () ->
                sign(
                    draft(NAME, publicKey, FROM, UNTIL)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(
                            Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))));
  }

  /** What a client must trust, in PEM. Any node's copy serves for all nodes. */
  public String certificatePem() {
    var encoder = Base64.getMimeEncoder(64, new byte[] {'\n'});
    return "-----BEGIN CERTIFICATE-----\n"
        + encoder.encodeToString(surely(certificate::getEncoded))
        + "\n-----END CERTIFICATE-----\n";
  }

  /** Writes nothing if an earlier start has, so that a node starts on a full disk too. */
  public void keepCertificateIn(Path file) throws IOException {
    if (!hasOwnCertificate(file)) {
      OwnerOnly.write(file, certificatePem());
    }
  }

  /** Each start signs anew, so the text differs. */
  private boolean hasOwnCertificate(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      CertificateFactory.getInstance("X.509")
          .generateCertificate(in)
          .verify(certificate.getPublicKey());
      return true;
    } catch (IOException | GeneralSecurityException _) {
      return false;
    }
  }

  /** A fresh key for HTTPS, certified for these host names and IP addresses around this time. */
  public Identity issue(List<String> hosts, Instant now) {
    return issue(hosts, now.minus(EACH_WAY), now.plus(EACH_WAY));
  }

  /**
   * Valid by any clock. The key ends with the process, and the secret could certify another, so
   * dates would guard nothing.
   */
  Identity issueForPeers(String name) {
    return issue(List.of(name), Instant.EPOCH, UNTIL);
  }

  private Identity issue(List<String> hosts, Instant from, Instant until) {
    return surely(
        () -> {
          var generator = KeyPairGenerator.getInstance("EC");
          generator.initialize(256);
          KeyPair pair = generator.generateKeyPair();
          var names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
          KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
          var draft =
              draft(
                      new X500Name("CN=seqshard node"),
                      SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded()),
                      from,
                      until)
                  .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                  .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
          return new Identity(pair.getPrivate(), List.of(sign(draft), certificate));
        });
  }

  TrustManager[] trustManagers() {
    return surely(
        () -> {
          KeyStore store = emptyStore();
          store.setCertificateEntry("authority", certificate);
          var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
          factory.init(store);
          return factory.getTrustManagers();
        });
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private X509v3CertificateBuilder draft(
      X500Name subject, SubjectPublicKeyInfo subjectKey, Instant from, Instant until)
      throws IOException {
    var ids = new BcX509ExtensionUtils();
    var serial = new BigInteger(127, RANDOM);
    return new X509v3CertificateBuilder(
            NAME, serial, Date.from(from), Date.from(until), subject, subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(publicKey));
  }

  private X509Certificate sign(X509v3CertificateBuilder draft)
      throws GeneralSecurityException, OperatorCreationException {
    var signature = new DefaultSignatureAlgorithmIdentifierFinder().find("SHA256withECDSA");
    var digest = new DefaultDigestAlgorithmIdentifierFinder().find(signature);
    var signer = new BcECContentSignerBuilder(signature, digest).build(key);
    return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private interface Step<T> {
    T run() throws GeneralSecurityException, IOException, OperatorCreationException;
  }

  /** Every JDK has these algorithms, and nothing here touches a file. */
  private static <T> T surely(Step<T> step) {
    try {
      return step.run();
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }
}
