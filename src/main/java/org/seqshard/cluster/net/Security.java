package org.seqshard.cluster.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * All that a node derives from the cluster's one secret. Nodes always speak TLS and require
 * certificates of each other, on loopback too, so a listener learns nothing that it could reuse.
 */
public final class Security {
  /** In every node's certificate. Nodes check that a peer is of the cluster, not which it is. */
  static final String NODE_NAME = "node.seqshard.invalid";

  private static final int MIN_SECRET_CHARS = 32;

  private final Supplier<Authority> authority;
  private final Supplier<KeyManager[]> nodeKeys;

  public Security(String secret) {
    if (secret.length() < MIN_SECRET_CHARS) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "A cluster's secret needs at least " + MIN_SECRET_CHARS + " random characters.");
    }
    this.authority = Suppliers.memoize(() -> new Authority(derive(secret, "authority").asBytes()));
    this.nodeKeys = Suppliers.memoize(() -> authority.get().issueForPeers(NODE_NAME).managers());
  }

  private static HashCode derive(String secret, String purpose) {
    return Hashing.hmacSha512(secret.getBytes(UTF_8)).hashString(purpose, UTF_8);
  }

  /** The same on every node. It issues certificates for HTTPS too. */
  public Authority authority() {
    return authority.get();
  }

  ServerCredentials serverCredentials() {
    return TlsServerCredentials.newBuilder()
        .keyManager(nodeKeys.get())
        .trustManager(authority().trustManagers())
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  ChannelCredentials channelCredentials() {
    return TlsChannelCredentials.newBuilder()
        .keyManager(nodeKeys.get())
        .trustManager(authority().trustManagers())
        .build();
  }
}
